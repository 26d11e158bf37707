# An abandoned forced rebuild in the archive blocks a later proof (row 5106, open)

**Found by** an independent test of the fix of row 2103, whose regression the refused proof is.

**Symptom.** One node was force-rebuilt, had an approval that stayed unconfirmed, and was wiped. The original cluster then archived nothing, as on 76fac1a5. When it later lost its members,
`meta rebuild` refused the proof, and asked for two decommissioned nodes that had taken no part. All four partitions needed approvals (two runs of two).

**Cause.** `hasArchivedRebuildAfter` counts any archived forced rebuild, confirmed or not.

**Corrected.** The refusal no longer blames the decommissioned nodes: it names both causes. The error for an unreadable archive no longer speaks of a forced rebuild.

**Rejected fixes.** Each trades this outage for a wrong answer.

| Idea | Why not |
| --- | --- |
| Count only a forced rebuild of which the archive has a write | The archive lags, so a proof would omit acknowledged writes (row 2103) |
| Upload nothing under an unconfirmed assignment | A lone reader serves the approval, and a restore would return the writes that have read as absent |
| Let the original's older epoch displace the abandoned one | The members that a forced rebuild has replaced have the same evidence, and must not take the archive |

`salvor settings set archive=URL` with an unused URL ends both symptoms.

**Test.** `TestAbandonedRebuildInTheArchiveBlocksUploadsAndAProof`, an expected failure.
