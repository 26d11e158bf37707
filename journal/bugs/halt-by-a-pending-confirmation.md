# A healthy metadata service halted itself

**Symptom.** In one of twelve drills of 12 nodes on five saturated cores, the service halted half a second after the bootstrap, before any fault: a node had "seen entry 86 of term 2, which the metadata log lacks".

**Probable cause.** The leader tells holders of a confirmation at its next commit, and applies the confirmed entry only at its next flush. The check of a disk exempted a pending entry as the held revision, but
not as the confirmed one. A leader that does not flush for two round trips therefore took its own entry for that of a lost history. The assignment of mark holders adds many small entries just then.

**Fix.** Both revisions are exempt. `TestConfirmationOfAPendingEntryIsNoRollback` halted without that. It injects the report; the drill's logs were not kept, so it is not proven that the drill took this path.
