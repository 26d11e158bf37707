# A full store never frees itself

**Found by** reading, and reproduced by `TestFullStoreFreesItsExpiredObjects`.

**Cause.** Three conditions of a deletion each needed an upload: the store's clock was read only from new batches, the stream had to have passed its audit, and a new
server had to have stored its record.

**Fix.** The node's monotonic clock, less its permitted drift, advances the last reading. A collection verifies its own base, so it needs no audit. It waits for the
record only if that has an approved seal that the archive lacks.

**Limit.** A store that is full of unexpired objects stays full until they expire.
