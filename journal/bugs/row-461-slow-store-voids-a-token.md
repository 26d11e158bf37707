# A slow store made a valid token stale (row 461)

**Found by** an independent test, on real processes. Each request to S3 took 1 s. After a metadata election, or when `recover` was repeated, the token did "not match".

**Cause.** The leader had no answer of the archive within the survey's 3 s, and compared the token with a report that lacked the archive.

**Fix.** Without an answer the refusal names the read, and `recover` repeats the approval.

**Cost.** With a hung store, a wrong token is refused only after up to 5 minutes.

**Test.** `TestTokenIsNotStaleWhileANewLeaderReadsTheArchive`. Both first cases now exit with 0.
