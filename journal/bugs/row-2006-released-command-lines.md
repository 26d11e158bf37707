# Row 2006: a unit file of the last release no longer started its node

Found by a review of the history.

**Symptom.** `salvor node --prefer-latency`, which the manual of 3dd9de4 recommends, ended with a usage error in the middle of a rolling upgrade.

**Cause.** The flag was removed when its behaviour became the only one. Users gained nothing from the error.

**Fix.** The flag is accepted with a notice. A comparison of both programs found no other removed command or flag, and no changed default in `--help`. No declaration of the Go client,
JSON field name or documented metric name is gone. The new defaults of `key_hash`, `mark_holders`, `sync_rate` and `cache_size` apply only to new clusters, and the changelog has each.

**Test.** `TestNodeAcceptsTheFlagsOfTheLastRelease`.
