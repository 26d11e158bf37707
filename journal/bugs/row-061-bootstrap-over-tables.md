# A bootstrap hid intact tables

**Found by** an independent test of lost files. With the metadata and every `log/` lost, `bootstrap` succeeded and all keys read nil.
`inspect --export` printed nothing and exited with 0.

**Cause.** Both looked only at the log.

**Fix.** A node reports its tables, quarantine and identity to a bootstrap, and any of them refuses it. The export reads tables that no
manifest names, and ends with an error.

**Test.** `TestIncident61NodeWithAnyDataRefusesABootstrap` and `TestIncident61ExportGivesWhatTheTablesHold`, with and without the identity
file.

**Cost.** To start over, an operator must empty each data directory.
