# Row 2415: a client that read above the stated minimum rate was disconnected

**Found by** an independent test of the clients, on 3dd9de4.

**Symptom.** A client that read the replies of 1,000 large `GET`s at 40 kB/s lost its connection after 20 s. The stated minimum is 13 kB/s.

**Cause.** The node waited 20 s for its socket to become writable. Linux reports that only once a third of the send buffer, of up to 4 MiB, is free.

**Fix.** At the timeout, the node continues if the client has acknowledged 256 KiB since the wait began.

**Test.** `TestReaderThatAdvancesOutlastsTheTimeout`. The script `slow-reader-closed` gets all 1,000 replies.

**Cost.** One system call for each wait. A client that stops reading can keep its connection for one more period.
