# Row 3307: a later expiry or increment supersedes a lost assignment (open)

**Found by** an independent test of the replay, on real processes.

**Symptom.** `SET k new` is lost, and the application renews the expiry of `k`. The replay reports `changed_since` and exits with 0, `k` keeps its old value, and a purge deletes the write. An increment or an `APPEND` does the same.

**Cause.** Those commands store the string again under a new decree. Nothing shows that its content is from before the loss, as the incarnation does for a collection.

**No fix was tried.** The replay cannot tell: the old value is gone, and calling every changed key `undecidable` would make each ordinary replay need a review. Two designs remain. Each string record could carry the decree of its last
assignment, which is a new table format. Or the first such command on a key that is older than an approval could add a marker record, which makes the lost write `undecidable`. That turns plain expiries into transactions,
and the markers of new counters need a bound.

**Test.** `TestLostAssignmentOfAStringWhoseExpiryIsRenewed`, as an expected failure.
