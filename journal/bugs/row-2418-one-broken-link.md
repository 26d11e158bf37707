# Row 2418: one broken link cut a standalone client off from some partitions

**Found by** a reading of the journal, and then shown on six real nodes: for as long as the link was down, 4 of 24 partitions failed through one of its ends.

**Cause.** The detector impairs one end, which gives up its roles. That serves the clients of the other end. The impaired node still forwards its own clients' requests to the primaries at the far end.

**Fix.** If the link stays silent for about 4 s, and the impaired node reaches all others and reports an overdue forwarded request, the far end hands off its primaries and stays a backup. They return 30 s after the impairment.
The first version needed no such report, and `TestOneSilentLinkCostsOneNode` refused it: a link without a client must not cost a second node.
A relay through a third node was rejected, because it needs a new channel with its own authentication.

**Test.** `TestNeitherEndOfABrokenLinkStaysAPrimary`. On real processes, only the first round of reads after the cut had errors.

**Cost.** A handoff of one more node's primaries, and one field of the heartbeat (cluster version 5). Only one link is treated at a time, so that several cannot concentrate all primaries on a few nodes.
