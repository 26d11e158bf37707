# The removal of a corrupt record revives abandoned writes

**Found by** an independent test of the operator's tools. `archive verify --remove-damaged` deleted both copies of the record with an approval.
A restore before the next sync returned 100 abandoned writes.

**Cause.** The name of a corrupt record was the only sign that the older record was not the newest.

**Fix.** The removal first stores a tombstone: the same key with a copy index of its own. Readers treat it as a missing record, until the server stores its record again.
Keeping one corrupt copy lost: after a change of the server, `verify` would have failed again.

**Test.** `TestRemovedRecordRevivesNoAbandonedWrite`.

**Cost.** `--remove-damaged` needs the right to put objects.
