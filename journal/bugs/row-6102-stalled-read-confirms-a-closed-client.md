# Row 6102: a thread without CPU time made a closed client look connected

**Found by** `TestBackloggedWriteWithHiddenCloseDoesNotStart`, which failed once with the race detector at a load of about 400 on 32 cores.

**Symptom.** A write started over a second after its client had closed the connection, so it could overwrite a later write of that client. The limit is 0.5 s.

**Cause.** `readAhead` proves that a client is connected by keeping the receive buffer empty for 100 ms, which lets a queued FIN arrive. It took a failed `TryLock`
for an empty buffer, because `Read` holds that mutex while it waits for input. But `Read` also holds it while it starts the read-ahead. If its thread then lost the CPU
for 100 ms, nobody read, the window stayed closed, and the read-ahead ended with a confirmation.

**Fix.** A sleep does not count if `openWindowBytes` were unread before it, and `Read` returned nothing during it.

**Test.** `TestReadAheadProvesNothingWhileAStalledReadKeepsItOut`. On real processes, `strace` delayed a node's `accept4` by 1.3 s, and each thread's first `recvfrom` by 0.4 s.
The closed client's write was applied in 3 of 8 trials before, and in none of 8 after, or without the second delay.

**What failed.** Neither 400 stops of the whole process nor two busy loops on two cores repeated the failure. It needs one thread to stall while another runs.

**Not chosen.** Counting only the sleeps with an empty buffer would also withhold the confirmation from a fast TLS client, whose `Read` holds the mutex most of the time.

**Cost.** One `ioctl` for each sleep of a read-ahead.
