# Row 6301: a replay dropped an imported collection to which the application had added

**Found by** an independent test of the operator's tools.

**Symptom.** An approval lost the import of a list, a hash and a set, and the application then pushed or added to each. The replay reported `merged`, applied no imported element, and a purge deleted the items.

**Cause.** An import assigns a whole key, and any later write of that key superseded it, also one that had only created the collection for its own element.

**Fix.** A lost import is `undecidable` if one of its keys has since become a collection. The header's `ClearedAt` would spare the review after a later delete,
but it is only a bound, and a removal without an effect also raises it.

**Test.** `TestLaterElementSupersedesNoImportedCollection`. The finder's script passes.

**Cost.** A batch of an import is one transaction, so its other keys are withheld too. `import --after-loss keep-deleted` restores those.
