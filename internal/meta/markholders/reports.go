package markholders

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// DescribeProofs adds to diagnosis the nodes whose return would permit a proof by remote mark.
func (t *Tracker) DescribeProofs(record *model.Record, decision *recovery.Decision, diagnosis *api.PartitionDiagnosis) {
	if decision.Problem != recovery.ProblemNoWitness && decision.Problem != recovery.ProblemLoneWitness {
		return
	}
	for _, member := range record.WriteSet {
		name, stored := t.cluster.GetNodeName(member.Node), t.cluster.State.GetNode(member.Node)
		run := stored.FindMarkedRun(record.FindCopy(member.Node).Run)
		isWitness := slices.ContainsFunc(decision.Survivors, func(s recovery.Survivor) bool { return s.Witness && s.Member == member })
		mayBecomeWitness := decision.Problem == recovery.ProblemNoWitness && slices.Contains(diagnosis.WaitingFor, name)
		if run == nil || t.verdicts[run.Run] == recovery.MarkMissed || !isWitness && !mayBecomeWitness {
			continue
		}
		var holders []string
		hasLiveHolder := t.verdicts[run.Run] == recovery.MarkReached
		for _, holder := range t.ListUnheardHolders(run) {
			if node := holder.Member.Node; !t.cluster.State.GetNode(node).Decommissioned && !slices.Contains(record.WriteSet, holder.Member) {
				holders, hasLiveHolder = append(holders, t.cluster.GetNodeName(node)), hasLiveHolder || t.cluster.IsLive(node)
			}
		}
		switch {
		case isWitness && len(holders) > 0:
			diagnosis.Reason += "; the remote mark on one of " + strings.Join(holders, ", ") + " would do too"
			diagnosis.WaitingFor, diagnosis.MarkProofs = append(diagnosis.WaitingFor, holders...), slices.Collect(slices.Chunk(holders, 1))
		case hasLiveHolder:
			diagnosis.MarkProofs = append(diagnosis.MarkProofs, []string{name})
		default:
			for _, holder := range holders {
				diagnosis.MarkProofs = append(diagnosis.MarkProofs, []string{name, holder})
			}
		}
	}
}

// ListAlarms returns an alarm for each node whose newest ended run with holders has missed a mark.
func (t *Tracker) ListAlarms() (alarms []string) {
	for node := range t.cluster.State.Nodes {
		for _, run := range slices.Backward(t.cluster.State.Nodes[node].MarkedRuns) {
			if t.verdicts[run.Run] == recovery.MarkMissed && run.Generation == t.cluster.State.Nodes[node].Generation &&
				!t.cluster.State.Nodes[node].Decommissioned {
				alarms = append(alarms, t.cluster.DescribeMissedMark(model.NodeID(node)))
			}
			if run.End != 0 {
				break
			}
		}
	}
	return alarms
}

// DescribeMissingHolders returns the cause of a condition if node's run has fewer holders than the setting and its peers permit, or "".
func (t *Tracker) DescribeMissingHolders(node model.NodeID) string {
	count, expectedCount := len(t.cluster.State.GetNode(node).GetMarkHolders()), min(t.getNodeState(node).expectedCount, t.cluster.GetHolderLimit())
	if count >= expectedCount || !t.cluster.IsLive(node) || !t.getNodeState(node).isEnabled {
		return ""
	}
	if expectedCount = min(expectedCount, len(t.listPeers(node, expectedCount))); count >= expectedCount {
		return ""
	}
	return fmt.Sprintf("the node has %d of %d mark holders, so it may not prove its partitions alone after a power cut; "+
		"check the disks and links of its peers", count, expectedCount)
}

// ListHolderNames returns the names of the holders of node's last run.
func (t *Tracker) ListHolderNames(node model.NodeID) (names []string) {
	for _, holder := range t.cluster.State.GetNode(node).GetMarkHolders() {
		names = append(names, t.cluster.GetNodeName(holder.Member.Node))
	}
	return names
}
