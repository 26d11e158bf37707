# A rebuild erased the evidence against an image that returned later

**Found by** an independent test of the rebuild, by reading. Two scripts in the simulation confirmed it: two `--gone` nodes returned on cold backups, and
their partition was sealed without an acknowledged write or an approval.

**Cause.** A returning disk was checked against the suspended records only. The rebuild discarded the halted service's registrations and the runs in all
records, and an approval replaced the record of its partition.

**Fix.** The rebuild stores each run that it knows an unheard node to have had, with a bound on the entry that registered it. A returning disk of the same
generation that lacks the run, and has seen nothing beyond the bound, is an image. The current disk is still merged when it returns.

**Test.** `TestReturnedImageLacksTheRunOfTheHaltedService`, `TestReturnedImageLacksTheRunOfAnApprovedPartition`.

**Cost.** One more field in the stored state of cluster version 3.

**Still open.** In the other direction, a returning disk exposes images that the rebuild has heard. Partitions that are already proven keep serving from them
(row 185), and its copy of an approved partition exposes nothing (row 186). A fix needs the runs of every heard disk, and a way to stop a partition that has
accepted writes since. `TestReturnedDiskDisprovesImagesTooLate` shows both as expected failures.
