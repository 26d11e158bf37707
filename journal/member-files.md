# A member's files: real disks and operators' mistakes

## Problem

The Raft files survived torn writes and bad sectors, and trusted whatever else they found. Reading the code against a
list of mistakes gave these faults, each of which is now a test.

| Mistake | Result before | Guard |
| --- | --- | --- |
| An older `log` beside a current `state` | A valid, shorter log: committed entries were lost | `state` records a position that the log reached |
| `log` or `snapshot` of another member or cluster | Taken as the member's own | Headers carry the disk ID of `state` |
| `log` deleted on two members, a start, then put back | Both disks stayed stale | `incomplete` is decided anew at each start |
| `log` cut to one sector | The floor came from the older header, one frame too low | A file without its second header has an unknown end |
| All members start on empty mount points, then one on its disk | Its peers knew another run, so it replaced its log with their empty one | A group ID |
| A copy of a directory runs beside its member | Peers recorded the copy's run, which made the original stale | Only a run that answers at the member's address is recorded |

## Choices

**Where the log's end is recorded.** A fourth file written after each append would be exact, and costs a write per commit.
The state file records the applied position once a second, and the log's end at each start and clean stop. What remains
is a log from the last second before a crash. For that case, and for whole images of the current run, a starting member
does not campaign for one second if a peer has a more recent log. The end of a log can move down when a leader
overwrites it, so the record is cleared before such a write. Otherwise an honest crash would look like an old file.

**Which of two processes is the member.** A lease would need a leader, and members must settle this without one. A check
by the process itself, dialing its own address, passes for a copy with an edited cluster file. So a member that is dialed
by an unknown run dials back. It costs one handshake for each pair and start.

**The group ID** is the sum of the members' random disk IDs, so members that create a group at once agree on it.

**No space or descriptors.** Exiting and being restarted would work, but turns a shortage into a crash loop that replays the
log each time. The write fails instead, the library makes a leader step down, and the next write replaces the log from
memory, since a failed sync may have lost any page. The member does not campaign for 3 s: with equal logs the lowest name
wins, so a full disk could otherwise win every election.

**A failed sync and a restart.** Rewriting the log at every start needs free space. It is synced and evicted before it is read.
