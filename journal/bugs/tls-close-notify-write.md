# A TLS client's abandoned write replaced a newer one

**Found by** an independent test of the clients.

**Symptom.** A TLS client sent a `SET` and 40 `GET`s to a node that was cut off, and closed as asyncio does: with `close_notify`, and no FIN. When the cut ended
a second later, the `SET` replaced a newer value.

**Cause.** The TCP state counted as evidence of a connected client. Only the parser could see the alert, and it was blocked. The read-ahead of
[row 101](row-101-closed-pipeline-write.md) queued ciphertext.

**Fix.** The queue holds plaintext, so a read-ahead finds the alert. A blocked connection decrypts short input every 50 ms. A late write needs the end
of the input to have been decrypted within 0.25 s, and otherwise waits for a read-ahead.

**Tests.** `TestBlockedPipelineStartsNoWriteAfterCloseNotify`, `TestBlockedPipelineOfConnectedTLSClientOutlastsAFailover`, `TestTLSClientIsNotConnectedWithoutRecentDecryption`.

**Cost.** One more system call for each blocked TLS connection in 50 ms, and 16 KiB each beyond the limit on read-ahead memory.
