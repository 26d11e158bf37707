# Log witnesses: six for each partition, and a commit awaits all but one

**Status: modelled in `spec/witnesses.pml`, `spec/chain.pml` and `spec/voters.pml`, and not built.** Names in capitals are guards of
[those models](../spec/README.md#guards). A rule without a guard is design that no model checks. Paths are under `internal/`.

**Problem.** A [remote mark](remote-marks.md) follows each member's sync, so a write takes two round trips and two syncs in series, and depends on 14 nodes.
On 40 machines its p50 was 34 ms with marks, 14 without, and 19 in a throwaway trial of log witnesses. Without a metadata quorum one stopped node of 24 stops 105
of 240 partitions (row 7015). A holder must share a write set with its owner, which leaves some copies without a proof (rows 7020 and 7021).

**Choice.** The primary sends each entry to six further nodes together with its backups. They append it to their logs. It commits once every member
and all but one of those have it. One disk may lie and one witness may lag, so **the third-shortest history of any three disks has every committed write.**
That one rule proves a lone survivor, ends a loss range, restores a partition without members, and fences a primary that the leader cannot reach.

## Options

Calculated by a throwaway program for 400 nodes in 40 racks and three zones, from `placement.Place` and [the selection below](#placement), over 200 random halves of the racks. All figures are percent.

| | Serve, of the partitions with a copy, when half of the racks return: mean; worst | Serve when one zone returns | Stall, of the intact partitions, when one rack fails | Exact end of a range, of those without a copy: witnesses kept running; restarted |
| --- | --- | --- | --- | --- |
| No witnesses | 56; 52 | 0 | 0 | 0 |
| Three, all awaited | 95.1; 92.9 | 100 | 7.7 | 89; 52 |
| Four, all awaited | 97.8; 96.5 | 100 | 10.3 | 95; 72 |
| Five, all but one | 92.8; 90.7 | 62 | 0 | 85; 53 |
| **Six, all but one** | **96.2; 94.6** | **100** | **0** | **92; 70** |

- "All" sends fewer bytes (2.5 kB a write with four, against 3.1), but every failed or slow witness stalls writes until it is dropped, and without a quorum for good (`SPARE_STREAM`).
  It remains as the tolerance 0 of clusters that are too small.
- **"All", with a drop that the members store instead of the metadata service,** was my first idea for a design that stalls nothing. It loses a write (`RECORDED_STREAM_DROP`): the survivor's
  lie removes the note of the drop together with the write. No drop without a quorum can be safe, so the tolerance must be fixed in advance.
- Two witnesses in each member's rack would prove every copy whose rack returns. They fail together with the three members, so they give no fence, no exact end and no restore.
- A list in each partition's record would cost 720 changed records for one failed witness. A list for each run of a primary costs about a dozen.

**What is weaker than with marks.** Up to 18 holders can end a range today, and one that kept running suffices; now 8 to 30% of such reports in a mass outage end at the decree limit, until more nodes
return. The alarm and the stop after two lies rest on the committed point, so they miss a lie about only the last round trip, or the last 100 ms of an idle partition. A lie about witness records alone raises no alarm;
an unawaited mark in each batch would cover that, at the price of keeping a second mechanism.
A node's log gets three times the entries.

## Fault model

Among **the write set of a partition and the log witnesses of its ballot, one disk may lie.** A copy of a running node's directory, and an image with memory, count as that lie.
All other faults stay unlimited. Under the earlier model, a lone backup and its witness could both lie, and a write is lost (`ONE_LYING_DISK`). On 400 nodes, four witnesses raise the pairs of disks that must not
both lie from 4,700 to 26,700, and six raise them further. A wrong proof still takes two lying disks for one partition. With tolerance 1 those are the survivor and one witness, while the other answering witness lags.

## Terms and invariants

A **grant** makes one run of a node a log witness of one run of a primary. A run's grants are its **pool**. A **witness stream** is one (grant, partition, ballot).
The **tolerance** T, 0 or 1, is the number of open streams that a commit does not await. The metadata knows pools and no streams: the primary opens those itself.

| | Invariant | Guards |
| --- | --- | --- |
| W1 | An entry commits once every awaited member has it, and at most T open streams have not acknowledged it. Nothing is visible earlier. T is constant within a ballot | `STREAM_WAIT` |
| W2 | A stream is open from before its first message until the primary applies the drop of its grant, or leaves the ballot. Nothing else closes it, not even a copy that moves to its node | `RECORDED_STREAM_DROP` |
| W3 | A stream counts only with a position under the record's ballot and a recorded grant, on a disk of the grant's generation, at or above the committed point of its opening | `STREAM_POSITION`, `STREAM_BALLOT`, `STREAM_GRANT`, `STREAM_GENERATION`, `OPEN_AT_COMMITTED`, `BACKFILL_REACHED` |
| W4 | A position never decreases. A witness may delete a whole stream, but its run then never accepts that stream again | `OVERFLOW_KEEPS_POSITION`, `RELEASE_KEEPS_FENCE`, `RELEASE_REFUSES_OPENING` |
| W5 | A witness has each entry through its position, or else every member has it. So a learner is promoted only once it has every position that was sent without its entry | `VALUE_WITH_POSITION`, `SKIP_PREPARED`, `DISCARD_COMMITTED`, `PROMOTION_AFTER_SKIP` |
| W6 | With an archive, only committed entries are skipped, and only archived ones are discarded, except at the bound | `SKIP_COMMITTED`, `SKIP_AFTER_BACKFILL`, `DISCARD_ARCHIVED`, `BACKFILL` |
| W7 | After a fenced answer, a stream accepts, echoes and discards nothing. Only the granted run accepts anything, so the fence needs no sync | `STREAM_FENCE`, `FENCE_KEEPS_ENTRIES`, `STREAM_RUN` |
| W8 | A seal is stored only while each grant that it counts is recorded. A node applies a pool only together with all earlier records of its partitions | `SEAL_CHECKS_GRANTS`, `RECORD_WITH_GRANTS` |
| W9 | A read without a lease needs the echo of every awaited member, and of all but T open streams | `STREAM_READ_CHECK` |
| W10 | A node counts once in a decision. A witness is no copy, and no second disk for a receipt or a proof of absence | `DISTINCT_DISKS`, `MEMBER_RECEIPT`, `MEMBER_ABSENCE` |

`maybeCommit` already stops under an unconfirmed assignment, so a `meta rebuild` cannot lose a drop on which a commit has relied. A record with `Rebuilt` uses no witnesses.

## Types

All are appended, behind one gate `LogWitnessVersion`. `GrantID` and its allocation stay.

```go
// model
type WitnessGrant struct { Grant GrantID; Member Member; Run RunID }
type WitnessPool struct { Run RunID; Grants []WitnessGrant } // In the order of preference. NodeRecord.WitnessPools has one for each run.
type StreamUpdate struct {
	Partition PartitionID; Ballot Ballot; Tolerance uint8
	CountsFrom Decree   // The committed point at the opening.
	After      Position // The position that precedes the entries.
	IsSkip     bool     // After may be above the receiver's position. An opening is a skip.
	Last       Position // Equal to After without entries.
	Committed, Archived Decree
	Size       uint32   // The bytes of its entries in the batch's payload.
}
type WitnessedBatch struct { Grant GrantID; TailEpoch uint64; Updates []StreamUpdate } // LogHeader.Witnessed. The payload has the entries.
type WitnessEvidence struct {
	Grant GrantID; Partition PartitionID; Ballot Ballot; Tolerance uint8
	IsCounted bool // W3, as far as the witness can tell.
	Position Position; Committed Decree
	Spans []Span   // With a damaged span for each gap, the one before its first entry included.
	Keys  []KnownKey
}

// wire
type WitnessExchange struct { // Replication.Witness
	Grant GrantID; WitnessRun RunID
	Updates []StreamUpdate; Entries []byte
	Checks  []StreamCheck // {Partition, Ballot, Check}. They are not logged.
	Closed  []StreamID    // {Partition, Ballot}
	Acks    []StreamAck   // {Grant, Partition, Ballot, Prepared, Received, Check, Resend, IsFenced}, for the receiver's own streams.
}
type WitnessAssignment struct { Pool *WitnessPool; Count, Tolerance uint8; Held *GrantList } // Assignment.Witnesses. nil is unchanged.
type WitnessReport struct { Suspects []GrantID; UncoveredCount int }                         // Heartbeat.Witnesses
type WitnessSurvey struct { ID uint64; Run RunID; IsFence bool; Items []WitnessSurveyItem }  // {Grant, Partition, Ballot, KeysAfter}
type WitnessSurveyReply struct { ID uint64; Run RunID; Evidence []WitnessEvidence }
```

`Prepare` gets `Archived`, so that a new primary knows where its backfill starts. The seal's command gets `CountedGrants` (W8), and `EntryRequest` gets `Grant`, to address a witness. The setting `log_witnesses`,
0 to 6, bounds the count, and starts at 0 where `mark_holders` was 0.

## The primary

1. **Opening.** It opens the streams when it becomes the primary, also of an idle partition, and whenever fewer than `Count` are open on nodes without a copy. `CountsFrom` is its committed point, and `After` is that position.
   With an archive, `After` is the archived position instead, and the entries since then follow as the **backfill**. Limit that to the last 2 s and 4 MiB, so that an outage of the store delays no write.
2. **Entries** leave with those for the backups, before the primary's own sync. Encode them once. A witness gets one `WitnessExchange` in each iteration, for all partitions.
3. **`Committed` and `Archived`** accompany the next update, or are sent after 100 ms. An update without entries syncs lazily.
4. **A lagging witness** has a window, as a backup has. Beyond it the primary sends no entries, and later a skip to its committed point. It retains nothing for a witness. With an archive, a stream that has not reached `CountsFrom` gets its backfill again instead.
5. **Large values**, above a threshold to be measured (try 4 KiB). Without an archive, the witnesses get a skip once every awaited follower and the primary itself have the entry, which costs it and later entries a second round trip. The primary keeps
   the highest such decree for `isPromotable`. With an archive the value is always sent. Sending it to only three would save bytes, but is not modelled.
6. **A failed or slow witness** is listed in `Suspects`, while commits continue. A spare of the pool restores the proofs at once, even without a quorum. Only the drop restores the tolerance.
7. **`IsFenced`** leaves the stream open. If the grant is still in the pool, it is reported like a fence by a former leader, so that a new ballot follows.
8. **`Closed`** is sent once the node has applied a confirmed record that is open under a later ballot and, with an archive, the cursor has passed the seal.

The barrier in `needsReadBarrier` stays, because a lone verified tail still needs no fenced witness.

## The witness

It needs no record and no assignment before it accepts a stream, but `WitnessRun` must be its run. The first matching row applies.

| An update | Action |
| --- | --- |
| Is of a released grant, or of a ballot that is fenced or deleted | `IsFenced` |
| Has a lower ballot than the stream of that grant and partition | Ignored |
| Has a higher ballot, or there is no stream | A skip replaces the stream. Anything else gets `Resend` |
| `Last` is at or below the position | Only `Committed` and `Archived` rise |
| `After` is at or below the position, or it is a skip | Appended. The position becomes `Last` |
| Otherwise | `Resend` |

- One batch is one log record, whose payload a replay does not decode. `Prepared` is acknowledged after its sync, and a survey is answered after the pending syncs.
- It keeps each stream's last update, and the entries above `Committed`, or above `Archived` with an archive. It need not discard the others before their segment is reclaimed: they can repair a survivor that has lied.
  Reclamation rewrites what it must keep.
- At its **bound**, for all streams together, it discards the oldest committed entries of unfenced streams, and keeps the positions. It never delays an acknowledgement for that. A node witnesses about 13,500 entries
  a second, so 256 MiB last 100 s at 200 bytes each. With a full disk it acknowledges nothing, and is dropped.
- A bad sector in a payload is a gap. After a hole of unknown records, no earlier stream counts: `TailEpoch` works as in `HeldMark`.
- It deletes a stream at `Closed`, and a grant's streams once `Held` omits it. A list does not release a grant that is newer than itself. Until its run ends, the witness remembers the released grants, and the
  ballot of each deleted stream of the others, as a fence (W4). That needs no sync, and its answer to such an update is `IsFenced`.
- It serves `EntryRequest` from a stream. The assembler verifies the digests up to the seal, as for any donor.

## The metadata

- A run gets its pool when it registers. A grant is to a registered run, and its ID is never used again.
- The leader drops a grant only on a heartbeat of its owner that follows the failure, as `Tracker.HandleReport` does. So a power cut leaves the pools of the dead primaries whole.
- Pools are retained like `MarkedRuns`: the four newest of a node, and those that a record needs. A record needs the pool of its last primary until it opens again, so a seal must keep that (node, run).
- To move a witness, add the new grant, and drop the old one once `UncoveredCount`, the partitions with too few counting streams, is 0. A drain does that before its node stops.
- Test W8 for an old primary that the record no longer lists: `takeChanged` must deliver that record no later than the pool.

### Placement

The **pool** has `Count` + 6 nodes, or all others. Choose greedily, by: the zone with the fewest grants of the pool, the rack with the fewest, a rack other than the owner's, a node that shares no partition with the owner, the lowest load among the first `Count` grants of all pools.

For each **partition**, the primary takes `Count` of them: never a node with a copy, and never a second in one rack unless that rack has a member. Among the rest it takes the zone with the fewest streams, and then the pool's order.
In a large cluster that is the first six for all partitions, and the spares carry no traffic. The function is pure, so the leader can call it for `waiting_for` and the power-on plan.

| Cluster | Count | T | Calculated share that serves when half of the racks return |
| --- | --- | --- | --- |
| Three zones of three nodes or more | 6 | 1 | 96.2% with 40 racks, 99.6% with 10, 100% with 6. One zone alone: 100% |
| Three zones, one of which has two nodes | 3 | 0 | One zone alone: 100% on six nodes, and 0 with T = 1 |
| No zones, over 10 racks | 6 | 1 | 96.2% with 40 |
| 7 to 10 racks | 5 | 1 | 97.0% with 10, 98.4% with 8 |
| Up to 6 racks | 4 | 1 | 96.2% with 6 (placed in zones), 98.6% with 4 |
| Six nodes; five | 3; 2 | 1 | 100% with a rack each |
| Four nodes | 1 | 0 | 100% |
| Three nodes | 0 | | Writes pay nothing |

A cluster in which every node trusts fsync needs none, unless it has an archive. A restore without members needs T + 2 witnesses, and so six nodes or more. After the loss of one zone, each other zone still has its two (row 7021).

## The decision

The **counted disks** are the one member that is a witness today, if there is one, and the fenced streams that count (W3) on other nodes. **Required** is the (T + 2)-th shortest of their histories, with T from the answers.
Any subset of the answers is valid evidence, and a further answer never raises the required position.

| Rule, after `two_witnesses` | Evidence | Recovery point |
| --- | --- | --- |
| `log_witnesses` | One member and at least T + 1 streams | The longest history that can be read, which must reach the required position (`ENOUGH_DISKS`, `THIRD_SHORTEST`, `REACH_POSITION`) |
| `log_witnesses_alone` | No member, and at least T + 2 streams (`WITNESS_FOR_MEMBER`) | The same, read without a gap from the archive or a former copy (`GAPLESS_CHAIN`) |

- `findBound` returns `bound{rule, required, longest}`, and the rest of `Decide` applies unchanged, the floor included. A stream's `Committed` raises the floor.
- A stream becomes a `Survivor` with a zero `Checkpoint` and without `Witness`, so that `findReadableHistory` never starts from it. `HasHistory` must be false for it. Streams that do not count donate too: those of
  earlier pools of the copies' nodes, clipped by the seals (`CHAIN_CLIP`), and one on the survivor's node.
- The leader asks the pool only if at most one member answers and none has run without interruption. For a lone restarted member with a verified tail, it waits for live witnesses as it does for holders today, and prefers `log_witnesses`.
- `log_witnesses_alone` keeps the procedure of `marked_decree`: the delay, a survey before the fence, the answer of every live witness, no known lost block, and no seal in manual mode.
- **The fence.** With T + 2 counted disks, the old primary commits nothing and confirms no read, even if one of them is a copy. The successor waits only for the lease (`STREAM_LEASE_WAIT`), so the pings and their 5 s go.
  With fewer, `UnfencedPrimary` waits for the isolation timeout as today (`UNFENCED_WAIT`).
- **A loss report** ends at the required position. With fewer disks, T + 1 witnesses that never stopped end it at the highest position of all answers (`RUNNING_STREAMS`, `RUNNING_STREAM_COUNT`). As today, that assumes no image with
  memory, and so needs an approval even for an empty range. Otherwise the decree limit stands. The keys are those of the witnesses' entries. The source is `log_witness`.
- **The alarm** names a member whose log ends below the `Committed` of a stream or of another member. A higher position proves nothing, since the entry may have been in flight (`ALARM_BY_COMMIT`). The liar stays a
  counted disk. After any seal from restarted nodes, the leader surveys the pool without a fence, and each witness that returns later. A `Committed` above the seal is a contradiction, and stops the partition.
  `DiskProof` keeps the pool for that.

Row 7020 needs no rule of its own: on its five nodes, the honest member and the two nodes without a copy are a proof.

## The upgrade

No running process ever stops marking. A grant belongs to one run, and a node gets the new program only with a new run.

1. The new program sends `MarkReport.IsEnabled = false`, as a node with `--trust-fsync` does. So no leader gives it holders or makes it one. The grants that its former run held are dropped by record, as after any restart.
2. A new leader adds no holder. It still drops the failed holders of old runs, on their heartbeats only. The grants of a run that is down stay, so an upgrade with half of the racks down keeps their proofs.
3. The new program still replays and keeps stored marks, answers `Queries` and `MarkSurvey`, and registers `LastRunEnd`. The rules `remote_mark` and `marked_decree`, and late marks, apply to old runs as before.
4. Before `upgrade finalize` nothing of this design is sent or stored, so a rollback works. New runs have no lone proof meanwhile, and `status` says so.
5. After it the leader grants the pools, and primaries open their streams within their present ballots, which W3 permits.

## The simulation's oracle

It uses the simulated disks and the messages, and never `Decide`.

| When | Check |
| --- | --- |
| Each commit | Of the recorded grants to which the primary has sent this ballot's opening, at most T have not synced the entry (W1, W2) |
| Each seal and approval | The existing checks of lost, void and stale. The counted grants are recorded (W8) |
| Each approval (`hasProof`) | It was needless if an intact member and T + 1 counting streams had answered without damage or a lie. With an archive, also if T + 2 had, and no bound was reached |
| Each alarm and stop | That disk has really lost a synced entry |
| No quorum, and T witnesses of a partition stopped | Its writes succeed, up to the decree limit |
| Coverage | Each [goal](../spec/README.md#goals) of the models occurs |

A schedule in which two disks of one partition's members and witnesses lie is now outside the model. Keep those schedules, with the checks that hold outside it. Each guard gets an incident and a mutation row.

## Work packages

The types above land first. The packages then share no file. Until all four are on main, the leader grants no pool.

| Package | Changes | Deletes |
| --- | --- | --- |
| 1. Primary | New `node/witness/{sender,selection}.go`. In `node/replica`: `maybeCommit`, `isPromotable`, `sendPrepares`, `PublishCommitted` and `reads.go`, through a component that owns the streams. `node/outbox`, `node/heartbeat.go` | `node/marks/{sender,sent_content,pings,sync_waits,unreached}.go`, the sending half of `node/mark_host.go`, `commit.Barrier` with the stage "released", `HasLostHolders` |
| 2. Witness | New `node/witness/store.go`. `node/{log,replay,donations,dump}.go`, the choice of donors in an assembly, `docs/design/formats` | `HoldMark` and `EchoPing`. The rest of `node/marks/{store,held_content}.go` stays, to read |
| 3. Pools and upgrade | New `meta/witnesspools`, `meta/state/witness_pools.go`. `meta/state/needed_runs.go`, `meta/{assignment,registration,maintenance,status,reconstruction}`, the setting and conditions, `test/upgrade` | `meta/markholders/{choice,selection}.go` and the additions in its tracker, `placement.countKnownRacks` |
| 4. Decision and oracle | `meta/recovery/{decide,survivor,loss,disk_proof}.go`, `meta/planner/{1_fence,2_decide,3_seal*,4_assemble,5_open_leases}.go`, `meta/{diagnosis,markproof,report}`, `api/diagnosis.go`, `operator/triage`, `testing/sim/{proof_oracle,monitor,checker,mark_faults}.go` | `getWitnessServiceEnd`, `FindMarkFenceTime`, `spec/pings.pml` |

The incidents and mutation rows of marks move to witnesses with the package that owns their rule. Those that read stored marks start from a directory of e2314da2, and `spec/marks.pml` and `spec/bound.pml` stay for as long as they do.

## Service without a quorum

**Log witnesses alone cannot replace the isolation timeout.** They fence an extended service and end its range exactly, if three disks answer (`FENCED_EXTENSION`). After a power cut from which half of the racks return,
30% of the partitions without a copy have fewer. Their approvals would wait for the cap, with an hour's range (`EXTENDED_WAIT`, `EXTENDED_RANGE`), although no extension ever began. So voters decide whether a run is extended, and witnesses only tighten the result.

1. The metadata names N voters across the racks, and an **extension epoch**, which each renewal carries. A run without renewals asks them for an **allowance** of decrees above its limits, and names its last epoch.
2. A voter that has stored no later epoch syncs the allowance for that run, and votes (`ALLOWANCE_SYNC`, `VOTER_FENCE`). It should vote only while it gets no renewals itself, which safety does not need.
3. With V votes the run serves for one isolation timeout from the request's send time, at most until the cap, and uses the allowance (`VOTE_SEND_TIME`, `EXTENSION_CAP`).
4. Where the leader now waits for an isolation timeout, it raises the epoch. Each voter syncs that, and answers with its allowances (`DURABLE_VOTER_FENCE`, `VOTER_GENERATION`). It needs N - V + 1 answers, and one more for each disk that may lie (`VOTER_MARGIN`).
   With N = 32 and V = 24, 12 answers tolerate three.
5. If no answer has an allowance for the run, it was never extended, and the wait and the range are today's. Otherwise the leader waits one isolation timeout from its last answer, and adds the highest allowance (`WAIT_AFTER_VOTE`, `HIGHEST_ALLOWANCE`).
   With too few answers it waits for the cap.

A lapse need not be final. That extensions end when nine of 32 racks fail matters little: no member or witness can be dropped without a quorum, so only about 17% of the partitions could then commit anyway (three members, and five of six
witnesses, each up with 23/32). Not modelled: when the allowance of an earlier outage ends, changes of the voters, a halted service, a `meta rebuild`, and clock drift.

## Counterexamples

Each is that of a removed guard. S is the survivor, A, B and C are witnesses, and e is an entry. These are new since the earlier state search, which had no reads, learners, approvals or archive:

| Guard | Execution |
| --- | --- |
| `STREAM_READ_CHECK` | S is a copy, or no member answers, so the old write set has no fenced member. Its primary confirms a read with its backups after the successor has opened |
| `PROMOTION_AFTER_SKIP` | Both members have a large e, and A gets its position. A learner that has only the committed entries is promoted, and survives alone. Nobody can supply e |
| `DISTINCT_DISKS` | A runs on S's node. One copy of that directory gives two of the three answers, so only one witness is fenced |
| `OPEN_AT_COMMITTED`, `BACKFILL_REACHED` | e commits while A lags. C opens below e and counts at once, so two witnesses lack e, and one lie hides it |
| `SEAL_CHECKS_GRANTS`, `RECORD_WITH_GRANTS` | A and B are fenced. A is dropped, the original primary learns that before the seal, and commits with B as the one that lags |
| `RELEASE_KEEPS_FENCE` | A's grant is dropped after the seal, and A deletes the stream with its fence. The original primary opens it again, and commits e |
| `RELEASE_REFUSES_OPENING` | A deletes a stream that has e, and then gets a duplicate of its opening. It counts without e, beside one that lagged and one that lies |
| `STREAM_RUN` | A answers and restarts without its fence. It accepts e, which commits beyond the seal |
| `STREAM_GENERATION` | A is restored from an earlier run, which is no lie, and B lags or lies |
| `RUNNING_STREAMS`, `RUNNING_STREAM_COUNT` | The range ends at the position of a witness that lags, or of that and a restarted one that lies |
| `BACKFILL` | A failover seals an e that only members have. The new streams open after it, so the chain has a gap that no witness of either ballot can fill |
| `SKIP_COMMITTED` | A has the position of an uncommitted e that only the members have, and they are destroyed |
| `SKIP_AFTER_BACKFILL` | A replacement skips an e of its backfill, so it counts without e, beside one that lagged and one that lies |
| `CHAIN_CLIP` | A witness of the earlier ballot fills a gap with an abandoned entry of the same decree. The digests would refuse it only after the seal |
| `OVERFLOW_KEEPS_POSITION` | At its bound a witness reports a lower position, and the report ends before e |

These repeat its findings:

| Guard | Execution |
| --- | --- |
| `DISCARD_COMMITTED`, `FENCE_KEEPS_ENTRIES`, `VALUE_WITH_POSITION`, `SKIP_PREPARED` | A has the position of an e that S has not received, and nobody has e. The evidence equals that of a lie by S, so an approval is needed |
| `REACH_POSITION` | S has lost a committed e that A has discarded or skipped, and S's log is sealed |
| `STREAM_POSITION`, `STREAM_BALLOT`, `STREAM_GRANT` | e commits before A's stream opens. A's missing or old position then confirms a log that lacks e |
| `ENOUGH_DISKS`, `THIRD_SHORTEST`, `WITNESS_FOR_MEMBER` | One disk lies and A lags, so two histories lack e |
| `STREAM_FENCE` | S is a copy. A and B accept e after their answers |
| `MEMBER_RECEIPT`, `MEMBER_ABSENCE` | A lone reader gives an outcome, a `meta rebuild` loses its unconfirmed seal, and other disks decide differently |

## The models

No search of the full design found a violation. Every guard has a counterexample, and every goal is reached. [The bounds](../spec/README.md#bounds) have three or four witnesses, and up to three writes; the argument for six is the counting above.

| Searches, all exhaustive | States | CPU time on a busy 32-core machine |
| --- | --- | --- |
| 20 small bounds, 52 removed guards and 19 goals, in `go test ./spec` | Up to 1.5 million | 2 minutes with the compilations |
| 10 large bounds, with `-large` | 3.6 to 29.3 million, and 128 million in all | 7 minutes |

- `witnesses.pml` has one ballot, since each starts with all members at the seal. What an earlier one leaves is a stale position. It has neither the floor nor verified tails, which only add evidence.
- All answers, the lie and the decision are one step, because a fenced node equals one that gets no further message. The seal is a later step. The liar reports any earlier position and stays unfenced, which covers lost writes, copies and images with memory.
- A wiped witness has no position. A hole in a log is treated like a restored disk. Bad sectors are not modelled: they only remove entries, which a seal checks for.
- `chain.pml` checks every set of answers and every lie in every state. A gap or an abandoned entry stands for a digest that does not match. The archive is a committed prefix that loses nothing.
- `voters.pml` has one run. `witnesses.pml` takes from it only that an extension ends, and is bounded.

My first draft of W4 said that deleting a stream is always safe, since it then does not count. The two guards of releases are the counterexamples.
My first model kept the fences of a decision that proved nothing, and tried again. Two writes then exceeded 5.5 million states; without those attempts, which equal slow nodes, they take 343,000.
Two checks were at first vacuous, which their rows showed. With three witnesses and T = 1 every donor also counts, so `CHAIN_CLIP` passed. And `EXACT_RANGE` was unreachable in a bound without discards, where witnesses always restore everything.
