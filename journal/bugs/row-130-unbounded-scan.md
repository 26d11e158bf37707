# One `SCAN` call did unbounded work

**Found by** independent tests of the clients.

**Symptom.** A call with a 1 KiB pattern computed for 15 s. A scan of large values on a 6 ms disk never finished. Concurrent calls each sorted the memory table.

**Cause.** The matcher backtracked, and parsed each class again for each byte. The sorting had already been replaced, and a page bounded to 4 MiB. That hid
the second case at 20 kB values, but with 4,000 bytes it failed again. Queued calls also ran after their timeouts.

**Fix.** The pattern is compiled to a bit-parallel automaton, and a long one shortens the page: the first call now takes 0.06 s. A page reads
512 KiB. A call that has waited 1 s for a worker is refused.

**Test.** `TestLongPatternShortensThePage`, `TestPageOfBlockSizedValuesReadsFewBlocks`, `TestClientReadThatHasWaitedTooLongDoesNotStart`.

**Cost.** A scan of large values takes up to eight times as many calls. Each call still passes once over the partition's unflushed entries.
