# Row 6300: a replayed removal left an old expiry on later writes

**Found by** a comparison of replays with Valkey, and reduced by random histories of collections with two members.

**Symptom.** A hash with `a`, `b` and an expiry lost `HDEL h a`. `HDEL h b` and `HSET h c 1` followed. Without the loss the hash would have been empty in between, so `c` would have no expiry.
The replay reported `applied`, exited with 0, and left the expiry, which then removes `c`.

**Cause.** [Row 5401](row-5401-lost-delete-of-an-expiring-key.md) covered only a lost write that had emptied the key by itself.

**Fix.** After an approval, the header of every collection records a removal, as that of a list did. On a changed hash, set or sorted set with that flag and without a later assignment of the expiry,
a lost removal is `undecidable` if the key has an expiry, and so is a lost expiry. The removals of another loss and those before the approval of a contradiction leave no flag, so it is assumed there.

**Tests.** `TestOnlyAnAssignmentSupersedesALostWrite` and `TestRemovalsOfTwoLossesLeaveNoExpiryOnALaterWrite`. Confirmed on real processes, with one and with two approvals.

**Cost.** More reviews of collections with an expiry. The flag does not tell whether the key would really have been empty, and the replay of one removal sets it for the next.

**Limit.** An expiry that a client has assigned after the approval stays, also if the key would have been emptied after that.
