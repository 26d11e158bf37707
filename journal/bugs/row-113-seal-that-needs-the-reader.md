# A seal that needs the lost lone reader

**Found by** the promise check, in `lone_reader`. C sealed at an unacknowledged entry that only it held, and was cut off. A and B had every
acknowledged write, and still needed an approval.

**No safe rule exists** that always avoids the approval. Take two executions, in both of which C has synced the entry e, has not heard of its commit,
and loses A and B.

1. A and B had synced e, and the client has its receipt.
2. They had not.

C and the metadata service see the same in both. A single live replica must serve reads, and reads must show every acknowledged write, so
C returns e's value in 1, and therefore in 2. If C is then lost in 2, a history from A and B takes back a value that a client has read. Only an
approval may do that.

| Alternative | Why it lost |
| --- | --- |
| Seal at C's committed point | It loses the acknowledged write of execution 1 |
| Refuse the keys of C's last entries | After a power cut under load, those are the busiest keys, and the brief requires reads |
| Store in the metadata that such a key was read, and lower the seal otherwise | It helps only if nobody reads, makes a read wait for Raft, and changes a stored decision without an approval |

So the scenario is right to accept this diagnosis. The report has only the decrees that A and B lack, and names C. Since
[a receipt needs two disks](row-085-lone-reader-receipt.md), none of those has been acknowledged, unless A or B has lost synced writes.

**Test.** `TestSealedEntryThatOnlyALostReaderHeldNeedsAnApproval` runs execution 2.
