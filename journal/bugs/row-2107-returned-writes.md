# Row 2107: no report listed the writes that replaced members acknowledged after an approval

**Found by** a review of the code, and reproduced in simulation.

**Symptom.** After a forced rebuild and its approval, nodes that continued with the replaced members acknowledged further writes. Their return raised an alarm. No report listed their keys, the report's time window ended
before them, and `diagnose --keys --since` with a time after the approval called them safe.

**Cause.** The open report covers every receipt of the replaced service, so the return was no contradiction, and nothing told the metadata of it.

**Fix.** A copy that discards such entries stores them as a notice, like a contradiction, and repeats it until the record has it. The leader adds the keys and the last time to the approved report, and `history` gets the event `return`.

A second stop was not built. No clock tells these writes from those that the operator has approved, which must cause none. So every returning copy reports, also one whose writes precede the approval.

The first version extended only the oldest such report. An independent test found that after two forced rebuilds, a lookup since the second called 1,500 lost receipts safe. Each now gets the time, and the newest the keys.

**Tests.** `TestReturnedWritesExtendTheReportOfEachForcedRebuild`, `TestWritesOfReplacedMembersAfterAnApprovalGetAReport` and `TestWritesOfACopyThatReturnsAfterAForcedRebuildGetAReport`, with the mutants in `returned_writes.yaml`.

**Cost.** One change of the record for each distinct returning copy, and up to 64 KiB of keys in the report. It needs cluster version 5. As in any report, the times are those of the primary that made the writes.
