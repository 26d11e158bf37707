package promises

import (
	"fmt"
	"slices"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The scenarios of this file remove the proof of a partition, and require a refusal or an approval.

func (c *cluster) closeWindow(window refusalWindow) {
	window.To = c.getTime()
	c.record.Windows = append(c.record.Windows, window)
}

// closeWindowAfterProbes requires the documented error prefix from node, and then records the window.
func (c *cluster) closeWindowAfterProbes(window refusalWindow, node string) {
	expected := map[string]string{"GET": "UNAVAILABLE", "PUT": "UNAVAILABLE"}
	if window.AllowReads {
		expected = map[string]string{"GET": "", "PUT": "READONLY"}
	}
	for command, prefix := range expected {
		c.waitUntil(fmt.Sprintf("%s has error prefix %q", command, prefix), func() (bool, any) {
			results := c.executeOnKeys(node, command, c.getKeys(window.Partition)[:1])
			return len(results) == 1 && getErrorPrefix(results[0].Error) == prefix, results
		})
	}
	c.runLoadFor(1000, 1000)
	c.closeWindow(window)
}

func (c *cluster) choosePartition() (id uint64, replicas []string) {
	id = c.random.Uint64N(c.record.PartitionCount)
	replicas = c.waitForState(id, "healthy").Replicas
	c.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	return id, replicas
}

// requireUnproven starts only survivors, with all other nodes down, and requires the partition to stay dead.
func (c *cluster) requireUnproven(id uint64, reason string, survivors ...string) {
	window := refusalWindow{Partition: id, From: c.getTime(), Reason: reason}
	c.runLocal("start", strings.Join(survivors, " "))
	c.waitForState(id, "dead")
	c.runLoadFor(2000, 2000)
	var recovery struct{ Unrecovered []uint64 }
	c.requireExitCode(3, &recovery, "recover")
	assert.Contains(c.t, recovery.Unrecovered, id)
	c.closeWindowAfterProbes(window, survivors[0])
	diagnosis := c.getDiagnosis(id)
	assert.Equal(c.t, "unproven", diagnosis.Verdict)
	assert.Nil(c.t, diagnosis.RecoveryPoint)
	assert.NotEmpty(c.t, diagnosis.WaitingFor)
}

func (c *cluster) getDiagnosis(id uint64) partitionOutput {
	var output struct{ Partitions []partitionOutput }
	c.requireExitCode(3, &output, "diagnose", "--partition", fmt.Sprint(id))
	require.Len(c.t, output.Partitions, 1)
	require.NotNil(c.t, output.Partitions[0].Loss, "%+v", output)
	return output.Partitions[0]
}

func (c *cluster) requireTokenRefused(id uint64, token string) {
	c.t.Helper()
	c.requireExitCode(1, nil, "recover", "--partition", fmt.Sprint(id), "--accept-loss", token)
}

// approveLoss records the approval unless the command refuses the token, and returns the exit code.
func (c *cluster) approveLoss(id uint64, loss lossReport) int {
	var results map[string]lookupResult
	if c.looksUpPendingKeys {
		results = c.lookUpKeys(id)
	}
	loss.FromTime, loss.ToTime = c.record.correctTime(loss.FromTime), c.record.correctTime(loss.ToTime)
	call := c.getTime()
	exitCode, _ := c.runCommand(nil, "recover", "--partition", fmt.Sprint(id), "--accept-loss", loss.Token)
	if exitCode != 1 {
		approved := approval{Partition: id, Call: call, Return: c.getTime(), Loss: loss}
		c.record.Approvals = append(c.record.Approvals, approved)
		if results != nil {
			c.record.Lookups = append(c.record.Lookups, keyLookup{[]approval{approved}, results, true})
		}
	}
	return exitCode
}

// createStaleCopy kills node, and has the other replicas of the partition acknowledge further writes.
func (c *cluster) createStaleCopy(id uint64, node, fault string) {
	c.runLocal(fault, node)
	c.requireSuccess("PUT", c.getKeys(id), c.getOtherNodes(node)...)
}

func runStaleCopy(c *cluster) {
	id, replicas := c.choosePartition()
	c.createStaleCopy(id, replicas[0], c.chooseOne("kill", "stop"))
	c.runLocal("kill nodes")
	c.requireUnproven(id, "only a dropped replica is up", replicas[0])
	token := c.getDiagnosis(id).Loss.Token
	c.runLocal("start", replicas[1])
	c.requireExitCode(0, nil, "recover", "--partition", fmt.Sprint(id), "--wait", "1m")
	c.requireTokenRefused(id, token)
	c.requireSuccess("GET", c.getKeys(id), replicas[0])
}

func runFalseWitnesses(c *cluster) {
	id, replicas := c.choosePartition()
	c.runLocal("stop", replicas[0])
	c.saveImage(replicas[0])
	c.restoreService()
	replicas = append(replicas[:1], slices.DeleteFunc(c.waitForState(id, "healthy").Replicas,
		func(node string) bool { return node == replicas[0] })...)
	c.requireSuccess("PUT", c.getKeys(id), c.nodes...)
	c.runLocal("pause nodes")
	c.runLocal("power-cut --torn --lose-synced 1s", replicas[1])
	c.runLocal("kill nodes")
	c.restoreImage(replicas[0])
	c.requireUnproven(id, "only a restored disk and a lying disk are up", replicas[0], replicas[1])
}

func runLoneReader(c *cluster) {
	id, replicas := c.choosePartition()
	c.runLocal(c.chooseOne("kill", "power-cut --torn"), strings.Join(c.getOtherNodes(replicas[0]), " "))
	window := refusalWindow{Partition: id, From: c.getTime(), AllowReads: true, Reason: "one live replica"}
	c.waitForState(id, "read_only")
	c.requireSuccess("GET", c.getKeys(id), replicas[0])
	c.closeWindowAfterProbes(window, replicas[0])
	c.runLocal("isolate", replicas[0]) // The others reopen the partition while the lone reader still gets requests.
	c.runLocal("start nodes")
	// The seal may end with an unacknowledged entry that only the lone reader holds, and that it may have served.
	c.waitUntil("the partition is writable, or its seal needs the lone reader", func() (bool, any) {
		c.runCommand(nil, "recover")
		results := c.executeOnKeys(replicas[1], "PUT", c.getKeys(id))
		if results != nil && !slices.ContainsFunc(results, func(op operation) bool { return op.Outcome != succeeded }) {
			return true, nil
		}
		diagnosed := c.getPartitions("diagnose", "--partition", fmt.Sprint(id))
		return len(diagnosed) == 1 && diagnosed[0].Loss != nil && diagnosed[0].Loss.LastDecreeSource == "seal" &&
			len(diagnosed[0].Survivors) == 2 && slices.Equal(diagnosed[0].WaitingFor, replicas[:1]) &&
			diagnosed[0].Loss.BestCopy.Decree >= c.getLastAcknowledgedDecree(id), diagnosed
	})
	c.executeOnKeys(replicas[0], "GET", c.getKeys(id)[:20])
}

func (c *cluster) getLastAcknowledgedDecree(id uint64) (decree uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, op := range c.record.Operations {
		if op.Receipt != nil && op.Receipt.Partition == id {
			decree = max(decree, op.Receipt.Decree)
		}
	}
	return decree
}

func runApprovedLoss(c *cluster) {
	id, replicas := c.choosePartition()
	c.createStaleCopy(id, replicas[0], c.chooseOne("kill", "power-cut --torn"))
	fault := c.chooseOne("power-cut --torn", "pause") // Paused replicas wake with their roles after the approval.
	others := strings.Join(c.getOtherNodes(replicas[0]), " ")
	c.runLocal(fault, others)
	c.waitForState(id, "dead")
	emptyToken := c.getDiagnosis(id).Loss.Token
	c.requireUnproven(id, "only a dropped replica is up", replicas[0])
	loss := *c.getDiagnosis(id).Loss
	otherToken := c.getPartitions("diagnose")[0].Loss
	c.requireTokenRefused(id, emptyToken)
	c.requireTokenRefused(id, loss.Token[:len(loss.Token)-1]+map[bool]string{true: "1", false: "0"}[strings.HasSuffix(loss.Token, "0")])
	if otherToken != nil && otherToken.Token != loss.Token {
		c.requireTokenRefused(id, otherToken.Token)
	}
	require.Zero(c.t, c.approveLoss(id, loss), "exit code of the approval")
	c.requireExitCode(0, nil, "recover", "--partition", fmt.Sprint(id), "--accept-loss", loss.Token)
	c.requireSuccess("GET", c.getKeys(id), replicas[0])
	if fault == "pause" {
		c.runLocal("resume", others)
	}
	c.restoreService()
	c.verifyQuarantine(c.record.Approvals[0])
	assert.NotEmpty(c.t, c.getStatus().Alarms, "a returning node had committed more than the approval kept")
}

func (c *cluster) verifyQuarantine(approved approval) {
	c.mutex.Lock()
	lostWrites := filterOperations(c.record.Operations, func(op operation) bool {
		return approved.coversWrite(op) && op.Receipt.Partition == approved.Partition
	})
	c.mutex.Unlock()
	require.NotEmpty(c.t, lostWrites)
	c.waitUntil("quarantine holds the last lost write of each key", func() (bool, any) {
		var export struct{ Writes []struct{ Key, Value string } }
		c.requireExitCode(0, &export, "quarantine", "export", "--partition", fmt.Sprint(approved.Partition))
		for key := range groupOperations(lostWrites, func(op operation) string { return op.Key }) {
			if !slices.ContainsFunc(export.Writes, func(write struct{ Key, Value string }) bool { return write.Key == key }) {
				return false, key
			}
		}
		return true, nil
	})
}

// approveAllLosses approves, one at a time, each report that remains with every node up.
func (c *cluster) approveAllLosses() {
	c.runCommand(nil, "recover", "--wait", "3s")
	for _, partition := range c.getPartitions("diagnose") {
		if partition.Loss != nil {
			require.Zero(c.t, c.approveLoss(partition.ID, *partition.Loss), "exit code of the approval of partition %d", partition.ID)
		}
	}
	require.NotEmpty(c.t, c.record.Approvals)
}

func runDestroyedWriteSet(c *cluster) {
	id, replicas := c.choosePartition()
	c.createStaleCopy(id, replicas[0], "kill")
	c.runLocal("power-cut --torn nodes")
	c.runLocal("wipe", replicas[1], replicas[2])
	window := refusalWindow{Partition: id, From: c.getTime(), Reason: "the last write set is wiped"}
	if c.random.IntN(2) == 0 {
		c.runLocal("kill metas")
		c.runLocal("wipe metas")
		c.runLocal("start all")
		c.waitUntil("meta rebuild refuses the empty data directories", func() (bool, any) {
			exitCode, output := c.runCommand(nil, "meta", "rebuild")
			require.Equal(c.t, 1, exitCode, "exit code of meta rebuild without --force: %s", output)
			return strings.Contains(output, "empty") && strings.Contains(output, replicas[1]) && strings.Contains(output, replicas[2]), output
		})
		c.rebuildMetadata("--force")
	}
	c.runLocal("start all")
	c.runCommand(nil, "recover", "--wait", "3s")
	c.closeWindowAfterProbes(window, replicas[0])
	c.approveAllLosses()
}

// runLostBlocks checks P6: many blocks are bad on every copy, and no older value may replace them.
func runLostBlocks(c *cluster) {
	for range 2 {
		c.requireSuccess("PUT", c.getKeys(), c.nodes...)
		c.requireExitCode(0, nil, "checkpoint")
	}
	c.runLocal("kill nodes")
	c.runLocal("corrupt nodes --files table --sectors 150 --mode", c.chooseOne("flip", "zero", "misdirect"))
	c.runLocal("start nodes")
	c.requireExitCode(0, nil, "recover", "--wait", "1m")
	c.executeOnKeys(c.chooseNode(), "GET", c.getKeys())
	c.requireExitCode(3, nil, "scrub", "--wait", "1m")
	c.approveAllLosses()
	// With other JSON field names, each range would decode as unbounded, and would excuse any absent key.
	assert.True(c.t, slices.ContainsFunc(c.record.Approvals, func(approved approval) bool {
		return slices.ContainsFunc(approved.Loss.KeyRanges, func(keys keyRange) bool { return keys.Start != "" && keys.End != "" })
	}), "no approved key range has both start and end")
}
