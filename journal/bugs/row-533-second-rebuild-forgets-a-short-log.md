# A second rebuild forgets the replacement of a short log (row 533, closed later)

**Found by** a review of the fix for row 530, and shown in the simulation only.

**Symptom.** The case of row 530, but the intact peer is `--gone` in the first rebuild, and stays off until a second. An acknowledged write reads nil, with no report.

**Cause.** By reading: `restoreRetainedState` does not restore `ShortDisks`, so the rebuilt service's next definition drops them. `HeardDisk.ShortDisks` is lost with the metadata.

**Why it is open.** No fix was built. A candidate is to restore each as a former disk with the maximum `MinEnd`, which no log reaches.

**Test.** `TestSecondRebuildForgetsTheReplacementOfAShortLog` is marked as an expected failure. It shows with 7 of 8 seeds. With the other, the rebuild finds one image,
and the partition is unproven.
