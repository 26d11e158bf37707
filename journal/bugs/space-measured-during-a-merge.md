# A test measured the tables during a merge

**Symptom.** `TestDeletesAndShorterValuesFreeSpace` failed for seed 21: the backups held 6,320,128 bytes against a bound of 6,291,456.

**Cause.** The test waited until the manifest was below that bound, and measured the disks 200 ms later. A merge in steps crosses the bound before its last step, which came
over 100 ms later. The backups deleted its inputs within 150 ms, and then held 5,144,576 bytes. No space leaked.

**Fix.** The test also waits until the manifest has none of the original tables. Its bound and its 200 ms are unchanged.
