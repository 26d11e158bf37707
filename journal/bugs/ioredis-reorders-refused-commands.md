# ioredis reordered the commands of a pipeline

**Found by** an independent test of the clients. While one node was cut off, 10 to 15 of 60 pipelines of two `SET`s left the first value, and reported no error.

**Cause.** [Row 102](row-102-go-redis-pipeline-resend.md) took ioredis for safe. The cluster client of version 6.2.0 resends each command that gets `TRYAGAIN` alone, 100 ms later and to any node,
whatever `retryDelayOnFailover` is.

**Fix.** Its connections get `TRYAGAIN:`, which it does not resend.

**Cost.** The application sees that error, and must retry.

**Test.** `TestIORedisGetsNoResendablePrefix`.
