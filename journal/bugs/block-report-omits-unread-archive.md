# A lost block's report omits an unreadable archive

**Found by** an independent test of the archive's fixes. A block was bad on every copy while the store failed. `diagnose` offered a token without a word about
the archive, and the approval deleted 36 keys that the archive held.

**Cause.** Only the diagnosis of a dead partition asked whether the archive is readable.

**Fix.** That of lost blocks asks too, and its reason says to repair the access first.

**Test.** `TestBlockReportSaysThatTheArchiveIsUnreadable`. **Cost.** Such a diagnosis or approval waits up to 3 s for the store.
