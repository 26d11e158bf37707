# A deposed metadata leader with a stalled disk never stepped down

**Found by** the first run of CI's overload lane. `TestLeaderWithAStalledDiskResigns` timed out in `ConfirmLeadership`. Its log had a new leader after 5.9 s, no
"giving up leadership", and the old leader's term ended only with the test. 120 repetitions without the busy loops passed.

**Cause.** The Raft library steps down in the goroutine that also appends, so a stalled disk blocks it. `watchDisk` covered that only while a quorum of peers answered. If
the peers elect a successor first, the library stops its heartbeats to them, and that condition never holds again. The old leader could confirm nothing, so it gave no wrong
answer, but each request that needs a confirmation blocked until its disk returned. A short isolation during the stall reproduces it every time.

**Wrong guess.** The log also showed six elections in 20 s, which suggested plain starvation. That does not explain a term of 5.8 s without one confirmation.

**Fix.** After 5 s of a stall, a leader without a quorum resigns, as the library would between appends. Reacting to a later term in a reply is sooner, but misses a leader that stays isolated.
This resignation does not double the stall timeout, since it says nothing about the other disks.
