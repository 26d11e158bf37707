# One lying disk that loses a whole run stops complete partitions (row 512, closed later)

**Found by** the rollback schedules of the simulation, seed 2663.

**Symptom.** A disk lost the synced writes of a whole registered run, including its identity file. Only the records of a `--gone` node named that run. When that node returned after
`meta rebuild`, two partitions stopped. Each had two intact members, and lacked no acknowledged write. Of one, the lying disk held only an empty former copy.

**Cause.** The disk equals an image from before that run. Each proven partition with a copy on an exposed image gets a report, whether or not its other members prove it.

The seed passes before ccea709, which suggested a regression. That commit requests one more dump, which changes the rest of the schedule. The test below shows the same stop before it.

**Not fixed, and not attempted.** The other members may be images too, which the returning node cannot expose. Trusting them would weaken the report that ends the stale reads of row 185.

**Test.** `TestRunLostByOneLyingDiskStopsCompletePartitions`, an expected failure.
