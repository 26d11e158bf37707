# A rebuild took the deleted logs of retired copies for images

**Found by** an independent test of the fix for [row 210](row-210-drop-erases-image-evidence.md). After two decommissions, or after growth from three nodes to nine,
`meta rebuild` heard only intact disks and left every partition dead.

**Cause.** A node keeps the record of a copy that it has retired, with an empty log. Two such logs ended below the commits that `FormerRuns` names for them.

**Fix.** A copy that its own record has retired or removed is not compared, as was already so for a returning disk. An image from before the retirement lacks that record.

**Test.** `TestDeletedLogOfARetiredCopyIsNoImage`.
