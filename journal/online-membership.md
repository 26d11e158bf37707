# Changing the metadata members while the cluster runs

**Problem.** The members were fixed by the cluster file. The only change, from three to five, restarted every node, client and member, and could not be
undone. A dead member stayed dead until an operator gave another machine its address. The invariants M1 to M3 are in [the design](../docs/design/metadata.md#members).

## Decisions

Options marked *argued* were not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Identity of a lost disk | A new server, `NAME/RUN_ID` | The name as ID, with the disk in the address (argued). A new disk replays configurations in which its name votes, even alone, and the library would elect it. The disk ID (argued): a restored image has it too, and a run ID is in no image that offers it |
| Recovery of a lost disk | The leader adds it | [Asking every peer](raft-lost-state.md) (argued). Its bound on forgotten votes needs a fixed set of candidates. It remains for a group that has never changed, which version 3 needs anyway |
| When the first configuration is stored | At the first change or rebuild | At the upgrade (argued). Every cluster would get stored addresses, and a file on each node, for no gain |
| Order of a replacement | Promote, then remove or demote | Remove first (argued): a leader that dies in between leaves no trace of the intent |
| The dead voter | Becomes a standby | Removal (argued). After a zone's long outage the machine would return as a stranger, and the group would have no standby |
| Where a snapshot has its configuration | Before the state, in its own file | The state file (argued): an older copy of it would silently bring back old voters |
| How a node finds replaced members | It stores the list, and asks other nodes | Storing alone misses a node that was off. A leader that dials silent nodes (argued) helps no client, and no command without a quorum |
| How lists travel | A message of their own on the nodes' and subscribers' connections | A field of the routes (argued): a Go client of the previous release refuses unknown fields. A subscriber asks for lists |

## What the library and the tests showed

- The library refuses its vote to a candidate that its own configuration lacks. With two voters and a third promoted, the promotion commits on the leader and the new
  voter. If the leader then dies, the two survivors are a quorum and elect nobody. The candidate's ID is now hidden from that check
  (`TestVoterElectsACandidateWhosePromotionItLacks`).
- The race detector found that the library reads a server without a lock while a change of its address writes it. The library is therefore told of no such change, and the leader's
  store writes the addresses into the entry.
- A lagging member cannot check the run of a leader that it has never heard of. So a greeting carries the sender's configuration, which the receiver uses only to dial, and only
  while its own log is behind. It does not decide who campaigns: an uncommitted removal, shown by a leader that then dies, would silence the only possible successor.
- The first version offered a new ID only for a disk that looked lost. An empty disk at a new address recovered as a founder within milliseconds, and then could not join, because
  its peers called back the old address. Now any process that has not joined offers an ID, and the leader decides.
- `meta add` first took 2.6 s: the new member's poll waited out its 2 s for a name that answered under another ID. An admission now ends the poll.
- A group without a stored configuration first published an empty list, meaning "use the cluster file". After a rebuild on the successors of the founders, nodes with the founders' file
  therefore left the service. A rebuilt group now stores its configuration at once, and only stored ones are published.
- `meta add` was refused right after `upgrade finalize`. The permission followed the Raft library's `Apply`, but a leader applies an entry later, at its confirmation. It now follows the applied state.
- `meta add` repeats its request until the change is complete. If a voter was dead already, the leader promoted the new standby between two requests, and the second demoted it:
  two voters remained, for ever. A flag for "first request" (argued) would miss a repeated command. So the leader demotes none of an odd number of voters while a standby is down.
- A removed sole founder, wiped and restarted with its old file, founded a group again. The routers subscribed to it at the next election, and missed every later failover: 32 of 48 keys
  were unreadable. They now prefer any listed member. Ignoring the others altogether (argued) would strand a client whose list is wrong. Commands still take the first leader that answers (911).
- A move with an old image never completed while the original led. The image stored its new address in the poll that found it stale, so it took its predecessor's address from its own file.
  Only a valid disk stores an address now.
- Stored addresses would lead a cluster that is cloned from its disks to the original. A member whose own address has changed takes all earlier addresses from its file, and
  a node at another address ignores its stored list.

## Most members at other addresses (910)

A member that had not moved dialed only the stored addresses, and a moved one needs either a leader or every other voter. Always trying the file's address after the stored one (argued) would let one member
reach a disk and its copy under the same ID, against M3. Preferring a file that has changed (argued) would cut off a voter whose move is only planned. If every address changes, all members use their files.

A member now tries the file's address only in the callback to a server that has dialed it, and only if that server has not answered since the member started. The first answer fixes
the address for the run, which is the position of a founder that restarts with either file. That is an argument with tests: `spec/membership.pml` was not extended.

## A move that never completed

`TestMemberMovesWithItsDiskAndIsWipedThere` failed once under the race detector, and passed 54 repetitions. Random delays of up to 60 ms before each handshake message made several of 60 runs fail.
A peer wrote its greeting before the leader added the moved run as a new server, and its status afterwards. That answer was neither an admission nor a refusal. Two of them looked like
every voter reaching the member at its new address, so it joined under its former ID and withdrew the offered one. A peer that knows of the offer now either shows it or refuses. With the same delays, 120 runs passed.

## Evidence

`spec/membership.pml` also passed with `MAX_TERM=3 MAX_LENGTH=3` (508,025 states) and `MAX_TERM=2 MAX_LENGTH=3 HAS_WIPE=1` (914,104). A wipe with logs of four entries did not finish in 50 s.

Three founders were replaced in turn under 1,000 operations a second with TLS, on three nodes with six partitions. `meta add` took 0.27 to 0.46 s, `meta remove` 0.09 to 0.20 s,
and no operation failed; the slowest write took 35 ms. That is one run, on a 32-core machine with a load average of 94. With `-membership-seeds 150`, the 900 faults of
`TestFaultAtEachStepOfAReplacementLosesNothing` pass.

## Deleted

The growth by restart, with its rule for member lists, its precedence in a fork, and its tests.
