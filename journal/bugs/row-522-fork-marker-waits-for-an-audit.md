# A fork marker can wait for the next audit (row 522, closed later)

**Found by** an independent test on real processes. The replaced members and the gone nodes of a rebuild acknowledged writes. After 31 s there was no fork marker, and the lag read 0.1 s.

**Cause.** A server lists the archive's ballots only in an audit, unless it follows skipped terms. A stream that starts at decree 0 has no first audit, and a server that keeps its role starts no stream.

**Open.** No fix was tried, for lack of time. A listing at the start of every stream would cover only the first case. A `sync`, or the audit within 10 minutes, stores the marker.
A rebuild [does not depend on it](row-521-archived-approval-clips-later-writes.md).

**Test.** `TestServerWithoutACheckpointMarksTheArchiveLate`, an expected failure.
