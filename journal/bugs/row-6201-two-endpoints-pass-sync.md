# A node with another S3 endpoint passes `sync` (row 6201)

**Found by** an independent test of the operator's tools. It is [row 2131](row-2131-unmounted-archive-passes-sync.md) for S3.

**Symptom.** One node had another `AWS_ENDPOINT_URL_S3`, whose store had the same bucket. `sync`, `verify` and `restore` exited with 0, and 305 of 1,200 synced keys were absent.

**Cause.** The comparison by a nonce ran only for `file://`, on the assumption that one S3 URL names one store. Without `endpoint`, each node's environment decides that.

**Fix.** The comparison runs for such a URL too: at the end of each sync, and every 30 s for the alarm. While it shows a mismatch, a loss report compares several nodes' answers as for a directory, and
refuses an approval under a primary that finds less.

**Rejected.** Comparing the endpoints' names, since two names can lead to one store. Applying every rule for directories to S3: each failover would then cost a second approval of blocks.

**Tests.** `TestSyncFailsWhileAPrimaryHasAnotherEndpoint`, `TestApprovalIsRefusedWhileThePrimaryHasAnotherEndpoint`.

**Cost.** Every 30 s, one upload, one listing and one deletion for the cluster, and one read for each node. A URL with `endpoint` costs nothing.

**Limit.** Until the first comparison, up to 30 s after that node's start or an election, a loss report trusts one node's answer.

**Test of the limit.** `TestApprovalBeforeTheFirstComparisonOfTheEndpoints` is an expected failure.

**Closed** by [masks and late copies](../masks-and-late-copies.md).
