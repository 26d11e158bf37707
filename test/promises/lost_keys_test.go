package promises

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type lookupResult struct {
	Key      string
	AtRisk   bool      `json:"at_risk"`
	Match    string    `json:",omitempty"`
	FromTime time.Time `json:"from_time,omitzero"`
	ToTime   time.Time `json:"to_time,omitzero"`
}

// keyLookup has the result of "salvor diagnose --keys" for each input line. The reports of Approvals were pending or approved then.
type keyLookup struct {
	Approvals []approval
	Results   map[string]lookupResult
	// IsPending is set if the lookup precedes Approvals, so that none of their blocks can have been repaired.
	IsPending bool
}

func formatReceiptLine(write operation) string {
	return fmt.Sprintf("%s\t%d\t%d\t%d", write.Key, write.Receipt.Partition, write.Receipt.Ballot, write.Receipt.Decree)
}

// lookUpKeys looks up each acknowledged write of partitions by its receipt, and by its key alone.
func (c *cluster) lookUpKeys(partitions ...uint64) map[string]lookupResult {
	results := map[string]lookupResult{}
	c.mutex.Lock()
	for _, op := range c.record.Operations {
		if op.Receipt != nil && slices.Contains(partitions, op.Receipt.Partition) {
			results[op.Key], results[formatReceiptLine(op)] = lookupResult{Key: op.Key}, lookupResult{Key: op.Key}
		}
	}
	c.mutex.Unlock()
	lines, path := slices.Sorted(maps.Keys(results)), filepath.Join(c.directory, "keys.txt")
	require.NoError(c.t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	var output struct{ Keys []lookupResult }
	_, text := c.runCommand(&output, "diagnose", "--keys", path)
	require.Equal(c.t, len(lines), len(output.Keys), "count of keys in %.500s", text)
	for index, result := range output.Keys {
		require.Equal(c.t, results[lines[index]].Key, result.Key, "key of line %q", lines[index])
		result.FromTime, result.ToTime = c.record.correctTime(result.FromTime), c.record.correctTime(result.ToTime)
		results[lines[index]] = result
	}
	return results
}

// lookUpApprovedKeys covers every approval of this cluster, which excludes those of a restore's source.
func (c *cluster) lookUpApprovedKeys() {
	approvals := c.record.Approvals[c.sourceApprovalCount:]
	var partitions []uint64
	for _, approved := range approvals {
		partitions = append(partitions, approved.Partition)
	}
	if len(partitions) > 0 {
		c.record.Lookups = append(c.record.Lookups, keyLookup{approvals, c.lookUpKeys(partitions...), false})
	}
}

func checkLookup(r *record, lookup keyLookup) []violation {
	deleted := listDeletedRanges(r, lookup)
	for _, write := range r.Operations {
		if write.Receipt == nil {
			continue
		}
		byReceipt, found := lookup.Results[formatReceiptLine(write)]
		if !found {
			continue
		}
		byKey, partition := lookup.Results[write.Key], write.Receipt.Partition
		coversWrite := func(a approval) bool { return a.Partition == partition && a.coversWrite(write) }
		isLost := slices.ContainsFunc(lookup.Approvals, coversWrite)
		isInLostBlock := slices.ContainsFunc(deleted[partition], func(keys keyRange) bool { return keys.containsKey(write.Key) })
		kind := ""
		switch {
		case isLost && !byReceipt.AtRisk:
			kind = "lost_receipt_called_safe"
		case (isLost || isInLostBlock) && !byKey.AtRisk:
			kind = "lost_key_called_safe"
		case isLost && byKey.Match == "partition" &&
			(r.Start.Add(write.Return).Before(byKey.FromTime) || r.Start.Add(write.Call).After(byKey.ToTime)):
			kind = "write_outside_lookup_time"
		case byReceipt.Match == "receipt" && !slices.ContainsFunc(r.Approvals, coversWrite):
			kind = "retained_receipt_called_lost"
		}
		if kind != "" {
			return []violation{newViolation(kind, r.Start, write, byReceipt, byKey)}
		}
	}
	return checkLookupOfAbsentKeys(r, lookup)
}

// checkLookupOfAbsentKeys verifies that the last receipt of a key that an approved block has made absent is at risk.
func checkLookupOfAbsentKeys(r *record, lookup keyLookup) []violation {
	for _, approved := range lookup.Approvals {
		if len(approved.Loss.KeyRanges) == 0 || len(r.getApprovals(approved.Partition)) > 1 {
			continue // With several approvals, the cause of an absence is ambiguous.
		}
		lastWrites := map[string]operation{}
		for _, op := range r.Operations {
			if op.Outcome != succeeded || r.getPartition(op.Key) != approved.Partition || !approved.coversKey(op.Key) {
				continue
			}
			last := lastWrites[op.Key]
			if !op.isRead() && (last.Key == "" || last.Receipt != nil && (op.Receipt == nil || op.Receipt.Decree > last.Receipt.Decree)) {
				lastWrites[op.Key] = op // A write without a receipt ends the check of its key.
			} else if op.isRead() && op.Value == "" && last.Receipt != nil && last.Return < min(op.Call, approved.Call) {
				if result, found := lookup.Results[formatReceiptLine(last)]; found && !result.AtRisk {
					return []violation{newViolation("absent_key_called_safe", last, op)}
				}
			}
		}
	}
	return nil
}

// withPendingLookups returns a scenario that also looks up the keys before each approval.
func withPendingLookups(runFaults func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		c.looksUpPendingKeys = true
		runFaults(c)
	}
}

// replayCase is the history of a group of keys. Each step has commands without their key, separated by commas.
type replayCase struct{ kept, lost, afterApproval, duringReplay, expected string }

var replayCases = []replayCase{
	{kept: "SET kept", expected: "kept"},
	{afterApproval: "SET later", expected: "later"},
	{kept: "SET kept", afterApproval: "DEL"},
	{kept: "SET kept", lost: "SET lost", expected: "lost"},
	{kept: "SET kept", lost: "SET superseded,SET lost EX 3600", expected: "lost"},
	{kept: "SET kept", lost: "SET lost,DEL"},
	{kept: "SET kept", lost: "SET lost", afterApproval: "SET other NX", expected: "lost"},
	{lost: "SET lost", expected: "lost"},
	{lost: "SET lost PX 1"},
	{kept: "SET kept", lost: "SET lost", afterApproval: "SET later", expected: "later"},
	{kept: "SET kept", lost: "SET lost", afterApproval: "SET kept", expected: "kept"},
	{kept: "SET kept", lost: "SET lost", afterApproval: "EXPIRE 3600", expected: "lost"},
	{kept: "SET kept", lost: "DEL", afterApproval: "SET later", expected: "later"},
	{kept: "SET kept", lost: "SET lost", afterApproval: "DEL"},
	{kept: "SET kept", lost: "SET lost", afterApproval: "DELIFEQ kept"},
	{kept: "SET kept", lost: "SET lost", afterApproval: "SET later PX 1"},
	{kept: "SET kept", lost: "SET lost", afterApproval: "PEXPIREAT 1"},
	{lost: "SET lost", afterApproval: "DEL"},
	{lost: "SET lost", afterApproval: "SET later,DEL"},
	{lost: "SET lost", afterApproval: "SET later PX 1"},
	{lost: "SET lost", afterApproval: "SET later PXAT 1"},
	{kept: "SET kept", lost: "SET lost", duringReplay: "SET later", expected: "later"},
	{kept: "SET kept", lost: "DEL", duringReplay: "SET later", expected: "later"},
	{kept: "SET kept", lost: "SET lost", duringReplay: "DEL"},
	{lost: "SET lost", duringReplay: "DEL"},
}

const replayKeyCount = 40 // Of each case.

func (c *cluster) getReplayKeys(id uint64, caseIndex int) []string {
	return c.generateKeys(fmt.Sprint("replay:", caseIndex, ":"), id, replayKeyCount)
}

// runReplayStep sends the commands that selectStep returns for each case, in batches of batchSize keys.
func (c *cluster) runReplayStep(id uint64, batchSize int, selectStep func(replayCase) string) {
	for index, current := range replayCases {
		for command := range strings.SplitSeq(selectStep(current), ",") {
			if words := strings.Fields(command); len(words) > 0 {
				for keys := range slices.Chunk(c.getReplayKeys(id, index), batchSize) {
					c.requireReplies(newCommands(words[0], keys, words[1:]...))
				}
			}
		}
	}
}

func (c *cluster) verifyReplayedKeys(id uint64, getExpected func(replayCase) string) {
	c.t.Helper()
	for index, current := range replayCases {
		valueCounts := map[string]int{}
		for _, result := range c.requireReplies(newCommands("GET", c.getReplayKeys(id, index))) {
			valueCounts[result.Text]++
		}
		assert.Equal(c.t, map[string]int{getExpected(current): replayKeyCount}, valueCounts, "values of the keys of %+v", current)
	}
}

// newReplay returns a scenario that approves a stale copy, changes keys, runs runFaults, and replays the lost writes. With
// flushesLostWrites, the quarantine has them in tables instead of log entries.
func newReplay(flushesLostWrites bool, runFaults func(c *cluster, id uint64)) func(*cluster) {
	return func(c *cluster) {
		id, replicas := c.choosePartition()
		c.runReplayStep(id, replayKeyCount, func(r replayCase) string { return r.kept })
		c.waitUntilHealthy()
		c.createStaleCopy(id, replicas[0], "kill")
		c.runReplayStep(id, replayKeyCount, func(r replayCase) string { return r.lost })
		if flushesLostWrites {
			c.mergeTables(id)
		}
		c.runLocal("power-cut --torn nodes")
		c.requireUnproven(id, "only a dropped replica is up", replicas[0])
		require.Zero(c.t, c.approveLoss(id, *c.getDiagnosis(id).Loss), "exit code of the approval")
		c.restoreService()
		c.requireSuccess("PUT", append(c.getKeys(id), c.tableKeys...), c.nodes...) // The checker then rejects their lost values.
		c.runReplayStep(id, replayKeyCount, func(r replayCase) string { return r.afterApproval })
		c.verifyQuarantine(c.record.Approvals[0])
		runFaults(c, id)

		replay := []string{"quarantine", "replay", "--partition", fmt.Sprint(id)}
		c.requireExitCode(1, nil, "quarantine", "purge", "--partition", fmt.Sprint(id))
		interrupted, concurrent := c.newCommand(replay...), c.newCommand(replay...)
		require.NoError(c.t, interrupted.Start())
		require.NoError(c.t, concurrent.Start())
		time.AfterFunc(time.Duration(c.random.IntN(100))*time.Millisecond, func() { _ = interrupted.Process.Kill() }) // It may have exited.
		c.runReplayStep(id, 2, func(r replayCase) string { return r.duringReplay })
		_, _ = interrupted.Wait(), concurrent.Wait() // The next replay completes them.
		c.waitUntil("the replay succeeds", func() (bool, any) { return c.tryCommand(replay...) })
		c.verifyReplayedKeys(id, func(r replayCase) string { return r.expected })

		c.runReplayStep(id, replayKeyCount, func(replayCase) string { return "DEL" })
		runFaults(c, id)
		c.waitUntil("the second replay succeeds", func() (bool, any) { return c.tryCommand(replay...) })
		c.verifyReplayedKeys(id, func(replayCase) string { return "" })
		c.waitUntil("the purge succeeds", func() (bool, any) { return c.tryCommand("quarantine", "purge", "--partition", fmt.Sprint(id)) })
	}
}

// mergeTables overwrites most of the partition eight times.
func (c *cluster) mergeTables(id uint64) {
	c.tableKeys = c.generateKeys(bulkKeyPrefix, id, 200)
	for range 8 {
		c.requireSuccess("PUT", c.tableKeys, c.nodes...)
		c.runCommand(nil, "checkpoint", "--wait", "5s")
	}
}

func mergeAndCutPower(c *cluster, id uint64) {
	c.mergeTables(id)
	c.runLocal("power-cut --torn all")
	c.restoreService()
}

// runMetadataLossAfterApproval rebuilds the metadata after an approval. Its keys must stay at risk, and its writes in quarantine.
func runMetadataLossAfterApproval(c *cluster) {
	runApprovedLoss(c)
	runMetadataLoss(c)
	c.restoreService()
	_, history := c.runCommand(nil, "history", "--partition", fmt.Sprint(c.record.Approvals[0].Partition))
	assert.Contains(c.t, history, c.record.Approvals[0].Loss.Token, "the proven rebuild has lost the approved report")
	c.lookUpApprovedKeys()
	c.verifyQuarantine(c.record.Approvals[0])
}
