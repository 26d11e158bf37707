# A salvage scenario fails in its precondition (row 148)

**Found by** the promise check: `salvage_interrupted` failed in about 2 of 8 runs, and on one core in 4 of 10.

**Cause.** The test. With a memory table of 512 KiB, the load on other partitions could flush the partition between two checkpoints of the set-up.
The former copy then held the table that it was meant to lack. Every scenario that calls `createLostBlock` could fail so, including `salvage` in CI.

**Fix.** The set-up raises `memory_table_size` until that table exists, and lowers it again before the fault. Every assertion is unchanged.
Rows 110 and 111, which could fail the scenario later, have their own files.
