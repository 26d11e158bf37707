package promises

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

var (
	duration        = flag.Duration("duration", 0, "repeat all fault scenarios until this duration has elapsed; 0 skips them")
	seed            = flag.Uint64("seed", 0, "seed of the faults and the load; 0 selects a random seed")
	outputDirectory = flag.String("output-directory",
		filepath.Join(os.TempDir(), "promise-findings"), "receives the evidence of failed scenarios")
	clusterCount   = flag.Int("clusters", 2, "number of scenarios that run at once; each needs about 2 cores")
	testedBinary   = flag.String("binary", "", "absolute path of the salvor binary to check; empty builds this source tree")
	previousBinary = flag.String("previous-binary", "", "absolute path of an earlier salvor binary; empty skips the upgrade scenarios")
)

// smallMemoryTable is the setting that makes flushes frequent.
const smallMemoryTable = "memory_table_size=512KiB"

type scenario struct {
	name         string
	run          func(*cluster)
	receiptsOnly bool
	// replacesCopies shortens the replacement delays, so that copies move during the faults.
	replacesCopies bool
	// partitionCount is 0 for the default.
	partitionCount int
	// isUpgrade creates the cluster with -previous-binary.
	isUpgrade bool
	// keepsLogs prevents every flush, so that the logs hold all writes.
	keepsLogs bool
	// markHolders is the setting mark_holders. Empty selects 0 or the default at random.
	markHolders string
	// upFlags are further flags of "salvor local up".
	upFlags string
	// hasConditions adds conditional writes and expiring keys to the load.
	hasConditions bool
	// isShort selects the scenario for -short.
	isShort bool
}

var scenarios = []scenario{
	{name: "overlapping_crashes", run: runOverlappingCrashes, replacesCopies: true},
	{name: "random_destruction", run: runRandomDestruction, receiptsOnly: true},
	{name: "random_destruction_with_replacement", run: runRandomDestruction, receiptsOnly: true, replacesCopies: true},
	{name: "approved_loss", run: runApprovedLoss, receiptsOnly: true, isShort: true},
	{name: "approval_during_isolation", run: runApprovalDuringIsolation, receiptsOnly: true},
	{name: "lost_blocks", run: runLostBlocks, receiptsOnly: true},
	{name: "metadata_loss", run: runMetadataLoss},
	{name: "destroyed_write_set", run: runDestroyedWriteSet, receiptsOnly: true},
	{name: "power_cut_with_lying_disk", run: runPowerCutWithLyingDisk, isShort: true},
	{name: "bad_sectors", run: runBadSectors},
	{name: "interrupted_recovery", run: runInterruptedRecovery},
	{name: "failed_and_full_disks", run: runFailedAndFullDisks},
	{name: "wipe_and_restore", run: runWipeAndRestore},
	{name: "metadata_faults", run: runMetadataFaults},
	{name: "network_cuts", run: runNetworkCuts, replacesCopies: true, isShort: true},
	{name: "paused_primary", run: runPausedPrimary, replacesCopies: true},
	{name: "full_disks_serve_reads", run: runFullDisksServeReads},
	{name: "metadata_loss_with_gone_node", run: runMetadataLossWithGoneNode, receiptsOnly: true},
	{name: "stale_copy", run: runStaleCopy, isShort: true},
	{name: "false_witnesses", run: runFalseWitnesses},
	{name: "lone_reader", run: runLoneReader},
	{name: "lone_survivor_of_power_cut", run: runLoneSurvivorOfPowerCut, isShort: true, markHolders: "3"},
	{name: "lone_survivor_below_its_mark", run: runLoneSurvivorBelowItsMark, markHolders: "3"},
	{name: "isolation_timeout", run: runIsolationTimeout},
	{name: "unreadable_quarantine", run: runUnreadableQuarantine, receiptsOnly: true},
	{name: "rolling_restart", run: runRollingRestart},
	{name: "paced_decommission", run: runPacedDecommission},
	{name: "mass_recovery", run: runMassRecovery, partitionCount: 1200},
	{name: "overload", run: runOverload},
	{name: "upgrade_after_stop", run: newUpgrade("stop"), isUpgrade: true},
	{name: "upgrade_after_power_cut", run: newUpgrade("power-cut --torn"), isUpgrade: true},
	{name: "upgrade_after_kill", run: newUpgrade("kill"), isUpgrade: true},
	{name: "salvage", run: newSalvage(lostBlockOptions{}), isShort: true},
	{name: "salvage_by_replaced_copy", run: newSalvage(lostBlockOptions{isReplaced: true}), replacesCopies: true},
	{name: "blocks_from_archive", run: runBlocksFromArchive},
	{name: "seal_from_archive", run: runSealFromArchive, receiptsOnly: true},
	{name: "approval_from_archive", run: runApprovalFromArchive, receiptsOnly: true, replacesCopies: true},
	{name: "salvage_from_previous_binary", run: newSalvageDuringUpgrade(false), isUpgrade: true},
	{name: "salvage_after_upgraded_donor", run: newSalvageDuringUpgrade(true), isUpgrade: true},
	{name: "salvage_interrupted", run: runInterruptedSalvage},
	{name: "return_after_pruned_seal", run: runReturnAfterPrunedSeal, receiptsOnly: true},
	{name: "stale_copy_of_lost_block", run: runStaleCopyOfLostBlock, receiptsOnly: true},
	{name: "upgrade_with_lost_block", run: runStaleCopyOfLostBlock, receiptsOnly: true, isUpgrade: true},
	{name: "missed_approval", run: newMissedApproval(lostBlockOptions{}), receiptsOnly: true},
	{name: "missed_approval_with_table", run: newMissedApproval(lostBlockOptions{holdsTable: true}), receiptsOnly: true},
	{name: "missed_approval_of_replaced_copy", run: newReplacedCopyReturn(0, false), receiptsOnly: true, replacesCopies: true},
	{name: "late_return_of_replaced_copy", run: newReplacedCopyReturn(2*lease, false), receiptsOnly: true, replacesCopies: true},
	{name: "late_return_with_full_disk", run: newReplacedCopyReturn(2*lease, true), receiptsOnly: true, replacesCopies: true},
	{name: "missed_approval_with_slow_link", run: runMissedApprovalWithSlowLink, receiptsOnly: true},
	{name: "approval_outlives_its_copies", run: runApprovalOutlivesItsCopies, receiptsOnly: true, isShort: true},
	{name: "former_copy_of_unread_block", run: runFormerCopyOfUnreadBlock, replacesCopies: true, isShort: true},
	{name: "single_node_faults", run: newSingleNodeFaults("kill", "pause", "isolate", "power-cut --torn"), isShort: true},
	{name: "partial_cuts_of_one_node", run: newSingleNodeFaults("isolate --one-way", "isolate --from nodes", "isolate --from metas")},
	{name: "writes_are_logged_once", run: runWritesAreLoggedOnce, receiptsOnly: true, keepsLogs: true, isShort: true},
	{name: "unknown_write_of_isolated_node", run: runUnknownWriteOfIsolatedNode, isShort: true},
	{name: "buffered_write_of_paused_node", run: runBufferedWriteOfPausedNode, isShort: true},
	{name: "refused_transaction", run: runRefusedTransaction},
	{name: "bad_sectors_in_one_folio", run: runBadSectorsInOneFolio},
	{name: "failed_table_syncs", run: runFailedTableSyncs, partitionCount: 1, isShort: true},
	{name: "failed_log_syncs", run: runFailedLogSyncs},
	{name: "cached_bad_sectors", run: runCachedBadSectors, isShort: true},
	{name: "sync_without_space", run: runSyncWithoutSpace},
	{name: "unreadable_tables", run: runUnreadableTables},
	{name: "exhausted_descriptors", run: runExhaustedDescriptors},
	{name: "idle_connections", run: runIdleConnections},
	{name: "random_disk_errors", run: runRandomDiskErrors, replacesCopies: true},
	{name: "files_deleted_while_running", run: runFilesDeletedWhileRunning},
	{name: "identity_mistakes", run: newNodeFileMistakes(selectPath("identity"), deleteFile, truncateFile, restoreOlderFile)},
	{name: "log_mistakes", run: newNodeFileMistakes(selectPath("log"), deleteFile, restoreOlderFile)},
	{name: "segment_mistakes", run: newNodeFileMistakes(selectNewestSegments, deleteFile, truncateFile), isShort: true},
	{name: "table_mistakes", run: newNodeFileMistakes(selectTables, deleteFile, truncateFile)},
	{name: "table_directory_mistakes", run: newNodeFileMistakes(selectPath("tables"), deleteFile, restoreOlderFile)},
	{name: "raft_log_mistakes", run: newMemberFileMistakes("raft/log", deleteFile, truncateFile, restoreOlderFile)},
	{name: "raft_state_mistakes", run: newMemberFileMistakes("raft/state", deleteFile, truncateFile, restoreOlderFile)},
	{name: "unrelated_files", run: runUnrelatedFiles},
	{name: "image_with_memory", run: runImageWithMemory},
	{name: "empty_mount_points", run: runEmptyMountPoints},
	{name: "all_mount_points_empty", run: runAllMountPointsEmpty, isShort: true},
	{name: "cloned_directory", run: runClonedDirectory},
	{name: "reordered_cluster_file", run: runReorderedClusterFile},
	{name: "edited_cluster_file", run: runEditedClusterFile},
	{name: "lease_changes", run: runLeaseChanges},
	{name: "recommission", run: runRecommission},
	{name: "export_of_decommissioned_nodes", run: runExportOfDecommissionedNodes, receiptsOnly: true},
	{name: "rolling_upgrade", run: runRollingUpgrade},
	{name: "rolling_upgrade_from_previous_binary", run: runRollingUpgradeFromPreviousBinary, isUpgrade: true},
	{name: "upgrade_with_faults", run: runUpgradeWithFaults, isUpgrade: true},
	{name: "long_outage_during_merges", run: runLongOutageDuringMerges, upFlags: "--set replace_after=2s", isShort: true, markHolders: "3"},
	{name: "returning_copies_during_merges", run: runReturningCopiesDuringMerges, replacesCopies: true},
	{name: "wiped_backup_during_merges", run: runWipedBackupDuringMerges},
	{name: "power_cuts_during_merges", run: runPowerCutsDuringMerges},
	{name: "full_disks_during_merges", run: runFullDisksDuringMerges, replacesCopies: true},
	{name: "successive_lone_survivors", run: runSuccessiveLoneSurvivors, replacesCopies: true, markHolders: "3"},
	{name: "repeated_power_cuts_of_lone_survivor", run: runRepeatedPowerCutsOfLoneSurvivor, markHolders: "3"},
	{name: "restarts_of_lying_survivor", run: runRestartsOfLyingSurvivor, isShort: true, markHolders: "3"},
	{name: "lying_mark_holder", run: runLyingMarkHolder, markHolders: "3"},
	{name: "wiped_mark_holder", run: newLostMarkHolder(func(c *cluster, node string) { c.runLocal("wipe", node) }), markHolders: "3"},
	{name: "restored_mark_holder", run: newLostMarkHolder((*cluster).restoreImage), markHolders: "3"},
	{name: "former_mark_holders", run: runFormerMarkHolders, markHolders: "3"},
	{name: "disabled_remote_marks", run: runDisabledRemoteMarks, markHolders: "3"},
	{name: "lone_image_with_memory", run: runLoneImageWithMemory, markHolders: "3"},
	{name: "random_power_cuts_with_lying_disk", run: runRandomPowerCutsWithLyingDisk, replacesCopies: true, markHolders: "3"},
	{name: "slow_disk", run: newImpairedNode(newLimitFault("--disk-latency 500ms"))},
	{name: "slow_link", run: newImpairedNode(newLimitFault("--bandwidth 50KB/s"))},
	{name: "repeated_pauses", run: newImpairedNode((*cluster).startPauses)},
	{name: "asymmetric_cuts", run: runAsymmetricCuts},
	{name: "single_node_faults_with_long_lease", run: newSingleNodeFaults("pause", "isolate --from nodes"), upFlags: "--set lease=3s"},
	{name: "faults_near_lease_expiry", run: runFaultsNearLeaseExpiry, isShort: true},
	{name: "unreachable_rebuild_target", run: runUnreachableRebuildTarget, replacesCopies: true},
	{name: "quorum_loss", run: runQuorumLoss, isShort: true},
	{name: "outage_without_quorum", run: runOutageWithoutQuorum},
	{name: "leader_in_minority", run: runLeaderInMinority},
	{name: "hangup_signal", run: runHangupSignal},
	{name: "zone_loss", run: runZoneLoss, upFlags: "--zones 3"},
	{name: "gone_nodes_with_later_history", run: runGoneNodesWithLaterHistory, receiptsOnly: true},
	{name: "second_bootstrap", run: runSecondBootstrap},
	{name: "lost_catalogs", run: runLostCatalogs, markHolders: "3"},
	{name: "contradiction", run: runContradiction, keepsLogs: true, markHolders: "0"},
	{name: "conditions_with_failovers", run: runFailoversWithSlowDisks, hasConditions: true},
	{name: "conditions_with_power_cuts", run: runPowerCutsOfEverything, hasConditions: true},
	{name: "conditions_with_lying_disk", run: runPowerCutWithLyingDisk, hasConditions: true},
	{name: "conditions_near_lease_expiry", run: runFaultsNearLeaseExpiry, hasConditions: true},
	{name: "conditions_without_quorum", run: runQuorumLoss, hasConditions: true},
	{name: "conditions_with_metadata_loss", run: runMetadataLoss, hasConditions: true},
	{name: "conditions_with_lost_blocks", run: withPendingLookups(runLostBlocks), hasConditions: true, receiptsOnly: true},
	{name: "expiry_with_one_wrong_clock", run: runOneWrongClock, hasConditions: true},
	{name: "expiry_after_power_cut", run: runPowerCutWithClocksSetBack, hasConditions: true, isShort: true},
	{name: "expiry_on_lone_readers", run: runLoneReadersWithClocksSetBack, hasConditions: true},
	{name: "expiry_after_metadata_loss", run: runMetadataLossWithClocksSetBack, hasConditions: true},
	{name: "expiry_after_approval", run: runApprovalWithClocksSetBack, hasConditions: true, receiptsOnly: true},
	{name: "expiry_after_restore", run: runRestoreWithClocksSetBack, hasConditions: true},
	{name: "restore_after_crashes", run: withRestore(runOverlappingCrashes), hasConditions: true, replacesCopies: true},
	{name: "restore_after_network_cuts", run: withRestore(runNetworkCuts), hasConditions: true, replacesCopies: true},
	{name: "restore_after_metadata_loss", run: withRestore(runMetadataLoss)},
	{name: "restore_after_destruction", run: withRestore(withPendingLookups(runRandomDestruction)), receiptsOnly: true},
	{name: "restore_after_garbage_collection", run: withRestore(runGarbageCollection)},
	{name: "restore_after_repair", run: withRestore(runRepairOfArchive)},
	{name: "restore_after_store_outages", run: runRestoreAfterStoreOutages, receiptsOnly: true},
	{name: "restore_to_times", run: runRestoreToTimes, receiptsOnly: true},
	{name: "restore_of_abandoned_history", run: withPendingLookups(runAbandonedHistory), receiptsOnly: true},
	{name: "lookup_during_destruction", run: withPendingLookups(runRandomDestruction), hasConditions: true, receiptsOnly: true},
	{name: "lookup_after_metadata_loss", run: runMetadataLossAfterApproval, receiptsOnly: true},
	{name: "replay_from_log", run: withPendingLookups(newReplay(false, func(*cluster, uint64) {})), receiptsOnly: true},
	{name: "replay_after_merges", run: newReplay(false, mergeAndCutPower), receiptsOnly: true},
	{name: "replay_from_tables", run: newReplay(true, mergeAndCutPower), receiptsOnly: true},
	{name: "conditions_with_archive_as_donor", run: withPendingLookups(runApprovalFromArchive), hasConditions: true, receiptsOnly: true,
		replacesCopies: true},
	{name: "restore_at_retention_limit", run: runRestoreAtRetentionLimit, receiptsOnly: true},
	{name: "restore_interrupted_and_repeated", run: runInterruptedAndRepeatedRestore, hasConditions: true},
	{name: "restore_of_abandoned_end", run: runAbandonedHistoryOfLoneReader, receiptsOnly: true},
	{name: "restore_after_upgrade", run: runRestoreAfterUpgrade, isUpgrade: true},
	{name: "damaged_entry", run: withPendingLookups(runDamagedEntry), receiptsOnly: true, keepsLogs: true},
	{name: "deletes_on_full_cluster", run: runDeletesOnFullCluster},
	{name: "slots_follow_failures", run: runSlotsFollowFailures},
	{name: "revocation", run: runRevocation},
}

func TestPromises(t *testing.T) {
	if *duration == 0 {
		t.Skip("the fault scenarios need -duration")
	}
	binary := *testedBinary
	if binary == "" {
		binary = filepath.Join(t.TempDir(), "salvor")
		output, err := exec.Command("go", "build", "-o", binary, "../../cmd/salvor").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	if *seed == 0 {
		*seed = uint64(rand.Uint32())
	}
	t.Logf("-seed %d", *seed)
	deadline := time.Now().Add(*duration)
	var running errgroup.Group
	running.SetLimit(*clusterCount)
	for pass := 0; pass == 0 || time.Now().Before(deadline); pass++ {
		for index, current := range scenarios {
			for modeIndex, mode := range []string{"auto", "manual"} {
				if testing.Short() && !current.isShort {
					continue
				}
				running.Go(func() error {
					t.Run(mode+"/"+current.name, func(t *testing.T) {
						random := rand.New(rand.NewPCG(*seed, uint64(pass<<16|index<<1|modeIndex)))
						runScenario(&cluster{t: t, binary: binary, currentBinary: binary, mode: mode, random: random}, current)
					})
					return nil
				})
			}
		}
	}
	require.NoError(t, running.Wait())
}

func runScenario(c *cluster, current scenario) {
	if current.isUpgrade {
		if c.binary = *previousBinary; c.binary == "" {
			c.t.Skip("the upgrade scenarios need -previous-binary")
		}
	}
	c.directory = filepath.Join(localtest.CreateDirectory(c.t), "cluster")
	c.record = record{Start: time.Now(), PartitionCount: uint64(cmp.Or(current.partitionCount, partitionCount)), UsesCRC32: current.isUpgrade}
	c.keyCount = max(keyCount, 12*current.partitionCount)
	settings := current.upFlags
	if !current.keepsLogs {
		settings += " --set " + smallMemoryTable
	}
	if current.replacesCopies {
		settings += " --set replace_lone_after=500ms --set replace_after=1s"
	}
	c.startCluster(nodeCount, settings)
	c.stopLoad, c.logs = func() {}, map[string][]byte{}
	defer finishScenario(c, current.name)
	if !current.isUpgrade { // The previous binary lacks the setting.
		c.requireExitCode(0, nil, "settings", "set", "mark_holders="+cmp.Or(current.markHolders, c.chooseOne("0", "6")))
	}
	c.requireSuccess("PUT", c.getKeys(), c.nodes...)
	c.stopLoad = c.startLoad(current.receiptsOnly)
	if current.hasConditions {
		c.startConditionLoad(current.receiptsOnly)
		c.startExpiryLoad(current.receiptsOnly)
	}
	c.runLoadFor(1000, 1500)
	current.run(c)
	c.restoreService()
	c.stopLoad()
	c.verifyScan()
	c.lookUpApprovedKeys()
	// Memory and caches must not hide a loss on disk.
	c.runLocal("power-cut --torn all")
	c.restoreService()
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)

// collectLogs requires that no process has crashed, and adds each log to c.logs, with prefix before its name.
func (c *cluster) collectLogs(prefix string) {
	for _, process := range slices.Concat(c.nodes, []string{"m0", "m1", "m2"}) {
		content := []byte(c.readLog(process))
		assert.Empty(c.t, string(crashPattern.Find(content)), "crash of %s%s", prefix, process)
		c.logs[prefix+process+".log"] = content
	}
}

// finishScenario checks the record, also after a failed step, and keeps the evidence of any failure.
func finishScenario(c *cluster, name string) {
	if c.t.Failed() {
		c.runCommand(nil, "partitions")
		c.runCommand(nil, "diagnose")
	}
	c.runCommand(nil, "local", "down")
	c.stopLoad()
	violations := checkRecord(&c.record)
	for _, found := range violations[:min(len(violations), 4)] {
		c.t.Errorf("1 of %d violations: %s: %s", len(violations), found.Kind, found.Evidence)
	}
	counts := map[string]int{
		"approvals": len(c.record.Approvals), "seal_observations": len(c.record.Seals), "logged_writes": len(c.record.LoggedWrites),
		"expiring_keys": len(c.record.ExpiringKeys), "lock_attempts": len(c.record.Locks),
	}
	for _, lookup := range c.record.Lookups {
		counts["lookup_lines"] += len(lookup.Results)
	}
	for _, op := range c.record.getAllOperations() {
		if op.Previous != "" {
			counts["swaps"]++
		}
		if op.Outcome == succeeded {
			counts[op.Command]++
		} else {
			counts[getErrorPrefix(op.Error)]++
		}
	}
	for _, window := range c.record.Windows {
		counts["window_operations"] += len(c.record.getWindowOperations(window))
	}
	c.t.Log("counts:", counts)

	c.collectLogs("")
	if !c.t.Failed() {
		return
	}
	for _, file := range slices.Sorted(maps.Keys(c.logs)) {
		c.t.Logf("%s:\n%s", file, localtest.FormatExcerpt(c.logs[file]))
	}
	c.t.Logf("commands:\n%s", localtest.FormatExcerpt(c.transcript.Bytes()))
	files := c.logs
	files["commands.log"] = c.transcript.Bytes()
	files["record.json"], _ = json.Marshal(c.record) // Record types always encode.
	directory := filepath.Join(*outputDirectory, fmt.Sprint(name, "-", c.mode, "-", c.record.Start.Format("150405")))
	require.NoError(c.t, os.MkdirAll(directory, 0o755))
	for file := range files {
		require.NoError(c.t, os.WriteFile(filepath.Join(directory, file), files[file], 0o644))
	}
	c.t.Log("evidence:", directory)
}
