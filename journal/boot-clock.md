# A clock that counts suspensions

**Problem.** Go's monotonic time is `CLOCK_MONOTONIC`, which stops while the host is suspended. A resumed primary would
consider its lease valid and serve a stale read. The node reads the clock for each lease check, on its event loop.

| Option | ns per reading (EPYC virtual machine, busy) | Verdict |
| --- | --- | --- |
| `time.Since`, the old clock | 30-45 | Wrong after a suspension |
| `unix.ClockGettime(CLOCK_BOOTTIME)` | 290-350 | Go has no vDSO path for this clock |
| The same by `RawSyscall` | 313 | The guess that the scheduler's part mattered was wrong |
| Monotonic time, measured again when wall time minus monotonic time changes | Not built | Depends on the wall clock |
| Monotonic time plus an offset that is valid for 50 µs of monotonic time | 35-42 | Chosen |

The offset changes only during a suspension. The choice assumes that freezing the processes, suspending the devices and
resuming them takes more than 50 µs of monotonic time; the freezer alone sleeps for longer. At most one system call in
50 µs is 0.7% of a core.

**Test.** A time namespace with a boot-time offset has the clocks of a host that was suspended. No real suspension was
tried. A hypervisor that stops all clocks of its guest defeats every clock, and is outside the fault model.
