# A blocked standard error stopped the leader

**Found by** an independent test of the servers' logging. With the leader's pipe full, 0 of 8 partitions were readable.

**Cause.** The leader wrote its log on its event loop, while Raft's heartbeats went on.

**Fix.** A server's log goes through a bounded queue, and a writer waits at most 20 ms for the reader.

**Test.** `TestIncident67StalledLogReaderBlocksNoWriter`.

**Cost.** Log records are dropped while the reader is blocked.
