# A record's tombstone hid a gap of the archive

**Found by** an independent test of the change that added tombstones.

**Symptom.** A server could not upload for the cluster's last 30 s. After `archive verify --remove-damaged`, `verify` and `restore` named no gap, although 900 of 1,000 writes were absent.

**Cause.** `readHistory` took every object of the partition as an upload of its server, also the tombstone that the command had just stored.

**Fix.** It skips tombstones. **Test.** `TestTombstoneCountsAsNoUpload`.
