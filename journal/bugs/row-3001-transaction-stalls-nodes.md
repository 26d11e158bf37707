# Row 3001: one transaction stalled each successive primary

Found by an independent test of the data types on real processes.

**Symptom.** A transaction within the documented limits occupied the event loop for seconds. The node lost its lease, the router sent the request to the next primary, and
unrelated partitions failed over or died. It took 1,200 `SSCAN`s with a long pattern, 2,000 `INCRBYFLOAT`s of `1e-4900`, or a `SUNIONSTORE` of 250,000 members.

**Cause.** Only the elements and bytes that a run read were bounded, and too loosely. Each range also examined and sorted all of the run's changes, which refused 1,500 `ZPOPMIN`s (row 3003).

**Fix.** Patterns, matches, conversions of counters and the members that a set operation stores count as reads. A counter that rounds to 0 is not converted. A run ends once its changed keys exceed an entry. Its changes are in a B-tree,
so a range examines only those that it passes. The limit on reads is 131,072 elements instead of 262,144.

**Measurement.** `go test ./internal/kv -run '^$' -bench Largest` has the costliest transactions that we could build. On a machine with a load of 130 on 32 cores, the slowest took 570 ms with only
the counting and the B-tree, and 160 ms with the whole fix, at a load of 100. A lease lasts 400 ms.

**Tests.** `TestCostlyCommandsCountTowardTheLimits`, `TestRangeCountsOnlyTheChangesThatItPasses`.
