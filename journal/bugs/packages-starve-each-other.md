# The test packages starved each other

**Found by** CI on a shared machine whose host withheld about half of the CPU time. `go test ./...` starts one package for each of the 32 cores, and several
packages use every core. With other work on the machine, the load reached 500. The package `incident` exceeded Go's ten minutes, and four tests of real processes timed out.

**Measurement.** The same commit passed with `-p 4`, beside other work again, while the host withheld about a fifth. One run each, so the two causes are not separated:

| Package | Default | `-p 4` |
| --- | --- | --- |
| `internal/testing/incident` | over 600 s | 162 s, of 1,025 CPU seconds |
| `test/upgrade` | 313 s | 49 s |
| `test/runbook` | 260 s | 15 s |
| `test/writes` | 243 s | 19 s |

**Fix.** The test command runs two packages at a time, and the race detector four, with an hour for each. No test's own limits, workload or seed changed.

**Cost.** CI takes longer, and no longer overloads the machine by accident. Such overload found rows 145 and 390; `go test ./...` still gives it.
