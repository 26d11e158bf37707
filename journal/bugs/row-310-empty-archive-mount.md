# An empty mount point hides the archive (row 310)

**Found by** an independent test of the operator's tools. All copies of a fully archived partition were wiped, and one node restarted without the mount of the
`file://` store. Every third report offered an empty restart without a warning, and its approval lost 2,000 of 2,000 keys.

**Cause.** The leader took one node's reply as final. The node's first batch recreates the store's root on its own disk, so its read succeeds and finds nothing.

**Fix.** One node's view of a directory is a lower bound. The leader asks the partition's live nodes, then others until two agree, and takes the highest position.
An empty reply does not cancel an error. A position at the seal ends the read. So does an assembler's proof that listed entries are damaged
(`TaskReply.Damaged`), which nodes that verify only the last entry would otherwise overrule. The archive has only committed entries, so a higher position loses no write.

**Rejected.** Never creating the root: the first upload needs it, and the root may be the mount point itself.

**Tests.** `TestEmptyMountPointDoesNotHideTheArchive`, `TestEmptyMountPointDoesNotHideAnUnreadableArchive`, `TestOutdatedDirectoryDoesNotHideLaterWrites`.

**Cost.** With a directory, an open dead partition takes about three reads in sequence, and one for each live node if nothing is archived. S3 is unchanged.

**Limits.** If no live node has the mount, the report only warns (row 315). If two nodes have outdated directories, the simulated recovery lost nothing but took up to a minute; the cause of that delay was not examined.
