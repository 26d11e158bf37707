# Row 1030: a partition on a slow link reopened for as long as its overload lasted

**Found by** examining a test that was [close to an edge](../write-admission.md). It is also why `TestLargeWritesDoNotStarveLaterOnesOnSlowLinks` failed with seed 4.

**Cause.** The earlier guess, marks that queue behind entries, was wrong: without marks the simulation gives the same epochs. A count of the bytes on each link showed two causes.

1. Admission belongs to one ballot of one partition. Each new ballot admitted a whole batch, behind the entries of the last. Its backup seemed stalled, which started the next ballot.
2. A new ballot sent its entries up to three times. The backup's first `Ack` and the answer to each probe asked for a resend of what was still in flight.

**Fix.**

- `admission.LinkLimit` belongs to the node, and counts the bytes for each peer that no echo has confirmed. Once a probe has waited for ten ticks while the peer was heard,
  it admits only what the link has proven to carry in 0.75 s. One small write of an idle partition is exempt, because a busy one starved those. It only refuses writes, so it cannot block replication. A window in the sender was rejected: it must start small, which slows every burst.
- A new backup asks for a resend only if it has refused a `Prepare` of its ballot. The primary ignores the request in a probe's answer if the follower has all that preceded the probe,
  and a repeated one while the link is behind. A wrong guess costs one probe interval.

**Measured.** Acknowledged writes in twelve batches of 64 on links that carry 20, with one backup and a stall of its disk (simulation, seed 0):

| Version | Batches | Epochs |
| --- | --- | --- |
| Before | 4, and then 0 | 16 |
| With the limit | 4, 0, 0, 11, and then 16 to 18 | 3 |

After a handoff, the limit alone left gaps of 24 s or more. The changes to the resends shorten most of them to 8 s.

Three real nodes with links of 300 kB/s were offered 25 values of 16 KiB a second over RESP for 45 s, once each and side by side on a busy machine. Before, 173 were acknowledged, with 18 s
without any. Now 423 were, 7 to 9 a second throughout.

**Tests.** `TestReopeningOnASlowLinkWithABacklog`, `TestNewBallotSendsItsEntriesOnceOverASlowLink`, `TestLostPrepareOnASlowLinkCausesOneResend`, and two of `LinkLimit`.

**Cost.** A limited link gets a probe each tick and after each 32 KiB. Clients with long timeouts are refused and retry, where they used to queue.

**What remains of row 441.** The limit needs a second to see the queue. A burst within that second is admitted whole, and later writes fail until the link has carried it.
With one busy partition and equally slow links, the detector still blames the primary, and the next one admits such a burst again.
