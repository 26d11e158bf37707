# A replay overwrites newer writes with those of a history with higher ballots (row 543, closed later)

**Found by** the author of row 540's fix, in the simulation. It was not run on real processes.

**Symptom.** As in row 540, but the second history is rebuilt twice before it writes, so its ballots exceed those of the third. A replay applies its write to a key
that the third history changed later.

**Cause.** The lost write has a higher ballot and a higher decree than the best copy, like a write that continues it. An item does not tell which history it is of.
By reading, the order of two lost writes of a key (row 541) has the same gap.

**No fix was tried.** Timestamps depend on the clocks, and a checkpoint has none. To withhold every write under the report of a rebuild would end the replay of
ordinary losses there. A fix needs each item to name the point at which its history left the kept one.

**Test.** `TestReplayWithholdsAWriteThatDoesNotContinueTheBestCopy`, as an expected failure. A stub evaluates the condition.
