# A clean stop made a short log a verified witness

**Found by** an independent test of the log. A node that had found its log one record short was stopped before it registered. It then sealed
alone, and the write read nil.

**Cause.** The stop appended a record, which took the lost LSN. Remote marks discounted such records, and the test for a restored log did
not.

**Fix.** A run appends nothing until it has registered. The discounting is gone.

**Tests.** `TestCleanStopDoesNotRestoreAShortLog`.

**Cost.** After such a stop, no frame follows the last record, as after a crash.
