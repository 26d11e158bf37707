# Row 2416: a full manifest, and messages without a limit on their elements

Found by an independent review. Neither was shown on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| At about 380 tables with keys of 4 KiB, a partition could take no checkpoint, and then refused deletes too | Only the install entry checked the size of the manifest | Values get `READONLY` once the tables take two thirds of it. The rest holds the flushes and merges of deletes |
| A client's frame of 8 MiB could declare millions of elements of hundreds of bytes each | A server decoded every type before it looked at the type | From a client, only requests and polls may exceed 64 KiB, and both limit their elements |

**Tests.** `TestValuesLeaveRoomInTheManifestForDeletes` and `TestClientCannotDeclareMillionsOfElements`.

**Cost.** With keys of 4 KiB, a partition takes values up to about 250 tables. Larger tables for long keys would raise that, but their top-level index must fit in the cache.

**Open.** The metadata's earlier deletions grow with each approval, and the lineage with each election. No fix was tried: any former disk may need either. The other messages were [bounded later](row-2416-messages-without-limits.md).
