# Salvaging a lost block from a former copy

**Problem.** Simulation seed 654298 (`simulation.md`) showed a learner that replaced its intact log by a checkpoint with a
lost block. Holding back protected only a copy that could catch up by entries. The realistic case is a write set of two
that loses one disk and one sector, while the third copy is off and misses a compaction: it has every key of the lost
block, in tables that the partition no longer lists.

**Options.**

| Option | Verdict |
| --- | --- |
| Verify an offered table again before its install | Narrows the window by seconds, and does nothing for a copy that is down. Not built; the scrub now reads offered tables |
| Only quarantine the replaced copy | Destroys nothing, but needs an approval for data that is provably there. Kept for copies without proof |
| Run the same flush or merge again on the former copy, and supply the block by digest | Needs the exact inputs, so it works for one generation of tables only, and not after the block has become a gap |
| Put the checkpoint's newer layers on top of the former copy's whole state | Wrong: a merge of the oldest run drops tombstones outside its gaps, so deleted keys would return. It would also ship the whole partition again |
| The primary asks former copies for a key range | A new paged message, and an assembler would have to wait for a primary that does not exist yet |
| **The returning copy fills the lost key range in a private manifest** | Chosen. A replica may hold any valid manifest, and holding back already makes it the primary |

**Proof.** Each file and gap records the position through which it has writes. Every later write is in a newer layer. So a
key that falls through to a lost block has not been written since that position, and any copy of the history that reaches
it has the key's current value. The entry at that position is compared by digest.

Two things break "every later write is in a newer layer". Both were found by reasoning, before any test:

- A merge that meets a lost digest page midway has already dropped tombstones in the gap's range. Such a gap takes the
  position of the merge's newest input.
- An approval deletes a key range without a write. Manifests list the approved blocks that they have applied. Holding back had
  the same flaw, and could make an absent key return.

**Also changed.** A copy that had been replaced was never asked, and a new leader could retire it before it heard of the
lost block. It now follows as a learner while a block is lost. The export of a quarantined checkpoint stopped at its first
lost block.

**What a review found.** A model that had not written the change reproduced five faults with scripted tests
(`salvage_interruption_test.go`):

| Fault | Fix |
| --- | --- |
| Lost blocks were known only in memory. After a restart, a fetched table with a hole looked whole, and replaced the last copy | A run reads each table of an earlier run before it switches to it |
| For the same reason, restarted members let the leader delete a replaced copy | The stored state lists damaged files, and a copy is retired only after each member has been heard without a report |
| A primary held back although its own tables had a further lost block, and no follower accepted its checkpoints | It salvages into the installed manifest, like a backup |
| A copy that returned after an approval was overwritten | It goes to quarantine |
| The export showed a damaged entry as a `set` of an empty value | It shows `damaged` |

The first fix made a damage sweep fail: the sweep cut the power before the switch to its checkpoint was durable, and expected
a loss that the log could now prevent. Its set-up now waits for that sync, and the other case has a test of its own.

A second review, of those fixes, reproduced four more (`salvage_approval_test.go`):

| Fault | Fix |
| --- | --- |
| Manifests only counted their approvals, and an unrelated lost block cancelled a missed one: an absent key returned, or the last copy was overwritten (two tests) | They list the blocks |
| After a restart around an ordinary approval, members had forgotten their lost block and quarantined whole copies | A replica first reads its damaged files again |
| A copy that could read an approved block served it, or flushed it, before it had fetched the install that removes it | It refuses requests and starts no job until then |

The last test first required the key to read as absent meanwhile. That needs the approved range and position in every manifest,
and a second read path; refusing is as safe. A primary's wait is bounded, because the tables may be gone for good, and a key
with its last acknowledged value is better than a partition that never serves. That bound first counted from the start of
the role; the promise check outlasted it with a slow link (`promise-check.md`), and it now counts from when a copy last offered
the tables.

The refusal and the retirement rule have since been replaced (`approvals-and-retirement.md`).

**Wrong guess.** A test expected a compaction to turn a lost block into a gap, and the block came back instead: the primary
still had it in its block cache.

**Limit.** A copy that missed one write of the lost table salvages nothing, although most of its keys are current. After a
full compaction under live writes that is the usual case, so the quarantine export is what remains. Proof for single keys
would need a decree in each record.

Holding back and the private manifests have since been [replaced](one-salvage.md).

**A bad cached page (seed 450499).** A key stayed `DAMAGED` after its approval, and no scrub named a block. The first guess was a lost
root page. In fact the primary's device had the block intact, and its page cache a bad version. Each read declared the block lost, and each
scrub, which reads the device, cleared that. A read that fails its digest now tries the device first.
