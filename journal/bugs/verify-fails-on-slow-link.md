# Verification fails on a slow link

**Found by** an independent test of the operator's tools. `archive verify` of an intact 2.5 GB archive failed behind a link of 60 MB/s.

**Cause.** It started 256 reads for 192 slots, and the wait for a slot failed after 10 s. No read ended that soon, since all shared the link.

**Fix.** The operator's commands run at most 32 MiB of reads at once. The others wait without a timeout.

**Test.** `TestConcurrentReadsFinishOnASlowLink`.

**Cost.** Fewer large reads overlap, which can slow a verification on a fast link with a long round trip.
