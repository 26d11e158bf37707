# A bootstrap ignores the cluster's archive (row 2135)

**Found by** an independent check of the documented limits.

**Symptom.** With every process on an empty directory, `bootstrap` exited with 0, and 200 archived keys read as absent.

**Cause.** It asked only whether the data directories were empty.

**Fix.** If the cluster file names an archive, the nodes also list its descriptors. One with this cluster ID refuses the bootstrap, and so does a store that does not answer.
One listing of S3 suffices. A directory needs that of every node, because a node without the mount lists its own disk. `restore` and `--ignore-archive` omit the check.

**Test.** `TestBootstrapRefusesAClusterThatTheArchiveMayHave`.

**Cost.** A bootstrap with an archive needs a readable store, or the flag. If no node has the mount of a directory, the check finds nothing.
