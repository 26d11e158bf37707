package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
)

// The scenarios of this file damage one table block on every live copy, while a former copy of its keys is down.

const (
	// The load only reads the table keys, so no later write hides a lost or stale value.
	tableKeyCount  = 1200
	tableKeyPrefix = "table:"
	tableBlockSize = 4096
	// damagedBlockIndex selects a data block that holds table keys. They sort after the keys of the load.
	damagedBlockIndex = 3
)

type lostBlockOptions struct {
	missesWrites bool // The damaged table has writes that the former copy lacks.
	holdsTable   bool // The former copy has the damaged table itself, intact.
	isReplaced   bool // The partition has three replicas without the former copy.
	// isIdle stops the load, and the former copy is the primary and misses no write. It can then rejoin by log entries alone.
	isIdle bool
}

type lostBlock struct {
	partition  uint64
	formerNode string
	// formerValues has the value of each table key when formerNode went down, and "" for a deleted key.
	formerValues map[string]string
	damagedKeys  []string
}

// selectKeys returns the keys whose index modulo divisor is remainder.
func selectKeys(keys []string, divisor, remainder int) (selected []string) {
	for index := remainder; index < len(keys); index += divisor {
		selected = append(selected, keys[index])
	}
	return selected
}

// generateKeys returns count keys of one partition that start with prefix.
func (c *cluster) generateKeys(prefix string, partition uint64, count int) (keys []string) {
	for index := 0; len(keys) < count; index++ {
		if key := fmt.Sprintf("%s%06d", prefix, index); c.record.getPartition(key) == partition {
			keys = append(keys, key)
		}
	}
	return keys
}

// startTableKeyLoad creates the names of the table keys, and reads them through every node until c.stopLoad is called.
func (c *cluster) startTableKeyLoad(partition uint64) {
	c.tableKeys = c.generateKeys(tableKeyPrefix, partition, tableKeyCount)
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	for _, node := range c.nodes {
		random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(40 * time.Millisecond) {
				c.executeOnKeys(node, "GET", selectKeys(c.tableKeys, 100, random.IntN(100)))
			}
		})
	}
	stopMainLoad := c.stopLoad
	c.stopLoad = func() { cancel(); stopMainLoad(); workers.Wait() }
}

// readTableKeys waits until each table key has a value, is absent or answers DAMAGED, all in one pipeline.
func (c *cluster) readTableKeys(nodes ...string) (values map[string]string, damagedKeys []string) {
	c.t.Helper()
	c.waitUntil("every table key reads or answers DAMAGED", func() (bool, any) {
		values, damagedKeys = map[string]string{}, nil
		for _, op := range c.executeOnKeys(c.chooseOne(nodes...), "GET", c.tableKeys) {
			switch {
			case op.Outcome == succeeded:
				values[op.Key] = op.Value
			case getErrorPrefix(op.Error) == "DAMAGED":
				damagedKeys = append(damagedKeys, op.Key)
			default:
				return false, op
			}
		}
		return len(values)+len(damagedKeys) == tableKeyCount, "connection refused"
	})
	return values, damagedKeys
}

// listTables returns the size of each complete table of the partition on node, by file name.
func (c *cluster) listTables(node string, partition uint64) map[string]int64 {
	paths, err := filepath.Glob(filepath.Join(c.directory, node, "data", "tables", fmt.Sprint(partition, "-*.table")))
	require.NoError(c.t, err)
	sizes := map[string]int64{}
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil { // A running node may have deleted the file.
			sizes[filepath.Base(path)] = info.Size()
		}
	}
	return sizes
}

// getLargestTable returns the name of the table that holds most of the table keys.
func (c *cluster) getLargestTable(node string, partition uint64) (largest string) {
	sizes := c.listTables(node, partition)
	for name, size := range sizes {
		if size > sizes[largest] {
			largest = name
		}
	}
	require.Greater(c.t, sizes[largest], int64(2*damagedBlockIndex*tableBlockSize), "size of the largest table of %v", sizes)
	return largest
}

func (c *cluster) damageTable(node, name string) {
	file, err := os.OpenFile(filepath.Join(c.directory, node, "data", "tables", name), os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer file.Close()
	_, err = file.WriteAt(make([]byte, 512), damagedBlockIndex*tableBlockSize)
	require.NoError(c.t, err)
	c.logStep("damaged block %d of %s on %s", damagedBlockIndex, name, node)
}

// createLostBlock leaves one node down, and a block of a table bad on all other copies. That block has keys from an
// older table, overwritten keys, deleted keys and new keys. A further table is newer than the damaged one.
func (c *cluster) createLostBlock(options lostBlockOptions) (block lostBlock) {
	id := c.random.Uint64N(partitionCount)
	block.partition = id
	// A flush between the checkpoints would split the table that is to be damaged, and give a part to the former copy.
	c.requireExitCode(0, nil, "settings", "set", "memory_table_size=64MiB")
	c.startTableKeyLoad(id)
	c.requireSuccess("PUT", selectKeys(c.tableKeys, 4, 0), c.nodes...)
	c.requireExitCode(0, nil, "checkpoint")
	// A write of the load would put the last write of the next table beyond the former copy.
	resumeWrites := c.suspendWrites(id)
	c.requireSuccess("DEL", selectKeys(c.tableKeys, 16, 4), c.nodes...)
	c.requireSuccess("PUT", slices.Concat(selectKeys(c.tableKeys, 8, 0), selectKeys(c.tableKeys, 4, 2), selectKeys(c.tableKeys, 2, 1)),
		c.nodes...)
	if options.holdsTable {
		c.requireExitCode(0, nil, "checkpoint")
	}
	block.formerValues, _ = c.readTableKeys(c.nodes...)
	healthy := c.waitForState(id, "healthy")
	block.formerNode = c.chooseOne(healthy.Replicas...)
	if options.isIdle {
		c.stopLoad()
		c.requireExitCode(0, nil, "checkpoint")
		block.formerNode = healthy.Primary
	}
	c.runLocal(c.chooseOne("kill", "stop", "power-cut --torn"), block.formerNode)
	others := c.getOtherNodes(block.formerNode)
	primary := c.waitForPartition(id, "is writable without "+block.formerNode, func(partition partitionOutput) bool {
		return len(partition.Replicas) >= 2 && !slices.Contains(partition.Replicas, block.formerNode)
	}).Primary
	if options.missesWrites {
		c.requireSuccess("PUT", selectKeys(c.tableKeys, 6, 1), others...)
		c.requireSuccess("DEL", selectKeys(c.tableKeys, 12, 3), others...)
	}
	c.requireExitCode(0, nil, "checkpoint")
	table := c.getLargestTable(primary, id)
	_, holdsTable := c.listTables(block.formerNode, id)[table]
	require.Equal(c.t, options.holdsTable, holdsTable, "precondition: whether %s holds %s", block.formerNode, table)
	c.requireExitCode(0, nil, "settings", "set", smallMemoryTable)
	if !options.isIdle {
		c.requireSuccess("PUT", selectKeys(c.tableKeys, 20, 2), others...)
		c.requireSuccess("DEL", selectKeys(c.tableKeys, 20, 5), others...)
		c.requireExitCode(0, nil, "checkpoint")
	}
	if options.isReplaced {
		c.waitForState(id, "healthy")
	}

	c.runLocal("kill nodes") // No block cache may hold the block.
	c.waitUntilDown(c.nodes...)
	for _, node := range others {
		if _, found := c.listTables(node, id)[table]; found {
			c.damageTable(node, table)
		}
	}
	c.runLocal("start", strings.Join(others, " "))
	c.runCommand(nil, "recover", "--partition", fmt.Sprint(id), "--wait", "1m")
	resumeWrites()
	_, block.damagedKeys = c.readTableKeys(others...)
	require.NotEmpty(c.t, block.damagedKeys, "precondition: keys that answer DAMAGED after the damage of %s", table)
	require.Less(c.t, len(block.damagedKeys), tableKeyCount/2, "keys that answer DAMAGED for one block")
	c.waitUntil("diagnose reports the block and waits for "+block.formerNode, func() (bool, any) {
		c.runCommand(nil, "recover")
		diagnosed := c.getPartitions("diagnose", "--partition", fmt.Sprint(id))
		return len(diagnosed) == 1 && diagnosed[0].Loss != nil && diagnosed[0].Loss.LastDecreeSource == "block" &&
			slices.Contains(diagnosed[0].WaitingFor, block.formerNode), diagnosed
	})
	c.t.Logf("partition %d, former copy %s: %d keys answer DAMAGED", id, block.formerNode, len(block.damagedKeys))
	return block
}

// requireSalvage requires every key without an approval, at last also without the disk of the former copy.
func (c *cluster) requireSalvage(block lostBlock) {
	c.restoreService()
	c.waitUntil("no block is lost", func() (bool, any) {
		exitCode, diagnosed := c.runScrub(nil), c.getPartitions("diagnose")
		return exitCode == 0 && len(diagnosed) == 0, diagnosed
	})
	c.waitUntil("no alarm is left after the salvage", func() (bool, any) {
		alarms := c.getStatus().Alarms
		return len(alarms) == 0, alarms
	})
	c.runLocal("kill nodes")
	c.waitUntilDown(c.nodes...)
	c.runLocal("wipe", block.formerNode)
}

func newSalvage(options lostBlockOptions) func(*cluster) {
	return func(c *cluster) { c.requireSalvage(c.createLostBlock(options)) }
}

// runInterruptedSalvage ends the former copy, the other nodes or all nodes while a slow disk prolongs the salvage.
func runInterruptedSalvage(c *cluster) {
	block := c.createLostBlock(lostBlockOptions{})
	c.runLocal("limit --disk-latency 10ms nodes")
	var targets []string
	for range 6 {
		c.runLocal("start all")
		c.runCommand(nil, "recover")
		c.runLoadFor(0, 700)
		targets = [][]string{{block.formerNode}, c.getOtherNodes(block.formerNode), c.nodes}[c.random.IntN(3)]
		c.runLocal(c.chooseOne("kill", "power-cut --torn"), strings.Join(targets, " "))
	}
	c.waitUntilDown(targets...)
	c.removeFaultLimits("nodes")
	c.requireSalvage(block)
}

// runReturnAfterPrunedSeal returns the former copy once the record has dropped the seal of its ballot. If its stored committed
// point is below its last writes, the salvage needs the entries that the seals have clipped.
func runReturnAfterPrunedSeal(c *cluster) {
	block := c.createLostBlock(lostBlockOptions{})
	others := c.getOtherNodes(block.formerNode)
	for range 4 {
		c.runLocal("stop", strings.Join(others, " "))
		c.waitUntilDown(others...)
		c.runLocal("start", strings.Join(others, " "))
		c.requireExitCode(0, nil, "recover", "--wait", "1m")
		c.requireSuccess("PUT", c.getKeys(block.partition)[:1], others...)
	}
	c.runLocal("start", block.formerNode)
	c.requireSalvage(block)
}

// requireQuarantine requires an alarm, and an export with the former copy's last value of each damaged key.
func (c *cluster) requireQuarantine(block lostBlock) {
	partition := fmt.Sprint(block.partition)
	c.waitUntil("the export has the last value that "+block.formerNode+" saw of each damaged key", func() (bool, any) {
		var list struct{ Items []struct{ Node, Name string } }
		var export struct {
			Writes []struct {
				Node, Item, Operation, Key, Value string
				Decree                            uint64
			}
		}
		c.requireExitCode(0, &list, "quarantine", "list", "--partition", partition)
		c.requireExitCode(0, &export, "quarantine", "export", "--partition", partition)
		values, decrees := map[string]string{}, map[string]uint64{}
		for _, write := range export.Writes {
			if write.Node != block.formerNode || write.Decree < decrees[write.Key] {
				continue
			}
			if !slices.Contains(list.Items, struct{ Node, Name string }{write.Node, write.Item}) {
				return false, fmt.Sprintf("quarantine list lacks item %s of %s", write.Item, write.Node)
			}
			value, err := strconv.Unquote(`"` + write.Value + `"`)
			require.NoError(c.t, err, "value %s of key %s", write.Value, write.Key)
			values[write.Key], decrees[write.Key] = decodeValue(write.Key, value), write.Decree
		}
		for _, key := range block.damagedKeys {
			if values[key] != block.formerValues[key] {
				return false, fmt.Sprintf("key %s: exported value %q, expected %q", key, values[key], block.formerValues[key])
			}
		}
		return true, nil
	})
	c.waitUntil("status has an alarm for the quarantine", func() (bool, any) { return c.hasQuarantineAlarm(block), nil })
}

func (c *cluster) hasQuarantineAlarm(block lostBlock) bool {
	return slices.ContainsFunc(c.getStatus().Alarms, func(alarm any) bool {
		text := fmt.Sprint(alarm)
		return strings.Contains(text, block.formerNode) && strings.Contains(text, fmt.Sprintf("partition %d:", block.partition)) &&
			strings.Contains(text, "quarantine")
	})
}

// approveLostBlock approves the report of the block. From then on, every read must find its keys absent.
func (c *cluster) approveLostBlock(block lostBlock, nodes ...string) {
	loss := *c.getDiagnosis(block.partition).Loss
	require.Equal(c.t, "block", loss.LastDecreeSource)
	c.record.AbsentKeys = map[string]time.Duration{}
	require.Zero(c.t, c.approveLoss(block.partition, loss), "exit code of the approval")
	for _, key := range block.damagedKeys {
		c.record.AbsentKeys[key] = c.getTime()
	}
	c.requireSuccess("GET", c.tableKeys, nodes...)
}

// readFromFormerCopy makes the former copy the lone reader. The record shows whether it serves a wrong value.
func (c *cluster) readFromFormerCopy(block lostBlock) {
	c.waitForPartition(block.partition, "has the replica "+block.formerNode, func(partition partitionOutput) bool {
		return slices.Contains(partition.Replicas, block.formerNode)
	})
	c.runLocal("kill", strings.Join(c.getOtherNodes(block.formerNode), " "))
	c.waitUntilDown(c.getOtherNodes(block.formerNode)...)
	c.waitForState(block.partition, "read_only")
	c.executeOnKeys(block.formerNode, "GET", c.tableKeys)
	c.runLoadFor(500, 1000)
}

// runStaleCopyOfLostBlock returns a copy that missed writes of the damaged table. In an upgrade, the previous binary
// has written that table.
func runStaleCopyOfLostBlock(c *cluster) {
	block := c.createLostBlock(lostBlockOptions{missesWrites: true})
	if c.binary != c.currentBinary {
		c.runLocal("stop all")
		c.binary = c.currentBinary
	}
	c.runLocal("start all")
	c.waitUntilHealthy()
	c.requireQuarantine(block)
	c.readFromFormerCopy(block)
	c.runLocal("start all")
	c.waitUntilHealthy()
	_, damagedKeys := c.readTableKeys(c.nodes...)
	require.Equal(c.t, block.damagedKeys, damagedKeys, "keys that answer DAMAGED after the return of a stale copy")
	c.approveLostBlock(block, c.nodes...)
	c.readFromFormerCopy(block)
}

// newMissedApproval returns a scenario in which the former copy has every key of the block, and returns after its approval.
func newMissedApproval(options lostBlockOptions) func(*cluster) {
	return func(c *cluster) {
		block := c.createLostBlock(options)
		c.approveLostBlock(block, c.getOtherNodes(block.formerNode)...)
		c.runLocal("start", block.formerNode)
		c.readFromFormerCopy(block)
		if !options.holdsTable {
			c.restoreService()
			c.requireQuarantine(block)
		}
	}
}

// newReplacedCopyReturn returns a scenario in which a replaced copy starts at least delay after an approval. It has the
// last values of the block, so it must go to quarantine, whether it is retired or displaces its replacement.
func newReplacedCopyReturn(delay time.Duration, isDiskFull bool) func(*cluster) {
	return func(c *cluster) {
		block := c.createLostBlock(lostBlockOptions{isReplaced: true})
		require.NotEmpty(c.t, c.listTables(block.formerNode, block.partition))
		if isDiskFull {
			defer newLimitFault("--disk-free 1KB")(c, block.formerNode)()
		}
		c.approveLostBlock(block, c.getOtherNodes(block.formerNode)...)
		time.Sleep(delay)
		c.runLocal("start", block.formerNode)
		c.waitUntil("the replaced copy has raised an alarm", func() (bool, any) { return c.hasQuarantineAlarm(block), nil })
		c.requireQuarantine(block)
		if !isDiskFull && c.getPartition(block.partition).hasReplica(block.formerNode) {
			c.readFromFormerCopy(block)
		}
	}
}

// runMissedApprovalWithSlowLink makes the former copy the primary while it fetches the tables that apply an approval.
// A live replica supplies them, but the transfer takes longer than the isolation timeout.
// Its node may be impaired instead of rejoining.
func runMissedApprovalWithSlowLink(c *cluster) {
	block := c.createLostBlock(lostBlockOptions{holdsTable: true, isIdle: true})
	c.approveLostBlock(block, c.getOtherNodes(block.formerNode)...)
	c.runLocal("limit --bandwidth 10KB/s", block.formerNode)
	c.runLocal("start", block.formerNode)
	primary := c.waitForPartition(block.partition, "is healthy, or its former copy impaired", func(partition partitionOutput) bool {
		return partition.State == "healthy" || partition.State == "degraded" && c.getStatus().hasAlarm(block.formerNode, "impaired")
	}).Primary
	c.runLocal("kill", primary)
	c.waitUntilDown(primary)
	reader := c.getOtherNodes(block.formerNode, primary)[0]
	for deadline := time.Now().Add(2 * isolationTimeout); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		c.executeOnKeys(reader, "GET", block.damagedKeys[:2])
	}
	c.removeFaultLimits(block.formerNode)
	c.requireSuccess("PUT", c.getKeys(block.partition), reader) // The former copy is the second replica.
}

// newSalvageDuringUpgrade loses a block under the previous binary. Either the former copy or all other processes are then upgraded.
func newSalvageDuringUpgrade(isDonorFirst bool) func(*cluster) {
	return func(c *cluster) {
		block, previous := c.createLostBlock(lostBlockOptions{}), c.binary
		if c.binary = c.currentBinary; isDonorFirst {
			c.runLocal("start", block.formerNode)
			c.waitUntilHealthy()
			c.requireQuarantine(block)
		}
		c.runLocal("stop all")
		c.runLocal("start metas", strings.Join(c.getOtherNodes(block.formerNode), " "))
		if !isDonorFirst {
			c.binary = previous
			c.runLocal("start", block.formerNode)
			c.binary = c.currentBinary
		}
		c.requireSalvage(block)
	}
}
