# Row 5407: the replay of a contradiction undid later writes that had changed nothing

**Found by** an independent test of incidents.

**Symptom.** Two disks rolled back and lost `SREM drivers ann`. A later `SADD drivers ann` changed nothing. After the approval, the replay removed `ann`.

**Cause.** Such a write is stored only from a partition's first approval on, and a contradicted partition serves before that.

**Fix.** A lost write of a contradiction is `undecidable` if an unconditional addition or removal of an element, or a `PERSIST`, could have asked for the present state without a record.
So is a lost expiry of a key that has none, which any later write had superseded.

| Option | Verdict |
| --- | --- |
| Store every write that changes nothing, in every partition | Not built. It would abort a `WATCH` that Valkey does not, without any fault |
| Refuse every lost write of a contradiction | Not built. It would also cover a skipped `SETNX` and the `DEL` of an absent key in a transaction, and would restore nothing |

**Test.** `TestReplayOfAContradictionUndoesNoWriteWithoutARecord`. The finder's script passes.

**Cost.** After a contradiction, each lost new field or member needs a review.
