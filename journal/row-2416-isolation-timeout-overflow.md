# Row 2416: a very long `isolation_timeout` overflowed

Found by an independent review.

**Symptom.** `isolation_timeout=2562047h47m` was accepted, and the deadlines computed from it lay in the past.

**Fix.** A new value above 876,000 hours is refused. A stored one stays until it is changed.

**Test.** `TestIsolationTimeoutThatWouldOverflowIsRefused`.

**Open.** The row's other limits, which come from reading: the size of a manifest, dropped deletions, the lineage, and the elements of most messages.
