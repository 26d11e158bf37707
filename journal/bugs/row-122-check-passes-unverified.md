# `check` passed what it had not verified

**Found by** a trial as a new user, an independent test of the tools, and a comparison with an exhaustive search.

| It passed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With unreadable keys | They were only counted | With a cluster they are inconclusive | `TestIncident66CheckFailsIfTheClusterCannotBeRead` |
| The loss of a write made after a block's approval | The key range had no time limit | It covers only writes through the report's `best_copy` | `TestLostBlockExcusesNoLaterWrite` |
| 5 of 255 late writes | Each absent read could choose its delete independently | One assignment must explain all reads. Two sweeps try to build it, and a search decides the rest | `TestIncident56CheckerFindsLateWritesAsASearchDoes`, now with 0 missed |

With only the first sweep, 39 of 96 valid histories of 10,000 operations with many unknown writes needed the search. Giving each unknown delete a
deadline changed nothing, because the sweep still hid later puts behind it. With a second sweep that does not, 0 of 48 histories of
100,000 operations need it.

**Cost.** A key whose search exceeds its bound is inconclusive.
