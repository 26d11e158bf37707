# Row 5302: a copy with displaced data and no record crashed its node

**Found by** a reading of the code. It was shown only in a unit test, because it needs a log that has lost the partition's record and kept a later truncation.

**Cause.** Each tick asked whether the record has pending deletions, to release the quarantined data, and dereferenced the missing record.

**Fix.** Without a record the data stays in quarantine. The other callers need a role, or check the record.

**Test.** `TestDisplacedDataOfACopyWithoutARecordStays`.
