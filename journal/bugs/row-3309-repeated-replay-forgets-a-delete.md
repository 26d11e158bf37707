# Row 3309: a further write of a collection settles its lost `DEL`

Found by an independent test of the replay, on real processes.

**Symptom.** A stale disk's replay had added a field to a hash that a later lost `DEL` had removed. The replay from the current disks was `undecidable`. After any further write of the hash,
also by that replay itself, it was `applied`. The field stayed, and a purge succeeded.

**Cause.** `checkGuards` looked for replayed content only at the collection's incarnation and at its newest decree, and not in the record of merges.

**Fix.** It also asks that record, so the write stays `undecidable`, and a purge keeps its items.

**Test.** `TestPrimaryRefusesEachUnsafeReplay`, and the mutant `replay_remembers_a_merge_after_further_writes`.
