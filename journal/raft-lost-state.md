# Raft: members that have lost state, and the files that detect it

Raft assumes that a member never forgets a vote or an acknowledgement. A wiped, restored or damaged
member has forgotten some, and can elect a leader that lacks a committed entry.

## Rejoining

The first two options were rejected by reasoning, and not built.

- **Remove the member and add it again.** This needs a leader, so one damaged and one intact member
  cannot proceed even when the intact one has everything. It also changes the quorum size.
- **Ask a quorum of the peers for their term and log.** Sufficient for three members. With five, the
  unasked member may be a candidate that holds the forgotten vote, or a leader that holds the forgotten
  acknowledgement. Closing that needs a round that raises the terms, and a bound on candidates' terms.
- **Ask every peer (chosen).** Their highest term bounds the forgotten votes, and their most recent log
  (the floor) bounds the forgotten acknowledgements. The poll is repeated until the same runs answer
  twice, because a leader can be wiped between two answers. The cost: with five members, a wiped one
  rejoins only while the other four are reachable.

Damage with a known end of the log needs no poll. That end is the floor, and the member still votes for
any log that reaches it.

A new group looks like two wiped members whose third is down, so creation needs all members. The creator
records the others' run IDs, which later proves to each of them that its disk was new and not wiped.

A restored disk is contradicted only by a member that saw a later run. A restored member and a lagging
one form a majority within 40 ms, before the third process may have started, so a member waits 250 ms
for absent peers. A restart of all members does not pay this.

## Torn or damaged, with one sync

With one copy of each batch, a damaged last batch and a torn one look the same. Treating both as damage
leaves no leader after a power cut that tears all logs; treating both as torn loses an acknowledged
entry. A header written after the sync tells them apart, but under load a power cut always finds the
last header unsynced. So each batch is written twice under its one sync. A small commit takes 1.5 to 3 ms
on three members sharing a disk. A 10 MB commit takes 230 to 250 ms when sustained (snapshots included;
the worst was 1.1 s), where one 20 MB write and sync takes 28 ms. The profile shows syncs and first
touches of fresh buffers, so there is headroom.

A property test found that damage to the newest header and both copies of the last frame read as a torn
write. An invalid header together with an invalid tail now marks the disk as stale.

The frame header first embedded `proto.Revision`. That type gained a field, and every log became
unreadable. The format now has its own type.

The term is saved with the vote, or before the first append in it, instead of when it changes. An
election then needs one state write on the candidate and one on the voter, instead of three each.

## Guards and their tests

Each guard was removed in turn, and the named test failed.

| Guard | Test |
| --- | --- |
| No vote below the floor | `TestMemberThatLostAnEntryDoesNotElectAMemberThatLacksIt` |
| Run ID comparison | `TestRestoredDiskIsDetectedByAPeer` |
| No second vote in the recovered term | `TestWipedMemberVotesNeitherAgainNorBeforeItHasCaughtUp` |
| A quorum of valid peers | `TestTwoWipedMembersNeverFormAGroup` |
| The log's sync | `TestInterruptedWriteIsAtomicAndIsNotDamage` |
| Confirmation by later heartbeats only | `TestResponsesInFlightDoNotConfirmLeadership` |
