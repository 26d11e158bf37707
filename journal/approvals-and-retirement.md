# Approvals as recorded deletions, and verified retirement

Two faults of the release, both about what a copy may conclude from silence.

## A former copy was deleted unverified (incident 53)

**Problem.** A replaced copy was deleted once no member had reported a lost block for a lease. Nobody reports a block that
nobody has read, and a heartbeat that carries only some changes counted as "heard without a report".

| Option | Verdict |
| --- | --- |
| Wait for the scrub that follows a recovery | It covers only damage from before a restart, and at 4 MiB/s a node of 3.6 TB needs ten days |
| Quarantine every retired copy | Destroys nothing, but every rebuild and move would leak a copy |
| A new role for the former copy | Every test of `Role != RoleNone` would have to exclude it |
| **`Record.Verification`: the members read their log and tables, and each says so** | Chosen. One more record change for each retirement |

A report is positive, so a lost heartbeat only delays. What makes a report stale, and what answers it:

| Between the verification and the deletion | Answer |
| --- | --- |
| A member switches to another checkpoint | It reports only while every current table is verified, so the last report covers the current state |
| A member restarts, or the write set changes | The record's verification ends, and a new one has a new epoch |
| The leader changes | It counts only a verification that it has requested itself |
| A block is reported lost, or the retired copy is paused or dies | The role is revoked. A copy deletes itself only under a lease, so a grant in its socket does nothing |

Siblings: the members' log sectors (the former copy may have the entry); a dead, decommissioned copy, which was forgotten at
once and could never salvage; and a returning copy, which switched to tables that it had fetched minutes earlier. It now reads
them back first. Shared files of its own checkpoint need no reading: it discards nothing that holds their keys.

## An approved key could return

**Problem.** An approval lived only in a checkpoint, and that checkpoint could have the position of the one before it. Two
copies at one position then disagreed. The copy without the tables refused the whole partition, and after a timeout served the
old values.

| Option | Verdict |
| --- | --- |
| Delete the versions at or below the table's position | Needs a decree in each record. `Through` is no substitute: salvaged files and gaps behind a merge have a later one than their content, so copies would delete different keys |
| Accept an install only with its tables | A copy with every write would need a loss of decrees |
| Log the surviving keys of the range again | Unbounded for a lost index |
| Log the block with the checkpoint that it is deleted from | Built first (9b6c3e7), and it passed the simulation. The promise check then wiped the write set and approved the stale copy: the loss of decrees undid the deletion like any delete, and all 201 keys returned |
| Apply each approval in the record as it is stored | A report may name a stale survivor's block, or one that is repaired a moment later. Good keys would go |
| **The primary has the deletion stored in the record** | Chosen |

After a last repair the primary asks for a deletion: the blocks, their keys and the digest of its checkpoint, which it keeps
unchanged meanwhile. Every role comes with the record, so no copy serves without knowing of it. A copy with that checkpoint
applies it at once, without any table. Any other refuses only the range while it fetches; if nothing can be fetched, the range
becomes a new lost block. Hiding it silently would be simpler, but another copy could later show a newer key of that range again.

**Wrong guess.** The record was ruled out at first, because 65,536 ranges do not fit. They need not: only a copy that has missed a
deletion reads it, and may treat more as lost. Beyond 16 KiB, earlier deletions become one range that covers them.

Approvals of cluster version 1 have no deletion. A pending install still reveals them, but an approved loss of decrees can undo
one, and its diagnosis says so.

**What the biased simulation found** (`sim/lost_blocks.go`), in its first 16,000 schedules:

| Fault | Fix |
| --- | --- |
| The index was lost between an approval and its deletion. The block then had the keys of the whole file, and unreported keys became absent | Only a block with known keys is deleted or becomes a gap |
| Copies find different blocks below a lost page, so followers rejected each checkpoint of a primary that held back. The old approval hid this by ending it | A block within the keys of another of its file is no further loss |

Seed 273438 of a million found one more. A copy that had lost the deleted block counted it as its own damage, stopped holding back,
and quarantined keys that it could have rebuilt. Its diagnosis had also omitted the lost block of the install that it was switching
to. A deleted block no longer counts, and evidence lists such an install's blocks.

With the guard for copies with another checkpoint removed, the first bias missed the returning key in 3,000 schedules: writes replaced
the keys before anyone read them. It now reads every key around an approval, and finds it in one of 4,000.

## The single damage list

Done: the approved half of the list, as `Record.Deletions`. It removed `isBehindApproval`, approvals inside compactions and the exception for approved
blocks in holding back; verification removed `isKnownWhole`.

Holding back, `ChangeWholeCopy`, `preferPrimary`, `lostBlocksUntil`, `damageState` and `unverified` remained. The design to remove them:

1. Table format 2 gives each record its decree. A deletion becomes (range, decree), which every copy can apply, so the
   refusal and the second lost block go, and so does the digest.
2. A replica reports (file, block, range, position), and the leader stores it in the record as *lost*, merging adjacent
   blocks to bound the size. Only a verification or a deletion removes it. That replaces `lostBlocksUntil` and the
   stored `DamagedFiles`.
3. While the list is not empty, or a read-back finds a hole, a copy that switches moves what it displaces to quarantine. It never
   holds back, so `ChangeWholeCopy`, `preferPrimary`, `salvagingPrimary` and the private manifests go.
4. The primary asks quarantines and former copies for a listed range. A copy that proves the position writes a table; the
   primary fetches it and logs an import, which fills only versions at or below that position, and none that a deletion covers.
5. The report then carries the range, so a repair no longer looks up keys through `runWithRepair`.

Table format 2 has the decrees of step 1. [Steps 3 to 5](one-salvage.md) were built in another form, and steps 1 and 2 were not.
