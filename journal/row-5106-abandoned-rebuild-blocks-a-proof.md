# An abandoned forced rebuild in the archive blocks a later proof (row 5106, open)

**Found by** an independent test of the fix of row 2103, whose regression the refused proof is.

**Symptom.** One node was force-rebuilt, had an approval that stayed unconfirmed, and was wiped. The original cluster then archived nothing, as on 76fac1a5. When it later lost its members,
`meta rebuild` refused the proof, and asked for two decommissioned nodes that had taken no part. All four partitions needed approvals (two runs of two).

**Cause.** `hasArchivedRebuildAfter` counts any archived forced rebuild, confirmed or not.

**No fix was built, and no test shows it.** The check stays, because a proof otherwise omits acknowledged writes. Its error for an unreadable archive also speaks of a forced rebuild, although none was requested.
