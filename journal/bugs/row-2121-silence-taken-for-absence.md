# An approval deleted keys that a running node had (row 2121)

**Found by** an independent test of the core, on 3dd9de4.

**Symptom.** The only intact copy lacked descriptors, got `EACCES` or stalled. `waiting_for` was empty, and the approval deleted 24 keys.

**Cause.** A repair ends within seconds, so that reads fail instead of waiting. Its result did not tell "every holder lacks the block" from "a holder did not answer".
A salvage likewise took a timeout for a donor without data, and a donor took an unreadable quarantine for an empty one.

**Rule.** An error, a timeout or a silence is never absence. Each step now leaves its failure with the node that caused it, `approval.ListAwaitedCopies` lists those,
and the deletion and the diagnosis both use that list.

| Step | Failure | Awaited node |
| --- | --- | --- |
| Repair | No answer to the probe, or none for the block | The holder |
| Repair | The block cannot be read back or written | The primary |
| Request for older data | No answer, which includes an unreadable quarantine | The donor |
| The same | A reply to an earlier request | It is ignored |
| Fetch of older tables | No block for 30 s | The donor |
| The same, and the write of the new tables | A local error, or no space | The primary |

A primary cannot tell a dead node from a silent one, so each assignment lists the nodes that are down. An operator who gives up a node's data stops the node.

| Alternative | Why not |
| --- | --- |
| Only name the node in `waiting_for` | The fault can begin after the diagnosis |
| Let the leader refuse the deletion | A requested deletion holds back every flush until the record has it |
| Await only nodes that answer probes | A node that is cut from the primary runs too. It remains the rule before cluster version 5 |

**Tests.** `TestApprovalDeletesNothingThatARunningNodeHas` combines three kinds of donor with four faults, from a random moment. The deletion oracle of the random schedules
excused every stalled, slow, failing or cut node. It now excuses only one that the leader has declared down. The first case deletes no key, and `waiting_for` names the node.

**Cost.** An approval stays pending while a running copy does not answer. Two fields, in `Evidence` and `Assignment`, need cluster version 5.
