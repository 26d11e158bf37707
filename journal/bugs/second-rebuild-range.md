# A second rebuild's report ended below the writes since the first

**Found by** an independent test of the rebuild. All 20 lost writes lay outside the approved range.

**Cause.** The bound grows with the number of earlier rebuilds, which is read from the skipped terms. A rebuild that heard every node skipped none, although an
approval after it also moves the decrees by 2^40.

**Fix.** The bound has one more lead, which covers a limited number of such rebuilds. It costs only larger decrees.

**Wrong guess.** Skipping terms in every rebuild fixed the range, but the simulation then found a gone node whose terms halted the next rebuild's service.

**Test.** `TestReportCoversAnApprovalAfterARebuildThatHeardEveryNode`.
