# Row 3012: expired collections kept their space in a quiet partition

Found by an independent test of the data types.

**Symptom.** Six of eight lists, 96 MiB in all, had expired. The tables were as large after 330 s.

**Cause.** A flush was due by the number of deletes, and one header stands for any number of elements. After a flush, and again after the first of the two merges that an expiry may need, the next sample
waited a minute for each 32 MiB of tables.

**Fix.** An estimate keeps the collections that own its samples, and the primary compares the new entries with those. Once they have removed an eighth of the tables, it flushes and samples at once. It also samples after a
merge that has met that many expired elements. Flushing every quiet partition lost, because it would write tables for partitions without garbage. Counting at the evaluation of a command would not outlast a failover.

**Test.** `TestRemovedCollectionFreesItsSpaceInAQuietPartition`.

**Cost.** One map lookup for each operation in a partition with sampled collections, at most 32,768 a second.
