# A restored definition hid a relocation from a rebuild

**Found by** an independent test of the fix for [removed nodes](removed-nodes-block-rebuild.md). Two nodes were recommissioned after a backup of the
members, and took over a partition. The members were restored, and stored a setting. A rebuild without the two nodes then proved the stale
copies: 20 of 20 acknowledged writes read nil, without a report.

**Cause.** The rebuild took the relocation quorum, and the nodes that did not count toward it, from the definition with the highest revision. A restored
service can give an old definition that revision.

**Fix.** Every unheard node counts again. The quorum is the lowest one of cluster version 3 on any disk that is heard or returns, whatever its revision.

**Test.** `TestRestoredDefinitionHidesNoRelocation`.

**Cost.** Removed nodes cost a rebuild its proofs. A heard node that has been off since before the quorum rose lowers the number of nodes that may be unheard.
