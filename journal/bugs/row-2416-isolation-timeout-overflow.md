# Row 2416: a very long `isolation_timeout` overflowed

Found by an independent review.

**Symptom.** `isolation_timeout=2562047h47m` was accepted, and the deadlines computed from it lay in the past.

**Fix.** A new value above 876,000 hours is refused. A stored one stays until it is changed.

**Test.** `TestIsolationTimeoutThatWouldOverflowIsRefused`.

The row's [other limits](row-2416-manifest-and-element-limits.md) have their own file.
