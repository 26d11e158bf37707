# An import of long lines took 15 times its input in memory (row 5509)

**Found by** an independent test of imports, on 76fac1a5.

**Symptom.** Ten sets of a million members, 100 MB in all, took 1.5 GiB.

**Cause.** Up to 16 segments were parsed at once, whatever their size, before the limit on held records applied.

**Fix.** The segments that await their turn have at most 16 MiB, or are a single one. The same import now takes 238 MiB.

**Test.** `TestLongLinesAreParsedOneAtATime`. **Cost:** lines of over 1 MiB get fewer parsers.
