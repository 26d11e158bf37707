# Rows 2002 and 2004: the rolling upgrade failed in CI beside other lanes

Found by CI. All four clusters failed after 17 s, while the race and overload lanes ran on the same disk.

**Cause.** The test ran `bootstrap` once. Its timeout of 10 s can end before the processes have created their files, and the command is documented as repeatable.
That other lanes caused the slow syncs is likely, and was not measured: the pattern is the one that slow syncs produce on 3dd9de4.

**Fix.** The test repeats `bootstrap` while it reports that it is pending, and fails on any other error. Its clusters are on tmpfs, so its load may still have no error at all.
A first version repeated that load after timeouts. A review by a non-author found it weaker, and it was withdrawn.

CI runs its lanes in three stages, with a sync of the file system before each, so the builds of the mutants precede the lanes with real processes. The race lane runs fewer packages for each core.
This removes accidental contention from the fault tests, and so changes their timing. The overload lane keeps its busy loops, and the golden directories still use the disk.

A failed run now ends with each failed test and its first error, in at most 700 characters for up to about six tests.
