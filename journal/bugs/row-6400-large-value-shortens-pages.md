# One large value made exports and scans take a request for each key (row 6400)

**Found by** an independent test of exports, on 456ccc36.

**Symptom.** With one value of 600 KiB behind 200,000 small keys, `export` had 9,887 keys after 30 s, each `SCAN COUNT 1000` returned one key, and `DBSIZE` answered `ERR`.

**Cause.** A page ends once its iterator has read 512 KiB. The iterator counted the record that each source reads ahead, and each page opens a new iterator, which read the large one again.

**Fix.** A record counts once the iterator reaches its key. That also covers the pages of `inspect --export` and of an approval's keys.

**Test.** `TestLargeValueAheadDoesNotShortenAPage`. On real processes the export now takes 0.3 s, and each page has 1,000 keys, with the value in the log or in a table.

**Cost.** A page reads up to one record for each table beyond its limit, as its first key already did.
