# A member that returned after a rebuild stopped the group

**Found by** an independent test of [the fix for a restored majority](row-098-restored-majority.md), which caused it. Two restored members were rebuilt while the third
was down. Its return stopped all three for good.

**Cause.** The comparison of commits did not know that a rebuild supersedes the lost entries.

**Fix.** Members also compare the entry of their last rebuild. The one without the later rebuild becomes stale, and catches up.

**Test.** `TestRebuildSupersedesTheEntriesOfALateMember`.

**Cost.** A late member that has a snapshot must be emptied by hand. Its log says so.
