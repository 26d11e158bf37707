package sim

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// shownReport is a loss report that an operator has read.
type shownReport struct {
	index triage.LossIndex
	// runs lists the survivors' runs, without those whose tables were damaged while they ran: no report can foresee that.
	runs []model.RunID
}

// safeKeyChecker requires that no key of one partition that `diagnose --keys` called safe before an approval is wrong or
// unreadable after it.
type safeKeyChecker struct {
	// shownByToken has the last report that was shown with each token.
	shownByToken map[string]*shownReport
	// approved is the report of the last seal, or nil if that is proven.
	approved    *shownReport
	damagedRuns []model.RunID
}

func (r *shownReport) isSafe(write *Call) bool {
	receipt := &api.Point{Ballot: write.Response.Ballot, Decree: write.Response.Decree}
	return !r.index.AssessKey(triage.KeyQuery{Key: api.Text(write.Key), Partition: write.Partition, Receipt: receipt}).AtRisk
}

// recordShownReports remembers the answers of `diagnose --keys` for diagnosis.
func (c *Cluster) recordShownReports(diagnosis *api.Diagnosis) {
	index := triage.NewLossIndex(diagnosis, nil)
	index.AddUnexaminedPartitions(diagnosis, nil)
	for _, partition := range diagnosis.Partitions {
		if partition.Loss == nil {
			continue
		}
		state, shown := &c.checker.partitions[partition.ID].safeKeys, &shownReport{index: index}
		for _, node := range c.Nodes {
			isSurvivor := slices.ContainsFunc(partition.Survivors, func(survivor api.Survivor) bool { return survivor.Node == node.Address().String() })
			if isSurvivor && node.run != nil {
				shown.runs = append(shown.runs, node.run.id)
			}
		}
		if state.shownByToken == nil {
			state.shownByToken = map[string]*shownReport{}
		}
		state.shownByToken[partition.Loss.Token] = shown
	}
}

// recordTableDamage follows damage to a table of partition, on any of the nodes.
func (c *Cluster) recordTableDamage(partition model.PartitionID) {
	c.RequireReadableSafeKeys()
	state := &c.checker.partitions[partition].safeKeys
	for _, node := range c.Nodes {
		if node.run != nil {
			state.damagedRuns = append(state.damagedRuns, node.run.id)
		}
	}
}

// RequireReadableSafeKeys enables the check of reads for a script that damages no table of a running node.
func (c *Cluster) RequireReadableSafeKeys() { c.checker.knowsTableDamage = true }

// checkLostWrite requires that the approved report did not call write safe.
func (c *Cluster) checkLostWrite(token string, write *Call) {
	if shown := c.checker.partitions[write.Partition].safeKeys.shownByToken[token]; shown != nil && shown.isSafe(write) {
		c.failf("P1: decree %d of key %q was reported as safe, and the approval has lost it", write.Response.Decree, write.Key)
	}
}

// checkDamagedRead requires that the approved report did not call the key of read safe, while one of its survivors serves.
func (c *Cluster) checkDamagedRead(read *Call) {
	if read.Operation != wire.OperationGet || read.Response.Status != wire.StatusDamaged || !c.checker.knowsTableDamage || c.GetRecord(read.Partition) == nil {
		return
	}
	truth, server := &c.checker.partitions[read.Partition], c.GetRecord(read.Partition).FindServer()
	shown := truth.safeKeys.approved
	if shown == nil || server == nil || !slices.Contains(shown.runs, server.Run) || slices.Contains(truth.safeKeys.damagedRuns, server.Run) {
		return
	}
	c.Coverage["unreadable key after an approval"]++
	isInApprovedBlock := slices.ContainsFunc(truth.approvedRanges, func(keys model.KeyRange) bool { return keys.Contains([]byte(read.Key)) })
	if !isInApprovedBlock && slices.ContainsFunc(truth.acknowledged, func(write *Call) bool { return write.Key == read.Key && shown.isSafe(write) }) {
		c.failf("P1: key %q was reported as safe, and is unreadable after the approval", read.Key)
	}
}
