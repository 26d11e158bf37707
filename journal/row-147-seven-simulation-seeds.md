# Seven failing schedules (row 147)

**Found by** the simulation, on 7fcbc28. [The simulation's journal](simulation.md) has each seed's cause: four in the product, two in the simulated
operator, and seed 887794 in the monitor. In that one the first primary's run had ended with a restart on its own disk, so there were never two primaries.

All seven were corrected before 84f3d59. A seed replays only on its own source, so they were not run again; `TestRandomSchedules` keeps the same checks.
