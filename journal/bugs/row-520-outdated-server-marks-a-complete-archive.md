# An outdated server marked a complete archive as forked (row 520)

**Found by** an independent test of the fix of [row 347](row-347-unread-archive-outranks-a-rebuild.md), on real processes. The members returned on a backup, and a node that had been
off since then served alone for 9 s, without a client. `sync`, `verify` and `restore` then failed for good. After every copy was wiped, the approvals ignored the archive, and lost 453
of 700 writes. The replaced members of a rebuild and its gone nodes had the same effect.

**Cause.** The marker needed only a role and a lease below the archived ballot. That proves another metadata service, but no other history.

**Fix.** The server must also have committed a write since it saw the higher ballot, or the archived record must not show its last committed entry to be valid. That entry must
follow the archived seal in wall time, or follow an approval after a rebuild that the archive lacks.

**Rejected.** A marker for every void entry: a lone reader can commit an unacknowledged entry, and a gone node holds writes whose loss was approved.

**Tests.** `TestReplacedServiceStoresAForkMarkerOnlyAfterAWrite`. On real processes, one run of each trigger left no marker, and kept 700 of 700 writes. The lone reader has no simulation.

**Cost.** Each retry of such a server reads the archived record. A partition without a write on the second history has no marker, so a restore gives the archived one without a gap.

**Limit.** Writes that precede the server's listing are ordered by wall clocks, as in [row 422](row-422-slow-clock-hides-writes-after-an-approval.md). A slow clock then delays the marker until the next write. `sync` fails regardless.
