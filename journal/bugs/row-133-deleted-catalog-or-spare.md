# A deleted catalog or spare was not rewritten

**Found by** an independent test of the log. After a power cut, two nodes refused to start although every record was intact.

**Cause.** The periodic check covered only the files that hold records.

**Fix.** It also drops a lost spare, and stores a catalog again that was deleted, truncated or replaced. The node keeps its roles.

**Tests.** `TestLostCatalogOrSpareIsRewritten`.

**Cost.** Three `stat` calls every 2 s.
