# A log without a readable catalog was a witness

**Found by** an independent test of the log. After a power cut, two nodes lost their active segments and both sectors of `log/catalog`. They
sealed, and 331 of 3,000 writes read nil.

**Cause.** Start-up fell back to the directory listing, which cannot show that the newest segment is missing.

**Fix.** Unless a marker or a mark shows its end, such a log stores an unidentified loss. From cluster version 3 on, 15 sectors separate the
copies. [The design](../log-catalog.md#an-unreadable-catalog) has the options.

**Tests.** No witness: `TestIncident62LogWithoutAReadableCatalogIsNoWitness`. The exception:
`TestIncident62MarkerOrMarkReplacesAnUnreadableCatalog`. The gap: `TestSeparatedCatalogSurvivesARunOfBadSectors`. Version 1 logs remain
witnesses: the directory `power_cut` of 96aa0f9 in `TestGoldenDirectoriesOpenWhole`.

**Cost.** 60 KiB for each catalog. After a power cut, two bad catalog sectors cost a witness.
