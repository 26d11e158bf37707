# An interrupted bootstrap created a second cluster

**Found by** an independent test of empty mount points. The members and two of six nodes started empty, and `bootstrap` was interrupted. Ten
seconds later a second cluster answered nil and acknowledged writes.

**Cause.** The definition was stored at once, and the partitions were created on whichever nodes had registered.

**Fix.** `bootstrap` asks every node of the file what its directory holds, and stores nothing until all have answered that it is empty.

**Test.** `TestIncident60BootstrapStoresNothingWithoutEveryNode`, `...NodesThatStartDuringABootstrapEndIt` and
`...BootstrapDoesNotUseAnEarlierAnswer`; the scenario `second_bootstrap` on real processes.

**Cost.** A new cluster needs every node running.
