# Row 2416: one byte of a message could declare an element of hundreds

**Found by** an independent test of [row 4509](row-4509-feed-poll-with-a-million-subscriptions.md), with polls of 8 MB whose `FeedShortage.Holders` had millions of elements. The node lost its primaries.

**Cause.** Limits were tags on single arrays, and each patch missed the next array. Unknown fields of any struct had no limit either, nor had any message between nodes and members.

**Fix.** `wire/decoding_limits.go` measures every large message before it is decoded, with no knowledge of single fields.

- A client's message may have 262,144 values. The count stops at the array header that exceeds it.
- A message above 64 KiB may allocate 32 times its size. The layout comes from the Go types. A test shows that no encoder reaches three quarters of that.

A limit on the number of elements between nodes was rejected: no bound is known for a valid assignment or listing, and a refused one would be sent again without end.

Two more places decoded a transaction of up to 8 MiB before its size was checked: the check of a limited certificate, and that for a cluster before `finalize`.

**Tests.** `TestClientCannotSendMillionsOfValues`, `TestMessageOfANodeCannotDeclareAnyNumberOfElements`, and `FuzzMeterFindsWhatTheDecoderAllocates`, which compares the measurement with the decoded message.

On three real nodes, twelve connections sent such polls for 10 s. Before, the node was impaired and every partition degraded. Now no write took 0.3 s.

**Cost.** One more pass over the values of a message above 64 KiB.

**Open.** The lineage grows by one leadership for each election, and the earlier deletions with each approval. A disk that returns after any time is judged by the first, and repaired by the second.
Dropping old elements would make such a disk foreign, or let it serve deleted keys, so they stay (`TestMetadataGrowsWithEachElectionAndDeletion`, an expected failure).
