# The archive's lag restarts with each primary (row 5203)

**Found by** an independent test of an incident.

**Symptom.** The store had refused uploads for 35 s. After a rolling restart, `archive status` reported a lag of 4.1 s.

**Cause.** A new stream counted the archive as complete at its start.

**Fix.** Until a stream has once been complete, and if the store fails or 5 s have passed, its lag is the age of the oldest entry that it has yet to upload. Without that condition, every failover of
an idle partition would raise the alarm, because a stream uploads all entries in memory again.

**Test.** `TestArchiveLagOutlastsAFailoverAndARestart`.

**Cost.** In such an outage the figure is an upper bound: the former primary may have uploaded that entry. With a store that hangs, it is still too low for the stream's first 5 s.
