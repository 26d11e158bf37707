# The web page showed less doubt than the commands (row 2312)

**Found by** an independent test of the web page in a browser, on 3dd9de4.

**Symptom.** The partition panel had no warning of incomplete evidence, no damaged entries and no word on whether its keys are complete, and the triage no archive error.
Without a quorum the page showed "0 B free" and "no recent writes". The hover label kept an old state, and `1e2` opened partition 1.

**Cause.** The panel received only a part of the diagnosis. Fields that only a leader fills were printed as zeros. The label changed only with the pointer, and the number was parsed by its prefix.

**Fix.** The server sends the warnings for which `diagnose --partition` exits with 3, and the page shows the missing fields. Without a leader, the page and `status --nodes` print those values as unknown.
Each drawing of the map renews the label, and a number is parsed whole. The verdict under a pending approval is that of row 2304.

**Tests.** `TestPageShowsWhatLimitsADiagnosis` and `TestPageShowsUnknownValuesAsUnknownWithoutAQuorum`, in Chromium.

**Cost.** None.
