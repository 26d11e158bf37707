# Members with slow disks elected no leader

**Found by** an independent test of the metadata service. With 250 ms disks and the leader down, no election ended.

**Cause.** Storing the votes outlasted the fixed election timeout.

**Fix.** The timeout doubles with each term without a leader, up to 16 s.

**Test.** `TestElectionSucceedsWhenAVoteOutlastsTheTimeout`.

**Cost.** An election that follows several failed ones is slower.
