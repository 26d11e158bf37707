# The synchronous cluster pipeline of redis-py resends with any setting (closed later)

**Found by** an independent test of the clients. With `retry=Retry(NoBackoff(), 0)`, which the documentation gave for turning resends off, a node's crash made
2,619 to 4,002 of 10,000 `SET NX` fail because of their own first execution. A resend also overwrote another client's later write.

**Cause.** In version 7.4.0, `NodeCommands.read` gives the error of a lost connection or a timeout to every command of that node, and `PipelineStrategy` then runs each again.
Only `allow_redirections` stops that. `execute()` does not pass it, and no setting reaches it.

**No fix is possible in a node.** The resend is a single command on another connection, usually to another node, and has the bytes of a new command. No reply
prevents it, since the library discards the replies that it has read.

The documentation now names the exception, and two alternatives: single commands and the asynchronous client.

**Test.** `TestDocumentedSettingsPreventResends` drops the reply to a write, and counts the resends of each library with and without its setting.
