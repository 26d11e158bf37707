# The page kept outdated answers

**Found by** an independent test in a browser. The page kept "No partition is dead or damaged" after a scrub, and its damage report after the
approval. An earlier version stayed green while `salvor web` was frozen.

**Cause.** The page diagnosed again only when a partition's state changed, and a damaged partition counted as healthy.

**Fix.** The overview marks damaged partitions, every view is also polled, and the page says that it is out of date after 5 s without an answer.

**Test.** `TestIncident66PageFollowsDamagedPartitions`, `TestPageRemovesItsDamageReportAfterTheApproval` and
`TestPageAgreesWithTheCommandsThroughAPowerEvent`. **Cost:** an open page repeats its diagnosis.
