# Two tests of the metadata service failed on an overloaded machine

**Found by** CI runs beside other load. Neither was a fault of the product.

**The runbook's "Replace a metadata member"** required the `open` row of epoch 2. If one node assembles a new partition over 200 ms before the others, epoch 2
makes it the lone reader, and epoch 3 opens. Pausing two nodes during `local up` showed that in two runs of six; busy loops alone did not, in about 50. The test now saves
the first opening's epoch, ballot and time, and requires the same row after the replacement. A wrong guess was a provisional answer, which `history` never gives.

**`TestLargeLogTriggersASnapshot`** ran out of its 20 s with the race detector, which pays for each newly touched page. The test's state machine encoded 16 MiB
as one message, in a buffer that grew repeatedly. It now encodes one command at a time. With 80 busy loops on two cores, side by side, two runs of three failed before
and none of three after. The workload and the limit are the same.
