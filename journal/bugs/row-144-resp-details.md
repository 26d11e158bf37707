# Small broken promises of the RESP server and the documents

**Found by** independent tests of the clients, and a review of the documents.

**Symptom.** Before `AUTH`, `RESET`, `EXEC`, `DISCARD` and unknown commands did not answer `NOAUTH`. A 9 MB `EXISTS` exceeded the 16 MiB limit. The inline
argument `"it\'s"` closed the connection.

**Cause.** Ending a transaction and needing no password were one scope. The limits on a command and on an `MGET` reply counted 128 bytes of overhead
for each argument. Go's unquoting refuses `\'` in double quotes.

**Fix.** The scopes are separate, the limits count only the client's bytes, and the escape is accepted. Three texts were slips and are corrected: the health
probes need no certificate, a reader cannot list the quarantine, and a cancelled write can wait up to 8 s.

**Test.** `TestEveryOtherCommandAnswersNoAuth`, `TestCommandLimitCountsOnlyArguments`, `TestInlineQuoting`.

**Cost.** One command can hold 24 MiB of a node's memory instead of 16.
