# Row 3008: small commands after `MULTI` exceeded the memory limit

Found by an independent test of the data types on real processes.

**Symptom.** 40 idle connections with 65,000 queued `PING`s each held 1.4 GiB.

**Cause.** The first 512 bytes of a command are read without a reservation, and a transaction kept them. Each queued command also retained its whole parser state, four times what was counted.

**Fix.** A transaction copies the list of words. Without free memory it takes 4 KiB of small commands, and is then aborted with `TRYAGAIN`.

**Open.** An idle transaction has no timeout, so such connections can still hold the limit of 256 MiB.

**Test.** `TestQueuedCommandsKeepToTheMemoryLimit`.
