# A returning node votes with its former clock

**Found by** an independent test of the fix for row 104, which caused it. One node's clock was a day fast, and was corrected while the node was off. Later another
was three hours fast. When the first node started, all 200 keys with an hour to live expired.

**Cause.** Only a reading that is known to be recent replaced a node's vote, and nothing removed one.

**Fix.** A vote ends when its node is down, or when a later reading differs from it by more than the tolerance.

**Test.** `TestReturningNodeDoesNotVoteWithItsFormerClock`. **Cost.** A returning node abstains until its first recent reading.
