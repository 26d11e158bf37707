# Recording every operation

**Problem.** The load must record 900,000 operations a second, in times that several processes can compare,
and a killed process must not leave a write that the checker has never heard of.

**One line or two.** One line per finished operation is smaller, but a killed process loses exactly the
writes in flight, whose values then look like phantoms. So a call line is written before the request is sent,
with one `write` per batch, and a return line later. A load killed with SIGKILL beside a second one on the
same 100 keys left 50 unknown writes, and the check passed.

**JSON Lines or binary.** With hand-written encoding the cost was low enough that I built no binary format.
Single runs on a busy machine:

| Measured | Cost per operation |
| --- | --- |
| Both lines and two `clock_gettime` system calls | 795-945 ns, of which 64% was the clock |
| The same with Go's monotonic time, calibrated once against `CLOCK_MONOTONIC` | 401 ns |
| A whole generator of 256 B writes without a client: no history, and history to `io.Discard` | 637 ns, 985 ns |
| Parsing with `encoding/json` on all cores | 2 µs |

So 900,000 writes a second cost the generator about 0.6 core, or 0.9 with a history (extrapolated).

**Clocks.** Wall time can step between two processes' starts, which would invent violations. Files from one
boot therefore share the monotonic clock. Only keys that two machines recorded are widened by a skew bound.
Keys are private to a run by default, so the usual check needs no clock agreement at all.
