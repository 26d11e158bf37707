package meta

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/recovery"
)

const (
	// surveyTimeout is how long a diagnosis waits for a live node's evidence.
	surveyTimeout = 600 * time.Millisecond
	// listedDropHistoryLength bounds each partition's drop history in a diagnosis of the whole cluster.
	listedDropHistoryLength = 4
)

// finding is the decision that unfenced evidence supports for record.
type finding struct {
	record   *proto.Record
	decision recovery.Decision
}

// surveyPartitions evaluates partitions with one request to each live node. It fences nothing.
func (l *Leader) surveyPartitions(partitions []proto.PartitionID, done func(findings []finding, silent []proto.NodeID, err error)) {
	findings := make([]finding, len(partitions))
	saved := make([]proto.Decree, len(partitions))
	evidence := make([][]proto.Evidence, len(partitions))
	items := make([][]proto.FenceItem, len(l.sessions))
	for index, partition := range partitions {
		record := l.getRecord(partition)
		findings[index].record, saved[index] = record, l.state.Partitions[partition].Committed
		for _, holder := range record.Copies {
			items[holder.Node] = append(items[holder.Node], proto.FenceItem{Partition: partition, Epoch: record.Epoch})
		}
	}
	var nodes []proto.NodeID
	for _, session := range l.sessions {
		if session.live && len(items[session.node]) > 0 {
			nodes = append(nodes, session.node)
		}
	}
	id := l.newReplyID()
	l.askNodes(id, nodes, func(node proto.NodeID) proto.Message {
		return &proto.Fence{Run: l.getRun(node), Survey: id, Items: items[node]}
	}, surveyTimeout, func(_ proto.NodeID, message proto.Message) {
		if reply, isEvidence := message.(*proto.FenceReply); isEvidence {
			for _, item := range reply.Evidence {
				if index, found := slices.BinarySearch(partitions, item.Partition); found {
					evidence[index] = append(evidence[index], item)
				}
			}
		}
	}, func(silent []proto.NodeID, err error) {
		for index := range findings {
			findings[index].decision = l.evaluateEvidence(findings[index].record, saved[index], evidence[index])
		}
		done(findings, silent, err)
	})
}

// evaluateEvidence decides on unfenced evidence. The copies of a serving partition answer at different times, so under
// load they would seem to contradict each other: there the server's evidence decides, and the rest is only listed.
func (l *Leader) evaluateEvidence(record *proto.Record, savedCommitted proto.Decree, evidence []proto.Evidence) recovery.Decision {
	decision := recovery.Decide(record, savedCommitted, evidence)
	server := l.getActiveServer(record.Partition)
	isFromServer := func(item proto.Evidence) bool { return server != nil && item.Member == server.GetMember() }
	if index := slices.IndexFunc(evidence, isFromServer); index >= 0 {
		survivors := decision.Survivors
		decision = recovery.Decide(record, savedCommitted, evidence[index:index+1])
		decision.Survivors = survivors
		decision.WaitingFor = slices.DeleteFunc(decision.WaitingFor, func(node proto.NodeID) bool { return l.getSession(node).live })
	}
	return decision
}

// Diagnose evaluates one partition or, if partition is nil, each that is dead or has lost blocks.
func (l *Leader) Diagnose(partition *proto.PartitionID, done func(admin.Diagnosis, error)) {
	historyLimit := 0
	if partition == nil {
		historyLimit = listedDropHistoryLength
	}
	l.DiagnoseBriefly(partition, func(diagnosis admin.Diagnosis, err error) {
		for index := range diagnosis.Partitions {
			listed := &diagnosis.Partitions[index]
			listed.DropHistory = l.getDropHistory(listed.ID, historyLimit)
		}
		done(diagnosis, err)
	})
}

// DiagnoseBriefly is Diagnose without the drop histories, which are half of its size.
func (l *Leader) DiagnoseBriefly(partition *proto.PartitionID, done func(admin.Diagnosis, error)) {
	var partitions []proto.PartitionID
	if partition != nil {
		partitions = append(partitions, *partition)
	} else {
		for index := range l.partitions {
			if id := proto.PartitionID(index); l.getActiveServer(id) == nil || l.partitions[id].lostBlocksUntil > l.now {
				partitions = append(partitions, id)
			}
		}
	}
	l.surveyPartitions(partitions, func(findings []finding, silent []proto.NodeID, err error) {
		diagnosis := admin.Diagnosis{
			Partitions: make([]admin.PartitionDiagnosis, 0, len(findings)), LocalErrors: l.listLocalErrors(),
			Unresponsive: l.getNodeNames(silent),
		}
		for index := range findings {
			found := &findings[index]
			if partition != nil || found.decision.Loss != nil || l.getActiveServer(found.record.Partition) == nil {
				diagnosis.Partitions = append(diagnosis.Partitions, l.describeFinding(found))
			}
		}
		done(diagnosis, err)
	})
}

func (l *Leader) describeFinding(found *finding) admin.PartitionDiagnosis {
	record, decision := found.record, &found.decision
	// A node that was wiped or decommissioned has nothing to bring back.
	waitingFor := slices.DeleteFunc(slices.Clone(decision.WaitingFor), func(node proto.NodeID) bool {
		stored := l.state.GetNode(node)
		return stored.Decommissioned || decision.GetVerdict() == recovery.VerdictUnproven && !record.Sealed &&
			!slices.Contains(record.WriteSet, proto.Member{Node: node, Generation: stored.Generation})
	})
	if decision.Loss == nil && len(decision.Survivors) == 0 {
		for _, holder := range record.Copies {
			waitingFor = append(waitingFor, holder.Node) // The partition is empty, so any of them can serve it.
		}
	}
	diagnosis := DescribeDecision(record, decision, l.GetNodeName)
	diagnosis.State, diagnosis.Reason = l.GetPartitionState(record.Partition).String(), l.explainDecision(record, decision)
	for _, holder := range record.Copies {
		if session := l.getSession(holder.Node); session.live && session.stats.LocalError != "" {
			diagnosis.Reason += fmt.Sprintf("; %s has a local error: %s", l.GetNodeName(holder.Node), session.stats.LocalError)
		}
	}
	diagnosis.WaitingFor = l.getNodeNames(waitingFor)
	diagnosis.Loss = describeLoss(l.completeLoss(record, decision.Loss), decision.Point)
	return diagnosis
}

// DescribeDecision returns the fields of a diagnosis that need neither a leader nor the partition's history.
func DescribeDecision(record *proto.Record, decision *recovery.Decision, getNodeName func(proto.NodeID) string) admin.PartitionDiagnosis {
	diagnosis := admin.PartitionDiagnosis{
		ID: record.Partition, Verdict: decision.GetVerdict(), Rule: string(decision.Rule), Sealed: record.Sealed,
		Survivors: describeSurvivors(summarizeSurvivors(decision.Survivors), getNodeName),
		Loss:      describeLoss((*StoredLoss)(decision.Loss), decision.Point),
	}
	if decision.Problem == recovery.ProblemNone {
		diagnosis.RecoveryPoint = new(toPoint(decision.Point))
	}
	return diagnosis
}

// explainDecision says in one sentence which rule decided.
func (l *Leader) explainDecision(record *proto.Record, decision *recovery.Decision) string {
	var members, witnesses, verified, others []string
	for _, member := range record.WriteSet {
		members = append(members, l.GetNodeName(member.Node))
	}
	for _, survivor := range decision.Survivors {
		name := l.GetNodeName(survivor.Member.Node)
		switch {
		case survivor.Witness:
			witnesses = append(witnesses, name)
			if survivor.Tail == proto.TailVerified {
				verified = append(verified, name)
			}
		case slices.Contains(members, name) && survivor.Tail == proto.TailUnbounded:
			others = append(others, name+" has lost log records, so it is no witness")
		case slices.Contains(members, name):
			others = append(others, name+" came back with a wiped or restored disk")
		default:
			others = append(others, name+l.explainDeparture(record.Partition, survivor.Member.Node))
		}
	}
	join := func(names []string) string { return strings.Join(names, ", ") }
	var reason string
	switch point := decision.Point.Decree; {
	case len(decision.Survivors) == 0 && decision.Problem != recovery.ProblemNone:
		reason = fmt.Sprintf("no copy is reachable; the last write set is %s", join(members))
	case decision.Problem == recovery.ProblemNoWitness:
		reason = fmt.Sprintf("%s; the last write set is %s, and no witness from it has answered", strings.Join(others, "; "), join(members))
	case decision.Problem == recovery.ProblemMissingCopy:
		reason = "the record was rebuilt from the replicas, and a copy that may hold later writes is absent or was wiped"
	case decision.Problem == recovery.ProblemLoneWitness:
		reason = fmt.Sprintf("%s is the only witness, and it lost power, so its disk may have dropped acknowledged writes; "+
			"a proof needs a second witness from %s", witnesses[0], join(members))
		reason = strings.Join(append([]string{reason}, others...), "; ")
	case decision.Problem == recovery.ProblemBelowFloor:
		reason = fmt.Sprintf("decree %d is known to be committed, but the logs of the witnesses %s end before it",
			decision.Floor, join(witnesses))
	case decision.Problem == recovery.ProblemSealNotReached:
		reason = fmt.Sprintf("the history is sealed at decree %d, and the survivors reach only decree %d", decision.Loss.Last, point)
		reason = strings.Join(append(others, reason), "; ")
	case decision.Problem == recovery.ProblemDamagedEntry:
		reason = fmt.Sprintf("the entry after decree %d is intact on no survivor, and the history reaches decree %d",
			point, decision.Loss.Last)
	case decision.Loss != nil:
		return fmt.Sprintf("no reachable copy can supply %d of the table blocks; the partition's other keys are complete",
			len(decision.Loss.Blocks))
	case len(decision.Survivors) == 0:
		return "the partition is sealed empty, and none of its nodes is up"
	case decision.Rule == recovery.RuleSeal:
		return fmt.Sprintf("the history is sealed at decree %d, and the survivors hold all of it", point)
	case decision.Rule == recovery.RuleAllCopies:
		return fmt.Sprintf("the record was rebuilt from the replicas, every copy has answered, and the longest ends at decree %d", point)
	case decision.Rule == recovery.RuleVerifiedTail:
		return fmt.Sprintf("a witness with a verified tail (%s) shows that no committed write is beyond decree %d", join(verified), point)
	default:
		return fmt.Sprintf("at most one of the witnesses %s can have lost writes, and their longest history ends at decree %d",
			join(witnesses), point)
	}
	hasEveryApproval := func(survivor recovery.Survivor) bool {
		return survivor.Checkpoint.Decree <= decision.Point.Decree && survivor.AcceptedBlockCount >= len(record.AcceptedBlocks)
	}
	if decision.Point.Decree == 0 {
		reason += "; an approval restarts the partition EMPTY"
	} else if record.HasApprovalWithoutDeletion() && !slices.ContainsFunc(decision.Survivors, hasEveryApproval) {
		reason += "; the decrees at risk may include the deletion of approved lost blocks, " +
			"whose keys would then RETURN with their values in the best copy"
	}
	return reason
}

// explainDeparture completes a sentence about a survivor that is not in the last write set.
func (l *Leader) explainDeparture(partition proto.PartitionID, node proto.NodeID) string {
	for _, event := range slices.Backward(l.state.Partitions[partition].GetEvents()) {
		if slices.Contains(event.Dropped, node) {
			return fmt.Sprintf(" left the write set at epoch %d (ballot %d), and may lack the writes after that", event.Epoch, event.Ballot)
		}
	}
	return " is not in the last write set"
}

// completeLoss adds to loss the end of the time window, which for the decree limit only the leader can tell.
func (l *Leader) completeLoss(record *proto.Record, loss *recovery.Loss) *StoredLoss {
	if loss == nil {
		return nil
	}
	stored := StoredLoss(*loss)
	if history := l.state.Partitions[record.Partition].GetEvents(); stored.FromTime == 0 && len(history) > 0 && history[0].Epoch <= 2 {
		stored.FromTime = history[0].Time // The partition was first opened then.
	}
	if stored.ToTime == 0 {
		stored.ToTime = l.driver.GetWallTime()
		if primary := record.FindServer(); primary != nil && loss.Source == recovery.SourceDecreeLimit {
			session := l.getSession(primary.Node)
			renewedAt := session.renewedAt
			if primary.Run != l.getRun(primary.Node) {
				renewedAt = session.formerRenewedAt
			}
			stored.ToTime -= int64(max(0, l.now-l.addDrift(renewedAt, l.cluster.Settings.IsolationTimeout)))
		}
	}
	return &stored
}

func describeLoss(loss *StoredLoss, kept proto.Position) *admin.Loss {
	if loss == nil {
		return nil
	}
	described := &admin.Loss{
		BestCopy: toPoint(kept), FirstDecree: loss.First, LastDecree: loss.Last,
		LastDecreeSource: loss.Source, CommittedThrough: loss.CommittedThrough,
		FromTime: toTime(loss.FromTime), ToTime: toTime(loss.ToTime),
		Keys: []admin.Text{}, KeyRanges: []admin.KeyRange{}, Token: loss.Token,
	}
	for _, key := range loss.Keys {
		described.Keys = append(described.Keys, key)
	}
	for _, block := range loss.Blocks {
		described.KeyRanges = append(described.KeyRanges, admin.KeyRange{
			Start: block.Keys.Start, End: block.Keys.End,
			File: fmt.Sprintf("%d-%d-%d", block.File.Ballot, block.File.Sequence, block.File.Part), Block: block.Block,
		})
	}
	return described
}

func describeSurvivors(summaries []SurvivorSummary, getNodeName func(proto.NodeID) string) []admin.Survivor {
	survivors := make([]admin.Survivor, len(summaries))
	for index, summary := range summaries {
		survivors[index] = admin.Survivor{
			Node: getNodeName(summary.Node), Ballot: summary.Ballot, Committed: summary.Committed, Prepared: summary.Prepared,
			Witness: summary.Witness, TailVerified: summary.TailVerified, DamagedEntries: summary.DamagedEntries,
		}
	}
	return survivors
}
