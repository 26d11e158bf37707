# A copy of an archive hides its gap (row 603)

**Symptom.** One node's batches failed for 28 s. A restore refused the archive, and accepted a copy of it without 502 of 2,100 keys. S3 gives a copy new modification times.

**Invariant.** Every answer follows from the objects' names and contents. A modification time can only postpone a deletion.

| Use of the time | Replacement |
| --- | --- |
| Whether other nodes uploaded for 15 s after a partition's server | `CompleteAt` of the batches. A new server lists its partition in a batch at once |
| The newest batch of a node, with its cluster time | The highest sequence of each run |
| Whether an object follows a corrupt batch | Ballots, runs and sequences |
| The last batch of a former server that a reader needs | None is read once a later server states an end that is already reached. Otherwise all are, up to 60 after that run's next segment |
| The order of checkpoints at one position | The writer's ballot, and then the newest table |

**A failed attempt.** Wall times alone failed 4 of 150 simulated schedules: after all clocks had jumped back, the last batch of an ended run looked newer than every server, and
left a false gap. A batch now has the metadata revision that its writer last received, and one with an older revision than the server's does not count. Older batches have none, and compare by wall time.

**Rejected.** Ending at a former server's first batch that omits the partition: a later role of that node may have batches and no record. A time in each name: it would not cover existing archives.

**Cost.** The 15 s now compare the clocks of two nodes, which are each within 3 s of the median. If most clocks jump back while a server is silent, its gap appears that much later.
