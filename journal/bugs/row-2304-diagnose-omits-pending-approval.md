# `diagnose` saw no damage under a pending approval (row 2304)

**Found by** an independent test of the operator commands, on 3dd9de4.

**Symptom.** A read-only partition answered `DAMAGED` for 120 keys after an approval. `diagnose` said that nothing is damaged, although either absent node could still save them.

**Cause.** A loss report omits approved blocks, and a diagnosis listed only partitions with a report or without a server.

**Fix.** A partition whose server still lacks an approved block is listed, with the verdict `damaged`, the ranges, and the copies that are down. The triage has the cause `approval_pending`.

**Tests.** `TestDiagnosisListsAnApprovalThatIsNotInEffect`.

**Cost.** None.
