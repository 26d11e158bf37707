# A dry run promised a recovery that local errors prevent

**Found by** an independent test of the tools. With EACCES on every copy, `recover --dry-run` exited with 0, and `recover` with 3.

**Cause.** The preview counted any survivor, although one with a local error gets no role.

**Fix.** A partition whose survivors all have local errors would stay dead.

**Test.** `TestDryRunCountsNoSurvivorWithALocalError`.

**Cost.** None.
