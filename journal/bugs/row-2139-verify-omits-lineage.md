# `archive verify` omits the lineage (row 2139)

**Found by** an independent review of the code, and a check of backups.

**Symptom.** With a flipped byte in the lineage object, `verify` exited with 0, and neither `--remove-damaged` nor `sync` replaced it. A forced rebuild needs that object to use the archive.

**Cause.** The verification covered only partitions and batches, and a node remembered that it had stored the lineage.

**Fix.** `verify` reads every lineage, and reports the absence of all. Each node reads it again in every sync and once in each audit interval, and stores it if it is not intact.

**Test.** `TestVerifyFindsADamagedLineageAndASyncReplacesIt`.

**Cost.** Two requests for each node and audit interval.
