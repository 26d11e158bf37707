# go-redis repeated a pipeline after `READONLY`

**Found by** an independent test of the clients.

**Symptom.** In `SET a`, `GET b`, `DEL b`, with `a` in a read-only partition, the existing key `b` read as nil, and `DEL` answered 0.

**Cause.** go-redis takes a first reply that begins with `READONLY ` or `TRYAGAIN ` for a state of the whole server, and sends every command again.

**Fix.** Its connections get a colon after these prefixes. A colon for everyone would have ended the exception classes of redis-py, and broken programs that
compare the first word. A colon only in pipelines would race: the first reply can precede the second command.

By its source, node-redis resends nothing. For ioredis, see [the later fix](ioredis-reorders-refused-commands.md). The asynchronous cluster client of redis-py
repeats each `TRYAGAIN` after the rest of the pipeline, which would reorder two writes of a key, so its pipelines get `TRYAGAIN:` too.

**Tests.** `TestGoRedisResendsNoPipeline`, `TestOnlyUnsafeResendsChangeAPrefix`.

**Cost.** go-redis no longer retries these errors, and its `IsReadOnlyError` and `IsTryAgainError` no longer match them.
