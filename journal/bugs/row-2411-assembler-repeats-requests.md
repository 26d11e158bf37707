# On a slow link, a second copy flooded itself with duplicates

**Found by** an independent test of the core.

**Symptom.** A returning copy needed 20 MB of entries over a link of 2 MB/s. After 50 s it had half of them, and its partition was still read-only.

**Cause.** An assembler repeated its request after a fixed 300 ms, and each answer has up to 1 MiB. A duplicate answer counted as a useless donor, which caused a further request.
An answer of a donor that the assembler had meanwhile skipped was dropped.

**Fix.** A duplicate, or a useful answer of a skipped donor, shows that the link is slow. It doubles the interval, up to 5 s, and the useful answer is accepted. A duplicate causes no request.

**Test.** `TestAssemblyOnASlowLinkRequestsFewDuplicates`, with a mutant. On real processes the case above took 12 s, in one run.

**Cost.** After such an answer, that assembly waits up to 5 s instead of 0.3 s for a donor that falls silent.
