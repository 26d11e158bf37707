# Row 4503: feeds that had caught up saturated the event loop

**Found by** an independent test of the clients.

**Symptom.** With 1,000 idle feeds and 120 primaries a node, the median `SET` took over 100 ms instead of 2 ms.

**Cause.** A node read every subscription of every consumer each 10 ms, at about 0.2 µs each, and nothing bounded the sum.

**Fix.** The interval is 50 µs for each consumer plus 2 µs for each subscription, from 10 ms to 4 s. That keeps the reads near a tenth of the loop. A consumer whose last response was full is still read at once.

**Test.** `TestManyConsumersShareABoundedRateOfReads`. The test's script measures 4.5 ms with the feeds, and 2.4 ms without, in one run on a busy machine.

**Cost.** Beyond about 35 consumers of 120 partitions a node, a change waits longer for the feed: up to 0.3 s with 1,000, by that formula.
