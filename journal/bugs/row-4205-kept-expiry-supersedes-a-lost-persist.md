# Row 4205: writes that only kept an expiry superseded a lost `PERSIST`

Found by an independent test of replays after two approvals.

**Symptom.** The first approval lost a `PERSIST`, and the second a `SET ... KEEPTTL`. After a client's further `SET ... KEEPTTL`, the replay exited with 0, the purge deleted the items, and the key kept its old expiry.

**Cause.** The newest lost write stands for the older ones of its key, and any later value made it `changed_since`.

**Fix.** A lost plain write that has kept an expiry from before another approval's write is always `undecidable`.

**Test.** `TestLaterWriteThatKeepsTheExpirySupersedesNoLostPersist`.

**Cost.** Such a write needs a review even if a client has since assigned both the value and the expiry.
