# Only the last release runs beside this program

**Problem.** The program ran at cluster versions 3, 4 and 5, so 55 gates selected between a feature and its absence. Each redesign would have had to keep both paths.

**Choice.** The lowest version is 5. The first leader migrates any earlier metadata with one entry, while all processes are stopped. For version 3 or earlier, that entry
starts the first service epoch and stores the first roster, as `upgrade finalize` did. Commit 05a1431c removes 441 lines of the product and 254 of tests, net.

| Gates that stay | What they decide |
| --- | --- |
| `MarkEvidenceVersion`, `DeletionQueryVersion`, `HeldApprovalVersion` | The state that an earlier Raft entry produces when it is replayed |
| `LineageVersion` | Whether the migration starts the first epoch |
| `ArchiveBacklogVersion` | Whether a node's log has records about unarchived entries |
| `KeyHashVersion` | What the name of an archive's descriptor implies |

## Two refusals of the finalization had no place in a migration

A migration cannot refuse, since the stored data must open.

- **Too few running nodes to confirm the first roster.** The entry is now applied unconfirmed, like any entry after a power cut, and the nodes hold it once they return
  (`TestMigrationStoresTheFirstRosterBeforeItsHoldersRun`).
- **A partition that has not recovered since a rebuild of version 3.** Its record migrates as it is. The golden directory `56ceeca/unfinished_rebuild` has that state. I expected it to
  recover by itself, as it does under 56ceeca. It needs an approval, and e2314da2 gives the same report with the same token.

## Histories without a lineage

About ten incidents fork, restore or lose the metadata around the first epoch. Deleting them with version 3 would have left the code that reads such disks to the golden directories alone,
which have no forks. So the lowest version is a field of `leadership.Member`, which only the simulation lowers. Those incidents now end that period by the real migration. The nodes
use their current formats meanwhile, so the simulation no longer covers the node files of version 3.

## What the removal showed

- The fixtures of `network/resp` and `operator/replay` had transactions off by default, so their tests examined version 4. Three RESP tests expected replies that no current cluster gives.
- A gate was also false before a bootstrap, because the default definition had the lowest version. The trusted time relied on that, and now asks `HasSupportedDefinition`.
- Rows 2406 and 6404 needed an earlier program or version in a running cluster, and are gone.

**Not removed.** The commit barrier of `meta/consensus` still covers the entries before the first roster.

**Seven mutants survived the removal.** Their guards have a second defence from version 4 or 5 on, so only the variants at older versions had killed them. The guards still matter for migrated records, or where the
second defence is silent. Their tests now remove that defence from the messages.
