# Keys of 4 KiB made a partition nearly unreadable

**Found by** an independent test of the documented limits.

**Symptom.** With 250,000 compressible keys of 4 KiB, one `GET` took 260 ms, 452 of 2,058 failed, and a node took 2.5 GB.

**Cause.** An index block had one sector, and so one key. The top level of the index therefore had every key, outgrew the cache, and was
decompressed for each lookup. Only its compressed size counted toward the end of a file.

**Fix.** Index blocks grow with the square of the key size, from 362 bytes on. A file also ends when its top level reaches an estimated 512 KiB.
The format is the same. Existing tables keep their index until a merge rewrites them.

**Test.** `TestLongKeysKeepTheTopLevelIndexSmall`. In the first case one `GET` takes 11 ms, none fails, and a node takes 0.9 GB. Each figure is from
one run on a busy machine.

**Rejected.** Shorter separators. They do nothing for keys with a long common prefix, and the index would no longer give a lost block's exact keys.

**Cost.** A file holds about 16,000 such keys, so the manifest's limit of about 380 files is reached at about 6 million.
