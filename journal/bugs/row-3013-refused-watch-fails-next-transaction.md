# Row 3013: a refused `WATCH` discarded the next transaction of a pooled connection

Found by an independent test with redis-py. go-redis 9.24 has the same behaviour, by reading.

**Symptom.** After a `WATCH` that got `CROSSSLOT`, an unrelated transaction on that connection got `EXECABORT`.

**Cause.** The node discards the transaction after a refused `WATCH`, since the client may have sent it before it read the refusal. These two libraries do read it, and reuse the connection without `UNWATCH`.

**Fix.** A refused `WATCH` leaves no trace on a connection that has named one of them, unless further input has already arrived. ioredis and node-redis can send a transaction at any time behind a `WATCH`, so the rule stays for all others.

**Tests.** `TestTransactionAfterARefusedWatchThatTheClientHasRead` and `TestRefusedWatchDiscardsTheTransactionThatWasSentWithIt`. The test's script passes.

**Open.** A library that sends no name still gets `EXECABORT`, since the node cannot tell whether it has read the refusal. `TestTransactionAfterARefusedWatchOfAnUnnamedLibrary` is the expected failure.
Closing the connection instead was rejected by reading: a library that resends unanswered commands would run the transaction on a new connection, without its `WATCH`.

**Cost.** With those libraries, an application that ignores the error of its `WATCH` runs its transaction unwatched, as in Valkey.
