# A drill approved before its nodes had registered

**Symptom.** On a machine with a slow disk, the drill `lone-survivor` failed in three of three runs: its last scrub found lost blocks in quarantined tables. On a fast one it never failed.

**Cause.** `start` returns when the processes are launched. If their leases had expired and they needed another 0.6 s, `approve_losses` saw no copy and approved an empty restart of all 40 partitions.
The survivors then quarantined their tables with the injected bad sectors. The reports were true, so the history check passed: without the scrub, the drill would have passed with all data discarded.

**Wrong guesses.** One core and tmpfs did not reproduce it. A simulated disk latency of 3 to 108 ms with a pause of 0.5 s before the start did, in six of six runs.

**Fix.** The drill approves only while every running node is alive, unless it has paused, isolated or failed that node itself. It checks this after the diagnosis, because a later registration changes the token.
