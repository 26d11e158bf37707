package upgrade

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"
)

const (
	keyPrefix = "parcel"
	keyCount  = 1600
	// A key with inFlightPrefix is written during a power cut. It is expected only if its write was acknowledged.
	inFlightPrefix = "in-flight"
)

// goldenDirectory is one state in which the released binary can leave a cluster.
type goldenDirectory struct {
	name string
	// flags go to "local up". generate receives the cluster with keyCount keys in its logs, and may end its processes.
	flags    string
	generate func(*generator)
	// Each pattern of requiredFiles matches a file of the result.
	requiredFiles []string
	// isLocalCluster keeps the files of "salvor local", which then starts the copy.
	isLocalCluster bool
	// hasSlotHash selects the default key hash of cluster version 5. getPartition then does not apply.
	hasSlotHash bool
	// finishRecovery, unless it is nil, has the steps of an operator that the released binary did not need.
	finishRecovery func(*cluster)
}

func (g goldenDirectory) getArchivePath(commit string) string {
	return filepath.Join("testdata", commit, g.name+archiveSuffix)
}

const (
	tableFiles        = "n*/data/tables/*.table"
	partialTableFiles = "n*/data/tables/*.partial"
	sideFiles         = "n*/data/log/*.side"
	quarantineFiles   = "n*/data/quarantine/p*"
	snapshotFiles     = "m*/data/raft/snapshot"
)

var goldenDirectories = []goldenDirectory{
	{name: "stopped", flags: "--nodes 5", generate: generateStopped, requiredFiles: []string{tableFiles}},
	{name: "local_cluster", flags: "--nodes 3 --meta 1", generate: generateTables, isLocalCluster: true},
	{name: "power_cut", flags: "--nodes 4", generate: generatePowerCut, requiredFiles: []string{tableFiles, partialTableFiles}},
	{
		name: "snapshot_and_side_files", flags: "--nodes 3 --set log_size=1MiB",
		generate: generateSnapshotAndSideFiles, requiredFiles: []string{snapshotFiles, sideFiles},
	},
	{name: "lost_blocks", flags: "--nodes 3", generate: generateLostBlocks},
	{name: "missed_block_approval", flags: "--nodes 3", generate: generateMissedBlockApproval},
	{name: "pending_salvage", flags: "--nodes 3", generate: generatePendingSalvage},
	{name: "approved_loss", flags: "--nodes 3", generate: generateApprovedLoss, requiredFiles: []string{quarantineFiles}},
	{name: "pending_loss", flags: "--nodes 3", generate: generatePendingLoss},
}

// listGoldenDirectories returns the states in which commit can leave a cluster.
func listGoldenDirectories(commit string) []goldenDirectory {
	switch commit {
	case firstRelease, secondRelease:
		return goldenDirectories
	case thirdRelease:
		return append(slices.Clip(goldenDirectories), archivedDirectory, unfinishedRebuildDirectory)
	case fourthRelease:
		return slices.Concat(goldenDirectories, []goldenDirectory{archivedDirectory}, version4Directories)
	default:
		return append(listGoldenDirectories(fourthRelease), collectionsDirectory)
	}
}

// generateTables leaves two tables in each partition, and entries that no table holds.
func generateTables(g *generator) {
	g.requireSuccess(nil, "checkpoint")
	g.changeKeys(9, "second")
	g.requireSuccess(nil, "checkpoint")
	g.changeKeys(13, "third")
	g.recordOutputs()
}

// generateStopped adds a failover, a second generation, a decommissioned node and settings of the rebuild.
func generateStopped(g *generator) {
	g.endNodes("kill", "n0")
	g.changeKeys(17, "without n0")
	g.requireSuccess(nil, "local wipe n0")
	g.requireSuccess(nil, "local start n0")
	g.waitForHealthyCount(partitionCount)
	g.requireSuccess(nil, "decommission n4")
	g.waitForHealthyCount(partitionCount)
	g.requireSuccess(nil, "rebuild set --deadline 42m")
	generateTables(g)
	g.Outputs["status"] = map[string]any{
		"rebuild": map[string]any{"deadline_seconds": 42 * 60},
		"nodes": []any{
			map[string]any{"name": "n0", "rack": "r0", "generation": 2},
			map[string]any{"name": "n4", "rack": "r1", "decommissioned": true},
		},
	}
}

// generatePowerCut cuts the power of everything during writes and a checkpoint.
func generatePowerCut(g *generator) {
	generateTables(g)
	// A table does not compress this value, because its blocks are compressed one by one. The archive does.
	largeValue := fmt.Sprint(generateValues("large", 200, 1, ""))
	g.writeKeys(generateValues("large", 400, 1, "").replaceAll(largeValue).selectPartition(0))
	g.requireSuccess(nil, "local limit --disk-latency 20ms --bandwidth 1MB/s nodes")
	client := g.openClient()
	defer client.Close()
	var writers sync.WaitGroup
	var mutex sync.Mutex
	for writer := range 6 {
		writers.Go(func() {
			for index := 0; ; index++ {
				key := fmt.Sprint(inFlightPrefix, ":", writer, ":", index)
				if client.Set(g.t.Context(), key, "acknowledged", 0).Err() != nil {
					return
				}
				mutex.Lock()
				g.Replies[key] = "acknowledged"
				mutex.Unlock()
			}
		})
	}
	checkpoint := g.newCommand("checkpoint")
	require.NoError(g.t, checkpoint.Start())
	// The node with the partial table is killed first, so all of its unsynced writes survive, as they may in a power cut.
	var paths []string
	g.waitUntil("both backups fetch the large table", func() string {
		paths = g.findFiles("n*/data/tables/0-*.partial")
		return describeUnless(len(paths) == 2, paths)
	})
	node, _, _ := strings.Cut(strings.TrimPrefix(paths[0], g.directory+"/"), "/")
	others := slices.DeleteFunc(g.listProcesses(), func(name string) bool { return name == node })
	g.requireSuccess(nil, "local pause all")
	g.requireSuccess(nil, "local kill %s", node)
	g.requireSuccess(nil, "local power-cut --torn %s", strings.Join(others, " "))
	writers.Wait()
	_ = checkpoint.Process.Kill() // It may have exited already.
	_ = checkpoint.Wait()
}

// generateSnapshotAndSideFiles fills the members' logs until they are compacted, and the nodes' logs until they are reclaimed.
func generateSnapshotAndSideFiles(g *generator) {
	const commandsPerSnapshot = 4096
	generateTables(g)
	for index := range commandsPerSnapshot {
		g.requireSuccess(nil, "rebuild set --deadline %ds", 3600+index)
	}
	for _, member := range []string{"m0", "m1", "m2"} {
		g.waitForFile(member+"/data/raft/snapshot", func() {})
	}
	g.endNodes("kill", "n1") // The members' logs continue after the snapshot.
	g.changeKeys(19, "after the snapshot")
	g.requireSuccess(nil, "local start n1")
	g.waitForHealthyCount(partitionCount)
	g.waitForFile(sideFiles, func() { g.writeKeys(replies{"padding": strings.Repeat("padding ", 10_000)}) })
	g.recordOutputs()
}

// damageBlock zeroes a sector of the second block of the partition's largest table, on each of nodes.
func (g *generator) damageBlock(partition int, nodes ...string) {
	for _, node := range nodes {
		var largest []byte
		var largestPath string
		for _, path := range g.findFiles(fmt.Sprint(node, "/data/tables/", partition, "-*.table")) {
			content, err := os.ReadFile(path)
			require.NoError(g.t, err)
			if len(content) > len(largest) {
				largest, largestPath = content, path
			}
		}
		clear(largest[4096 : 4096+512])
		require.NoError(g.t, os.WriteFile(largestPath, largest, 0o600))
	}
}

// loseBlock damages a block on nodes, which are all the live ones, and returns the keys that then answer DAMAGED.
func (g *generator) loseBlock(partition int, nodes ...string) (damaged replies) {
	g.endNodes("stop", nodes...)
	g.damageBlock(partition, nodes...)
	g.requireSuccess(nil, "local start %s", strings.Join(nodes, " "))
	keys := g.Replies.selectPartition(partition)
	g.waitUntil("each key has its value or answers DAMAGED", func() string {
		actual := g.readKeys(keys)
		damaged = actual.filter(func(_, reply string) bool { return reply == damagedReply })
		others := actual.filter(func(key, reply string) bool { return reply != damagedReply && reply != keys[key] })
		return describeUnless(len(others) == 0, others)
	})
	require.NotEmpty(g.t, damaged)
	require.Less(g.t, len(damaged), len(keys))
	return damaged
}

// approveBlock approves the loss of the block of the keys in damaged.
func (g *generator) approveBlock(partition int, damaged replies) {
	g.approveLoss(partition)
	maps.Copy(g.Replies, damaged.replaceAll(absentReply))
	g.requireReplies(g.Replies)
}

// generateLostBlocks leaves an approved block in partition 0, and an unapproved one in partitions 1 and 2. Partition 1
// has since merged its tables, so its loss is a marker in a new table.
func generateLostBlocks(g *generator) {
	generateTables(g)
	nodes := []string{"n0", "n1", "n2"}
	g.approveBlock(0, g.loseBlock(0, nodes...))
	maps.Copy(g.Replies, g.loseBlock(1, nodes...))
	for round := range 4 {
		g.writeKeys(generateValues("merged", keyCount, 1, fmt.Sprint(round)).selectPartition(1))
		g.requireSuccess(nil, "checkpoint")
	}
	maps.Copy(g.Replies, g.loseBlock(2, nodes...))
	g.RepliesAfterApproval = g.Replies.filter(func(_, reply string) bool { return reply == damagedReply }).replaceAll(absentReply)
	g.recordOutputs()
	g.recordLossReport(1, "last_decree_source")
	g.recordLossReport(2, "last_decree_source", "key_ranges")
}

// generateMissedBlockApproval leaves n2 with an intact copy of a block that was approved while it was down.
func generateMissedBlockApproval(g *generator) {
	generateTables(g)
	g.requireSuccess(nil, "checkpoint")
	g.endNodes("stop", "n2")
	g.approveBlock(0, g.loseBlock(0, "n0", "n1"))
	g.recordOutputs()
}

// generatePendingSalvage leaves a table's block lost on n0 and n1, and its keys in the log of n2, which lacks the table.
func generatePendingSalvage(g *generator) {
	g.endNodes("stop", "n2")
	g.waitForSuccess("checkpoint")
	g.loseBlock(0, "n0", "n1")
	g.waitUntil("the loss report waits for n2", func() string {
		diagnosed := g.getPartitions("diagnose --partition 0")
		return describeUnless(len(diagnosed) == 1 && slices.Contains(diagnosed[0].WaitingFor, "n2"), diagnosed)
	})
	g.recordOutputs()
}

var unfinishedRebuildDirectory = goldenDirectory{
	name: "unfinished_rebuild", flags: "--nodes 3", generate: generateUnfinishedRebuild,
	// From cluster version 4 on, the return of the copies is no proof.
	finishRecovery: func(c *cluster) {
		c.waitForSuccess("recommission n2")
		c.approveEveryPartition()
	},
}

// generateUnfinishedRebuild rebuilds the metadata of cluster version 3 without n2, whose copy each partition then awaits.
func generateUnfinishedRebuild(g *generator) {
	generateTables(g)
	g.requireSuccess(nil, "local down")
	g.requireSuccess(nil, "local wipe m0 m1 m2")
	g.requireSuccess(nil, "local start m0 m1 m2 n0 n1")
	g.waitForSuccess("meta rebuild --gone n2")
	g.requireReplies(g.Replies.replaceAll(unavailableReply))
	clear(g.Outputs) // The rebuild has lost the histories.
}

// createStaleCopy leaves only n0 up, after n1 and n2 have acknowledged lostValues without it. g.Replies omits them.
func (g *generator) createStaleCopy() (lostValues replies) {
	generateTables(g)
	g.endNodes("stop", "n0")
	lostValues = generateValues(keyPrefix, keyCount, 40, "lost")
	g.cluster.writeKeys(lostValues)
	g.endNodes("power-cut --torn", "n1", "n2")
	return lostValues
}

// generateApprovedLoss approves a loss in every partition. n1 has returned and has its quarantine; n2 has yet to.
func generateApprovedLoss(g *generator) {
	lostValues := g.createStaleCopy()
	g.requireSuccess(nil, "local start n0")
	for partition := range partitionCount {
		g.approveLoss(partition)
	}
	g.requireSuccess(nil, "local start n1")
	g.changeKeys(23, "after the approval")
	listExportedWrites := func(node string) (writes []any) {
		for key, value := range lostValues {
			writes = append(writes, map[string]any{"node": node, "key": key, "value": value, "operation": "set"})
		}
		return writes
	}
	g.requireOutputs(map[string]any{"quarantine export": map[string]any{"writes": listExportedWrites("n1")}})
	g.recordOutputs()
	export := g.Outputs["quarantine export"].(map[string]any)
	export["writes"] = slices.Concat(export["writes"].([]any), listExportedWrites("n2"))
}

// generatePendingLoss leaves every partition dead: its last write set is wiped, and n0 has a stale copy.
func generatePendingLoss(g *generator) {
	g.createStaleCopy()
	g.requireSuccess(nil, "local wipe n1 n2")
	g.requireSuccess(nil, "local start nodes")
	g.RepliesAfterApproval, g.Replies, g.DeadCount = g.Replies, g.Replies.replaceAll(unavailableReply), partitionCount
	g.requireReplies(g.Replies)
	g.waitUntil("every report keeps the copy of n0", func() string {
		_, output := g.runCommand(nil, "diagnose")
		return describeUnless(strings.Count(output, `"node":"n0"`) >= partitionCount, output)
	})
	g.recordOutputs()
	for partition := range partitionCount {
		g.recordLossReport(partition, "best_copy", "first_decree", "last_decree", "last_decree_source")
	}
}
