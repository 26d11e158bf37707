# Row 7002: an import with expiries in seconds dropped every key

**Symptom.** Such an input passed `--dry-run`, counted every key as `expired`, and exited with 0. An expiry of `1900000000000.0` got an error about a Go type.

**Fix.** The check of the input refuses a JSON expiry below 10^11, which is March 1973 in milliseconds and the year 5138 in seconds. That also covers a time to live of up to three years.
Any JSON number is read. The binary format comes only from `export`, so it has no such check.

**Rejected.** A warning when every key has expired would come after the import, and miss an input in which only some keys have an expiry.

**Tests.** `TestBadRecordIsNamedAndNothingIsImported`, `TestImportAcceptsJSONLinesAsEditorsSaveThem`.
