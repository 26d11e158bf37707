# Row 4509: malformed feed polls made a node lose its primaries

**Found by** an independent test of the fix of [row 2416](row-2416-manifest-and-element-limits.md).

**Symptom.** Fifteen connections each sent two polls of 1 MiB with 1,048,576 empty subscriptions. The node grew by over 350 MiB, and its primaries moved.

**Cause.** A poll could have a subscription for the highest possible number of partitions, and a node decodes it on its event loop.

**Fix.** A poll has at most 8,192. A consumer sends the rest in its next ones.

**Test.** `TestSubscriptionsBeyondTheLimitFollowInTheNextPoll`.

**Cost.** On a node with more primaries than that, a feed starts the further partitions a poll later.
