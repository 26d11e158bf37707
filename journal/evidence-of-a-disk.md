# How far a node's files are trusted

## A mark that came with an image

A copy of a directory and of its mark is a consistent machine, so its tail is "verified". The lowest verified tail won,
and an acknowledged write that two other witnesses held was sealed away.

| Option | Result |
| --- | --- |
| Always keep the longest history | Safe, but an ordinary failover would seal an entry that one backup holds. It costs a fetch, and that backup's failure a moment later leaves a complete copy short of the seal. Not built |
| Keep the longest only against marks, and trust clean-stop markers | A restored image that starts and stops cleanly turns its mark into a marker. Rejected; it is a variant of the incident's test |
| The lowest point only between two members that never stopped | Chosen. A failover decides as before, and a recovery after a power cut is unchanged |

Waiting for "every live witness" was not enough. When all nodes start together, the image can register first and is then the
only live witness. A lone restarted witness therefore waits until 2 s after its registration. That delays only read-only
service, or a recovery whose second copy is stale.

Spin checks the table with an image that keeps its mark (1,027,099 states), and finds the lost write without the rule.

## A log that ends early

A log that ended before its marker or mark only became unverified. Two such logs were two witnesses.

Refusing every short log would keep all evidence, but bad sectors and restored images must start unaided. Starting is not
harmless either: the node appends to the log, rewrites it, and deletes tables, and then nothing can be put back. So a start
refuses exactly what no disk explains:

- The log's catalog shows missing, truncated and foreign files.
- A clean stop adds a frame after the marker's record, so two bad sectors cannot reach it.
- Each run logs its identity first, so a log of an earlier run is recognized even after a power cut.

The first version took `DamageFound` as the sign of bad sectors. The sweep showed that an older last segment sets it too,
through the catalog's prepared point, so the log now reports physical damage separately.

For a short log that does start, the first design kept the generation, and added a "restored run" to the evidence and to
`Decide`, so that a log that was put back could be a witness again. It did not cover a whole directory that was put back.
Starting a new generation covers both without a change to `Decide`: the old generation resumes for the disk whose last run ended it.

That start at first also marked every replica as unbounded. Nine of 1,000,000 schedules then needed an approval: the disk lied
later, lost its catch-up, and so was no witness of a write set in which it was the only liar. The new generation suffices.

The way forward after a refusal is a file, `accept-lost-files`, and not a flag. A start removes it, so it cannot stay
switched on in a unit file.

What remains undetectable is what looks exactly like a lying disk: an earlier log of the same run after a power cut, and an
older segment that lacks one frame.

## Local errors

Open descriptors and the block cache hide a mode of 0 until the file is needed, so a backup never noticed. The node now opens
its files periodically. The error ends the roles by the path of a full disk, which already lets a node give evidence and rejoin.
An exit was the alternative, but then `status` shows only a node that is down.
