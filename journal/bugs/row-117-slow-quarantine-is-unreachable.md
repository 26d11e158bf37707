# A quarantine that took 3 s to read was not exported

**Found by** an independent test of the tools. With 360 items and 5 ms of disk latency, the export printed nothing and called healthy nodes unreachable.

**Cause.** A node read every item, whatever `--partition` said, and the leader waited for a fixed 3 s.

**Fix.** The node reads only the selected partition. The tool polls the same task for as long as the node is live, up to 10 minutes, for the list and
for each page.

**Test.** `TestQuarantineOfASlowDiskIsPolledUntilItIsRead` and `TestQuarantineExportWaitsForASlowNode`. In the first case, 3 of 3 exports now have all 21
writes. **Cost:** a node with a hung disk delays the command by those 10 minutes.
