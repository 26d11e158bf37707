# Seven failing schedules (row 147)

**Found by** the simulation, on 7fcbc28. [The simulation's journal](../simulation.md) has each seed's cause.

That commit is not in the history, and a seed replays only on its own source. The seven seeds pass on f80e835, which contains its work and the corrections,
but they are other schedules there. So each cause was checked in the present code:

| Seeds | Cause | State |
| --- | --- | --- |
| 214900, 613768, 970037 | A remote mark covered the padding of an unregistered run | Fixed: `TestMarkDoesNotCoverThePaddingOfAnUnregisteredRun` |
| 450499 | A bad cached page hid an intact block | Fixed: `TestBadCachedPageDoesNotHideAnIntactBlock` |
| 258952, 417990 | The simulated operator expected a proof from an unverifiable tail | Corrected in `isTailVerifiable` |
| 887794 | The monitor took an ended run for a second primary | Corrected in `checkLeaseHolders` |

The last correction had excused every run after a registration in its generation, which a copy of a running node also makes. It now requires that the
process has ended, or that another member has a new role. `TestDuplicateSchedules` runs such copies under that check.
