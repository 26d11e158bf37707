package promises

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// restoration is the content of a cluster that "salvor restore" has filled. It must have each write that was acknowledged
// before From, and none that was sent after To.
type restoration struct {
	From, To time.Duration
	Values   map[string]string
}

func (c *cluster) getArchiveURL() string {
	return (&url.URL{Scheme: "file", Path: c.archivePath}).String()
}

// mountStore points the archive's URL, which is a symbolic link, at its sibling name.
func (c *cluster) mountStore(name string) {
	require.NoError(c.t, os.Symlink(name, c.archivePath+".new"))
	require.NoError(c.t, os.Rename(c.archivePath+".new", c.archivePath))
	c.logStep("mounted %s as the store", name)
}

const (
	intactStore = "objects"
	failedStore = "file"  // Every request fails with ENOTDIR.
	emptyStore  = "empty" // An empty mount point, which accepts objects.
)

func (c *cluster) createStore() {
	directory := c.t.TempDir()
	c.archivePath = filepath.Join(directory, "archive")
	require.NoError(c.t, os.Mkdir(filepath.Join(directory, intactStore), 0o750))
	require.NoError(c.t, os.Mkdir(filepath.Join(directory, emptyStore), 0o750))
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, failedStore), nil, 0o600))
	c.mountStore(intactStore)
}

// listObjects returns the paths of the batches and of the partitions' objects.
func (c *cluster) listObjects() (paths []string) {
	names, err := fs.Glob(os.DirFS(c.archivePath), "*/*/*/[^.]*")
	require.NoError(c.t, err)
	for _, name := range names {
		paths = append(paths, filepath.Join(c.archivePath, name))
	}
	return paths
}

func (c *cluster) syncArchive() {
	c.t.Helper()
	c.requireExitCode(0, nil, "archive", "sync", "--wait", conditionTimeout.String())
}

func (c *cluster) restoreArchive(flags ...string) {
	c.t.Helper()
	c.requireExitCode(0, nil, append([]string{"restore", "--archive", c.getArchiveURL(), "--wait", conditionTimeout.String()}, flags...)...)
}

// moveToRestoredCluster continues the record on a new cluster, so that every rule applies across the restore.
func (c *cluster) moveToRestoredCluster(prepareCluster func()) {
	c.stopLoad()
	c.lookUpApprovedKeys()
	c.syncArchive()
	c.runLocal("power-cut all")
	c.runLocal("down")
	c.requireExitCode(0, nil, "archive", "verify", "--archive", c.getArchiveURL())
	c.collectLogs("source-")
	c.directory = filepath.Join(c.t.TempDir(), "restored")
	c.generation, c.sourceApprovalCount = c.generation+1, len(c.record.Approvals)
	c.startCluster(nodeCount)
	prepareCluster()
	c.restoreArchive()
}

// startSecondCluster creates a cluster with one node in each rack, and without a load. stopCluster adds its evidence to that of c.
func (c *cluster) startSecondCluster(flags ...string) (second *cluster, stopCluster func()) {
	second = &cluster{t: c.t, binary: c.binary, mode: c.mode, random: c.random, archivePath: c.archivePath, logs: c.logs,
		directory: filepath.Join(c.t.TempDir(), "second"), record: record{Start: c.record.Start, PartitionCount: c.record.PartitionCount}}
	second.startCluster(rackCount, flags...)
	return second, func() {
		second.runCommand(nil, "local", "down")
		second.collectLogs("second-")
		c.transcript.Write(second.transcript.Bytes())
	}
}

// recordRestoration restores the archive into a second cluster, and reads every key there.
func (c *cluster) recordRestoration(from, to time.Duration, flags ...string) {
	target, stopCluster := c.startSecondCluster()
	defer stopCluster()
	target.restoreArchive(flags...)
	keys, restored := slices.Concat(c.getKeys(), c.uniqueKeys), restoration{from, to, map[string]string{}}
	for index, result := range target.requireReplies(newCommands("GET", keys)) {
		restored.Values[keys[index]] = decodeValue(keys[index], result.Text)
	}
	c.record.Restorations = append(c.record.Restorations, restored)
}

func (c *cluster) recordRestorationAt(instant time.Duration, flags ...string) {
	c.recordRestoration(instant, instant, append(flags, "--time", c.record.Start.Add(instant).Format(time.RFC3339Nano))...)
}

// checkRestoration verifies that each restored partition is a prefix of its history that ends between From and To.
func checkRestoration(r *record, restored restoration) (violations []violation) {
	isAbandoned := func(write operation) bool {
		return slices.ContainsFunc(r.getApprovals(r.getPartition(write.Key)), func(a approval) bool { return a.coversWrite(write) })
	}
	writes := indexWrites(r.Operations)
	for key, value := range restored.Values {
		switch write := writes[value]; {
		case value == "":
		case write.Key != key || write.Outcome == refused:
			violations = append(violations, newViolation("unwritten_value_restored", key, value, write))
		case isAbandoned(write):
			violations = append(violations, newViolation("abandoned_write_restored", write))
		case write.Call > restored.To:
			violations = append(violations, newViolation("later_write_restored", restored.To, write))
		}
	}
	retained := filterOperations(r.Operations, func(op operation) bool { return op.Receipt != nil && !isAbandoned(op) })
	lastDecrees := map[uint64]uint64{}
	for _, write := range retained {
		if write.Return < restored.From || restored.Values[write.Key] == write.Value {
			lastDecrees[write.Receipt.Partition] = max(lastDecrees[write.Receipt.Partition], write.Receipt.Decree)
		}
	}
	for _, write := range retained {
		value, isRead := restored.Values[write.Key]
		source := writes[value]
		if isRead && write.Receipt.Decree <= lastDecrees[write.Receipt.Partition] && (value == "" ||
			source.Receipt != nil && source.Receipt.Decree < write.Receipt.Decree || source.hasUnknownReply() && source.Return < write.Call) {
			violations = append(violations, newViolation("write_not_restored", restored.From, write, source))
		}
	}
	return violations
}

// withRestore returns a scenario that runs faults with an archive, and then continues on a restored cluster.
func withRestore(runFaults func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		c.startArchive()
		runFaults(c)
		c.restoreService()
		c.moveToRestoredCluster(func() {})
	}
}

// runRestoreAfterStoreOutages cuts the power as soon as a sync under load has returned.
func runRestoreAfterStoreOutages(c *cluster) {
	c.startArchive()
	for range 4 {
		c.mountStore(c.chooseOne(failedStore, failedStore, emptyStore))
		c.runLoadFor(500, 2500)
		c.runCommand(nil, "checkpoint", "--wait", "2s")
		c.runLocal(c.chooseOne("kill", "power-cut --torn"), c.chooseOne("all", c.chooseTargets("n", nodeCount, 1+c.random.IntN(4))))
		c.mountStore(c.chooseOne(failedStore, intactStore))
		c.runLoadFor(0, 1000)
		c.restoreService()
		c.mountStore(intactStore)
		c.runLoadFor(0, 1500)
	}
	c.restoreAfterSync()
}

func (c *cluster) restoreAfterSync() {
	syncCall := c.getTime()
	c.syncArchive()
	c.runLocal("power-cut --torn all")
	c.recordRestoration(syncCall, c.getTime())
}

func runRestoreToTimes(c *cluster) {
	c.startArchive()
	start := c.getTime()
	for range 3 {
		node := c.chooseNode()
		c.runLocal(c.chooseOne("kill", "isolate", "power-cut --torn"), node)
		c.runLoadFor(1000, 2000)
		c.restoreService()
		c.runCommand(nil, "checkpoint", "--wait", "2s")
	}
	elapsed := c.getTime() - start
	c.restoreAfterSync()
	for range 3 {
		c.recordRestorationAt(start + time.Duration(c.random.Int64N(int64(elapsed))))
	}
}

// runGarbageCollection fails nodes and the store while merges make archived objects obsolete.
func runGarbageCollection(c *cluster) {
	c.requireExitCode(0, nil, "settings", "set", "archive_retention=1s")
	c.startMergeLoad()
	c.syncArchive()
	earlierObjects := c.listObjects()
	for range 4 {
		c.mountStore(c.chooseOne(failedStore, intactStore))
		c.runLocal(c.chooseOne("kill", "isolate", "power-cut --torn"), c.chooseTargets("n", nodeCount, 1+c.random.IntN(3)))
		c.runLoadFor(1000, 2000)
		c.mountStore(intactStore)
		c.restoreService()
		c.runCommand(nil, "checkpoint", "--wait", "5s")
		c.syncArchive()
		c.runLoadFor(2000, 5000)
	}
	c.waitForDeletedTable(earlierObjects)
}

func (c *cluster) waitForDeletedTable(earlierObjects []string) {
	c.waitUntil("an archived table is deleted", func() (bool, any) {
		objects := c.listObjects()
		return slices.ContainsFunc(earlierObjects, func(path string) bool {
			return strings.HasSuffix(path, ".table") && !slices.Contains(objects, path)
		}), len(objects)
	})
}

// runRepairOfArchive deletes and corrupts objects, and follows the documented repair.
func runRepairOfArchive(c *cluster) {
	c.requireExitCode(0, nil, "checkpoint")
	c.syncArchive()
	c.runLoadFor(1000, 2000)
	for _, path := range c.listObjects() {
		switch c.random.IntN(10) {
		case 0:
			require.NoError(c.t, os.Remove(path))
			c.logStep("deleted %s", path)
		case 1:
			content := []byte(c.readFile(path))
			content[c.random.IntN(len(content))] ^= 1
			require.NoError(c.t, os.WriteFile(path, content, 0o600))
			c.logStep("corrupted %s", path)
		}
	}
	c.requireExitCode(3, nil, "archive", "verify")
	c.runCommand(nil, "archive", "verify", "--remove-damaged")
}

// archiveBeyondStaleCopy leaves all nodes down and the store unreadable. The store has writes that replicas[0] lacks.
func (c *cluster) archiveBeyondStaleCopy() (id uint64, replicas []string) {
	c.startArchive()
	id, replicas = c.choosePartition()
	c.createStaleCopy(id, replicas[0], "kill")
	if c.random.IntN(2) == 0 {
		c.runCommand(nil, "checkpoint", "--wait", "5s")
	}
	c.syncArchive()
	c.mountStore(failedStore)
	c.runLocal("power-cut --torn nodes")
	return id, replicas
}

// runAbandonedHistoryOfLoneReader restores a partition in which no write has followed the approval.
func runAbandonedHistoryOfLoneReader(c *cluster) {
	start := c.getTime()
	id, replicas := c.archiveBeyondStaleCopy()
	c.requireUnproven(id, "only a dropped replica is up", replicas[0])
	require.Zero(c.t, c.approveLoss(id, *c.getDiagnosis(id).Loss), "exit code of the approval")
	c.runLocal("pause", replicas[0])
	c.mountStore(intactStore)
	earlierObjects := c.listObjects()
	c.runLocal("resume", replicas[0])
	c.waitUntil("the lone reader has reached the store", func() (bool, any) {
		return slices.ContainsFunc(c.listObjects(), func(path string) bool {
			return strings.Contains(path, fmt.Sprint("/partitions/", id, "/")) && !slices.Contains(earlierObjects, path)
		}), nil
	})
	c.runLocal("power-cut all")
	c.recordRestoration(start, c.getTime())
}

// runAbandonedHistory approves a stale copy. The archive then supplies the partition, and two restores.
func runAbandonedHistory(c *cluster) {
	id, replicas := c.archiveBeyondStaleCopy()
	abandonedTime := c.getTime()
	c.runLocal("wipe", replicas[1], replicas[2])
	c.approveUntilHealthy(nil)
	require.NotEmpty(c.t, c.record.getApprovals(id))
	c.mountStore(intactStore)
	c.syncArchive()
	c.runLocal("power-cut --torn nodes")
	c.waitUntilDown(c.nodes...)
	c.runLocal("wipe", strings.Join(c.getPartition(id).Copies, " "))
	c.approveUntilHealthy(nil)
	c.restoreService()
	c.restoreAfterSync()
	c.recordRestorationAt(abandonedTime)
}

// runRestoreAtRetentionLimit restores the oldest time that the retention guarantees, after a garbage collection.
func runRestoreAtRetentionLimit(c *cluster) {
	const retention = 8 * time.Second
	c.startArchive()
	c.requireExitCode(0, nil, "settings", "set", "archive_retention="+retention.String())
	var earlierObjects []string
	for range 12 {
		c.requireSuccess("PUT", c.getKeys(), c.nodes...)
		c.runCommand(nil, "checkpoint", "--wait", "5s")
		c.syncArchive()
		earlierObjects = append(earlierObjects, c.listObjects()...)
		c.runLoadFor(1000, 2000)
	}
	c.waitForDeletedTable(earlierObjects)
	c.syncArchive()
	c.runLocal("power-cut --torn all")
	c.recordRestorationAt(c.getTime() - retention)
}

// runInterruptedAndRepeatedRestore cuts the power during a restore. That cluster then loses its metadata, and is itself restored.
func runInterruptedAndRepeatedRestore(c *cluster) {
	c.startArchive()
	c.startMergeLoad()
	c.moveToRestoredCluster(func() {
		c.runLocal("limit --disk-latency 15ms all")
		for range 3 {
			tool := c.newCommand("restore", "--archive", c.getArchiveURL())
			require.NoError(c.t, tool.Start())
			c.runLoadFor(100, 1500)
			_ = tool.Process.Kill() // The tool may have exited already.
			_ = tool.Wait()
			c.runLocal("power-cut --torn", c.chooseOne("all", "metas", "nodes"))
			c.runLocal("start all")
		}
		c.removeFaultLimits("all")
	})
	c.restoreService()
	c.stopLoad = c.startLoad(false)
	withRestore(runMetadataLoss)(c)
}

// runRestoreAfterUpgrade archives tables and entries that the previous binary has written.
func runRestoreAfterUpgrade(c *cluster) {
	newUpgrade("power-cut --torn")(c)
	c.waitUntil("upgrade finalize succeeds", func() (bool, any) { return c.tryCommand("upgrade", "finalize") })
	c.startArchive()
	c.moveToRestoredCluster(func() {})
}
