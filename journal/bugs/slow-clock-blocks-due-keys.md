# One slow clock of two in a rack blocked due keys

**Found by** an independent test of expiry.

**Symptom.** With two racks of two nodes up, and one clock an hour behind, requests for a due key failed after an election.

**Cause.** A rack voted with its lower median, so the leader committed by the slow clock, while the primaries kept the right estimate.

**Fix.** A rack votes with its upper median if only that agrees with another rack. With only two clocks in all nothing can decide, and
such keys still answer `TRYAGAIN`. That is [row 170](row-170-two-clocks-disagree.md).

**Test.** `TestOneSlowClockOfTwoInARackBlocksNoDueKey`.

**Cost.** None measured.
