# One bad sector fails a whole verification

**Found by** an independent test of the operator's tools, as a lead. EIO on one file of a directory archive failed all of `archive verify` and `restore`.

**Cause.** EIO counted as a temporary failure of the store.

**Fix.** The object is corrupt if EIO repeats after a `statfs` of the store has succeeded. A single EIO does not suffice, because an unreachable
network mount returns it too, and `--remove-damaged` would delete intact objects.

**Test.** `TestRepeatedEIOOfAReachableDirectoryIsDamage`, with an injected error. No failing device was used.
