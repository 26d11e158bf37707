# `recover` called a stored approval refused (row 2301)

**Found by** an independent check of recorded client requests, on 3dd9de4.

**Symptom.** An approval had deleted keys. Its repetition, which `recover` also sends by itself after a timeout, ended with "the approval was refused".

**Cause.** `Approve` looked for the token in the history only if the partition had no other report. A second lost block therefore turned the answer into a refusal.
The same happened while the entry of a request that had timed out was still in flight.

**Fix.** The history decides first, whatever the present report is. The answer has `new_report` if there is another one, and the exit code is then 3. While an approval of
the partition is pending or proposed, every request is told to wait, so a refusal comes only when no request can store the token.

**Tests.** `TestStoredApprovalIsNotRefusedBesideANewReport` and `TestProposedApprovalIsNotRefused`.

**Cost.** The repetition exits with 3 where it exited with 1.
