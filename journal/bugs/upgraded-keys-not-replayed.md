# A replay applied nothing to keys from before the upgrade

**Found by** an independent test of the replay, before its release. All 500 lost overwrites were `undecidable`. All 500 lost `EXPIRE`s were
`already_present`, and a purge then deleted them.

**Cause.** A record of table format 1 has no decree, so its file's last decree stood in, which rose with every merge. Separately, the test for
`already_present` compared only the value.

**Fix.** The first merge stores that bound in the record, and later ones keep it. The test for presence also compares the expiry.

**Test.** `TestMergesKeepTheDecreeBoundOfARecordOfFormat1` and `TestLostExpiryIsNotPresentInAKeyWithTheSameValue`. Both first cases now apply 500 of
500. **Cost:** one bit of the sequence number. A table that does not store its last decree gives no bound until it is merged, so its keys can
still be `undecidable`.
