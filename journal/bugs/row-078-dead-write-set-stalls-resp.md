# A dead write set stalls other RESP requests (row 78)

**Found by** an independent test of the previous release. Replies for healthy partitions stalled for 4 s, and other connections' writes were refused for memory.

**Cause.** Writes that waited for a dead partition kept their values in memory that all connections share.

**Fix.** Once the partition is known to be dead, a sent write releases its value, and unsent ones are refused. Stalled pipelines leave memory for other connections.

| Outcome | Test |
| --- | --- |
| Other connections proceed, later commands are sent, and unsent writes are refused | `TestIncident78WritesToADeadPartitionHoldNoMemoryOfOtherConnections` |
| Other connections keep their memory | `TestIncident78StalledPipelinesLeaveMemoryForALargeWrite` |
| No write takes effect after its reply | `TestIncident78PipelinesToASilentWriteSetLeaveMemoryToOtherConnections`, `TestIncident78WriteThatHasReleasedItsValueIsNotAttemptedAgain` |

**Cost.** A write that has released its value is not sent again.
