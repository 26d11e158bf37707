# `diagnose --keys` called unreadable keys safe (row 2302)

**Found by** independent tests of the stated limits and of the operator commands, on 3dd9de4.

**Symptom.** With the same sectors bad on every copy, the lookup found no key at risk, and 216 keys then answered `DAMAGED`. An empty file also exited with 0.

**Cause.** Only partitions with a loss report had their tables read, and a block gets a report only once something has read it.

**Fix.** The lookup has the servers read the tables of its keys' partitions. One answer has both the progress and the reports, so no block falls between two requests.
The tool counts a partition as read only if the leader lists it, which also holds against an older leader. Any other makes the answer incomplete. An empty file is an error.

Reading only the listed keys would cost less, but needs the client credential, which a reader lacks, or a new message that covers collections.

**Repaired blocks.** The keys of an approved block also matched after its repair. The lookup now omits a range whose approval has ended without a deletion, once it has read the tables and found no lost block.
f9306d19 had done that, and was reverted, because the promise check required every key of an approved range to match. It still does for a pending report. After the approval it does for each range in which its own reads show a deletion.

**Replayed writes.** Their receipts still match. That is true: the approval has lost the write with that receipt, and the replay has made another. Its line says "unless repaired or replayed since", and `quarantine replay --all --dry-run`
tells which writes are still missing. The metadata has no record of a replay, and none was added.

**Tests.** `TestKeyLookupFindsABlockThatNoReadHasMet`, `TestKeyLookupClearsARepairedBlockAndKeepsADeletedOne` and `TestKeyLookupIsIncompleteWithoutTables`.

**Cost.** A lookup reads tables unthrottled for up to `--wait`. Where that does not suffice, it exits with 3 even if no key matches.
