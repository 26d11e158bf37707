# Row 3005: a burst of large reads made each successive primary lose its lease

Found by an independent test of the data types on real processes.

**Symptom.** 200 clients each sent one `HGETALL` of 30,000 fields. With no fault, 6 to 8 of 8 partitions were reconfigured, and other clients' writes waited for 2 to 3 s.

**Cause.** The event loop ran every transaction of a batch at once, for 10 to 15 ms each, before it read a heartbeat. Admission counts the bytes of requests, which were few.

**Fix.** An iteration starts transactions for 20 ms. The others wait in the node's queue, after a pause of a quarter of the time taken. One that has waited for a second gets `TRYAGAIN`.
That refusal first had the flag `Overloaded`, which an independent test showed to make a router refuse plain commands for the same node.
Without it, retried writes were in the queue at their timeouts, and ended `UNKNOWN`. So a write is refused at once unless its timeout is twice the age of the queue's first element.

**Cost.** Two readings of the clock for each run. Under such a burst, small transactions of other clients wait in the same queue.

**Test.** `TestBurstOfTransactionsYieldsTheEventLoop`, with a clock that advances during each run, and `TestWriteThatWouldTimeOutInTheQueueIsRefusedAtOnce`.
