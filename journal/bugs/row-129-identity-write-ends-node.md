# A new definition ended nodes that could not store it

**Found by** an independent test of the log. `settings set` ended each node with a local error, and adding a node ended the full ones.

**Cause.** A failed write of the identity was repeated only after a lack of descriptors or memory.

**Fix.** An active run also repeats it after a local error or on a full disk. A full node keeps its stored definition until the larger one
fits.

**Tests.** `TestNewDefinitionEndsNoNodeWithALocalError` and `TestIncident67IdentityIsStoredOnAFullDiskThatLacksSpaceForTheDefinition`.

**Cost.** None.
