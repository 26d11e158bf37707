# `waiting_for` omitted a live node with the last intact block

**Found by** an independent test of the core. A block was bad on two nodes. The third was cut from them, or had started on an empty mount point.
`diagnose` offered only an approval, which deleted 36 keys.

**Cause.** A heartbeat was taken to mean that the primary had asked that copy. [Row 108](row-108-waiting-for.md) had the same mistake for silent nodes.

**Fix.** A live node stays in the list if it is impaired, silent towards the primary, or has had another disk. The reason says which.
The power-on plan does not count such a node in place of one that is down.

**Tests.** `TestLostBlockWaitsForALiveNodeThatCannotSupplyIt`, `TestPlanForALostBlockNamesTheDownNodeBesideALiveOne`.

**Cost.** A node whose disk was really replaced is listed too, since nothing distinguishes that from an empty mount point.
