# `diagnose --keys` called unreadable keys safe (row 2302)

**Found by** independent tests of the stated limits and of the operator commands, on 3dd9de4.

**Symptom.** With the same sectors bad on every copy, the lookup found no key at risk, and 216 keys then answered `DAMAGED`. An empty file also exited with 0.

**Cause.** Only partitions with a loss report had their tables read, and a block gets a report only once something has read it.

**Fix.** The lookup has the servers read the tables of its keys' partitions. One answer has both the progress and the reports, so no block falls between two requests.
The tool counts a partition as read only if the leader lists it, which also holds against an older leader. Any other makes the answer incomplete. An empty file is an error.

Reading only the listed keys would cost less, but needs the client credential, which a reader lacks, or a new message that covers collections.

**Open.** An approved match still stands after a repair or a replay, and its line now says so. The metadata has no record of a replay. For repairs, f9306d19 omitted the ranges whose approval
had ended without a deletion, once the lookup had read the tables. That passed in the simulation, and was reverted: the promise check requires every key of an approved range to match,
and must first learn to judge such a key by its later reads.

**Tests.** `TestKeyLookupFindsABlockThatNoReadHasMet`, `TestKeyLookupClearsARepairedBlockAndKeepsADeletedOne` and `TestKeyLookupIsIncompleteWithoutTables`.

**Cost.** A lookup reads tables unthrottled for up to `--wait`. Where that does not suffice, it exits with 3 even if no key matches.
