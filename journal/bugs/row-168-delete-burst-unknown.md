# A burst of deletes ended as `UNKNOWN`

**Found by** an independent test of the Go client.

**Symptom.** Of 200,000 deletes, 76,000 ended as `UNKNOWN` without a fault. A limit on pending requests had already hidden that, but with 6 ms of disk latency
21,937 still did, and 1,457 succeeded.

**Cause.** A delete reads its key. The read queue was bounded by its length, not by its time, and its refusal did not tell the client of an overload.

**Fix.** A read that has waited 1 s for a worker is refused, as an overload, so the client narrows its window and refuses the excess.
The run at 6 ms then had 17,925 successes and no `UNKNOWN` (one run each, on a busy machine).

The limit first applied to every lookup. `TestPartitionsRunConcurrently` then lacked values once, under the race detector on an overloaded machine, in a subtest
that took 1.9 s. It discards the errors, so the limit is the likely cause and not a proven one. Only a client's lookup has the limit now.

**Test.** `TestClientReadThatHasWaitedTooLongDoesNotStart`, `TestFullReadQueueIsReportedAsAnOverload`.

**Cost.** Two clock readings for each table lookup.
