# A restore applied a later approval to an earlier state

- **Found by** a review of `NewRestoredRecord`, and then shown on real processes (325).
- **Symptom.** A block was lost on every copy and in the archive, and approved after all its keys had been written again. A restore to a time before those
  writes exited with 0, 36 keys read as absent, and `diagnose` exited with 0.
- **Cause.** The restored record dropped the deletions of later checkpoints, but kept every approval. The new primary found the block lost, and deleted its keys
  under an approval that had been given for other data.
- **Fix.** The record keeps only the approvals whose deletion belongs to the restored history. Any other lost block answers `DAMAGED`, has its own report, and fails the
  restore command. The record also keeps the bounds of its source's contradictions, which `diagnose --keys` needs.
- **Tests.** `TestRestoreIgnoresALaterBlockApproval`, `TestRestoredRecordKeepsOnlyApprovalsOfItsHistory`, `TestRestoredRecordBoundsContradictionsOfItsSource`.
- **Cost.** Such a block needs a second approval in the new cluster.
- **Limit.** A deletion stores the decree of its checkpoint, and no time. If that checkpoint is at or before the restore point, the keys are absent as in the source, and
  `diagnose --keys` matches every key of the partition. The approvals within a summary of over 1 MiB of deletions are all kept.
