# Row 2412: SERVFAIL erased the cached addresses

Found by an independent review.

**Symptom.** With a search domain whose zone failed, no process reconnected after a network outage.

**Cause.** Go's resolver reports the bare name's NXDOMAIN in preference to the failure of a name from the search list.

**Fix.** A host counts as not found only if a resolver with `StrictErrors` agrees. Using only that one would fail the lookups of bare names that exist.

**Cost.** A second lookup for a name that does not exist.

**Test.** `TestFailureInTheSearchListKeepsTheAddresses`.
