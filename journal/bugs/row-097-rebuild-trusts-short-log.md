# A short log was a witness of a metadata rebuild after one more restart

**Found by** an independent test of the metadata rebuild. 200 of 300 writes read nil, and `recover` reported success.

**Cause.** The only trace of the loss was that the identity named no last run. The next start named the unregistered run, with the old
generation.

**Fix.** A disk that loses its continuity also loses its generation, and a disk without one reports no run to a rebuild.

**Tests.** `TestShortLogIsUnheardInARebuildAfterAnyRestart`.

**Cost.** None.
