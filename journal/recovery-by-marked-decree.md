# A report that marks prove empty needs no approval

**Problem.** With an archive, [759 of 1,023 reports](exact-loss-by-marks.md#gain) of one outage had an empty range: the best copy reached the last decree that any mark named. Each still took an approval.

**Invariant.** A member acknowledges a decree only after all its holders have stored a mark that names it. So once an honest recorded holder has answered under a fence, no decree above its answer is
ever acknowledged. The clipped survivors and the archive are prefixes of one history. One that reaches that decree therefore has every acknowledged write, whether or not it is a witness.

## Which holders

A report's bound takes one uninterrupted holder. That is too weak for a seal that nobody reviews: an image with memory has the run and the older marks of an honest holder.

| Evidence | `spec/bound.pml`, with one such image |
| --- | --- |
| One uninterrupted holder | Loses a write (`TWO_FOR_A_SEAL`) |
| That holder and any second one | Loses a write, because a restarted holder from another write set may lie too (`INDEPENDENT_HOLDERS`) |
| **Two uninterrupted holders, or two that were in one write set** | No counterexample |

Two images with memory defeat the rule, as case U3 of the fault model. Every other live holder must answer too, and the highest decree counts. A copy that returns with more committed entries stops the partition.

## When

| Option | Verdict |
| --- | --- |
| At once | The fence would stop a write set that is only cut off from the metadata, and every power cut would restore from the archive while the copies boot |
| After `replace_after` | Operators would approve hundreds of reports rather than wait 10 minutes |
| Only on `salvor recover` | The partitions would stay dead without an operator, unlike those of every other proof |
| **A minute after the isolation timeout** | Chosen. The old primary has stopped serving by then, so the partition opens without a further wait |

`meta/markproof` takes the steps of an approval: a survey, a second one with a fence for the partitions that the first has proven, the fence of the survivors, and the seal. The seal is not marked as approved, so a
returning copy discards its uncommitted entries without an alarm, and a retried write is proven absent. Surveys back off to one a minute, since each can read the archive.

## Gain

One run on a busy machine: 20 local nodes in 10 racks, 600 partitions, TLS, an archive in a directory, and 1,000 operations/s. All nodes lost power under load, and four racks returned.

| After their start | Dead partitions | Of those, with an empty range |
| --- | --- | --- |
| 20 and 80 s | 126 | 88 |
| 100 s | 38 | 0 |

No approval was given. Once the other racks had returned, the check of 13,055 acknowledged writes found no loss, and the quarantine was empty.

`RunAbsentWriteSetSchedule` starts its faults when the seals are due. Its first version had faults throughout, and never reached the rule, because each election restarts the wait.

## Not built

- With `recovery: manual`, such a report still takes an approval. So does a partition without any survivor, although it may never have had a write.
- The wait does not continue under a new metadata leader.
- The seal stores no proof for [late marks](remote-marks.md) to refute.
