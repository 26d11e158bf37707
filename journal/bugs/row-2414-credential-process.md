# A `credential_process` that hangs or has no argument stops the uploads (row 2414)

**Found by** an independent review of the code.

**Symptom.** After one failed request, a hung helper stopped all uploads, although the cached credentials had 12 hours left. A helper without arguments never ran.

**Cause.** The wait for a lookup failed at its timeout without regard to the cache. The S3 library refuses a command of one word, knows no quotes, and its chain of providers discards the error.

**Fix.** Unexpired credentials serve once a lookup has run for 30 s, and later requests do not wait for that lookup again. Salvor runs the profile's command itself.

**Tests.** `TestHungLookupLeavesValidCredentialsInUse`, `TestCredentialProcessRunsWithAnyArguments`.

**Cost.** The library's INI parser is now a direct dependency.
