package meta

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// surveyTimeout is how long a diagnosis waits for a live node's evidence.
	surveyTimeout = 600 * time.Millisecond
	// listedDropHistoryLength bounds each partition's drop history in a diagnosis of the whole cluster.
	listedDropHistoryLength = 4

	causeReplacedDisk = "runs on another disk than before"
)

// finding is the decision that unfenced evidence supports for record.
type finding struct {
	record   *model.Record
	decision recovery.Decision
}

// surveyPartitions evaluates partitions with one request to each live node. It fences nothing. silent lists the nodes
// without complete evidence.
func (l *Leader) surveyPartitions(partitions []model.PartitionID, done func(findings []finding, silent []model.NodeID, err error)) {
	findings := make([]finding, len(partitions))
	saved := make([]model.Decree, len(partitions))
	evidence := make([][]model.Evidence, len(partitions))
	items := make([][]wire.FenceItem, len(l.sessions))
	for index, partition := range partitions {
		record := l.getRecord(partition)
		findings[index].record, saved[index] = record, l.partitions[partition].GetKnownCommitted(&l.state.Partitions[partition])
		for _, holder := range record.Copies {
			items[holder.Node] = append(items[holder.Node], wire.FenceItem{Partition: partition, Epoch: record.Epoch})
		}
	}
	var nodes, incomplete []model.NodeID
	for _, session := range l.sessions {
		if session.isLive() && len(items[session.node]) > 0 {
			nodes = append(nodes, session.node)
		}
	}
	id := l.newReplyID()
	l.askNodes(id, nodes, func(node model.NodeID) wire.Message {
		return l.newSurvey(node, id, items[node])
	}, surveyTimeout, func(node model.NodeID, message wire.Message) {
		if reply, isEvidence := message.(*wire.FenceReply); isEvidence {
			if reply.HasUnreadFiles {
				incomplete = append(incomplete, node)
			}
			for _, item := range reply.Evidence {
				if index, found := slices.BinarySearch(partitions, item.Partition); found {
					evidence[index] = append(evidence[index], item)
				}
			}
		}
	}, func(silent []model.NodeID, err error) {
		silent = slices.Concat(silent, incomplete)
		slices.Sort(silent)
		for index := range findings {
			if current := l.getRecord(partitions[index]); findings[index].record.Sealed && !current.Sealed {
				// The partition has opened during the survey, so its new writes would seem to contradict the seal.
				findings[index].record, saved[index] = current, 0
				for item := range evidence[index] {
					evidence[index][item].Epoch = current.Epoch
				}
			}
			findings[index].decision = l.evaluateEvidence(findings[index].record, saved[index], evidence[index])
		}
		if err != nil {
			done(findings, silent, err)
		} else {
			l.addArchiveToSurvey(findings, evidence, func(err error) { done(findings, silent, err) })
		}
	})
}

// evaluateEvidence decides on unfenced evidence. The copies of a serving partition answer at different times, so under
// load they would seem to contradict each other: there the server's evidence decides, and the rest is only listed.
func (l *Leader) evaluateEvidence(record *model.Record, savedCommitted model.Decree, evidence []model.Evidence) recovery.Decision {
	decision := recovery.DecideWithMarks(record, savedCommitted, evidence, l.marks.verdicts)
	server := l.getActiveServer(record.Partition)
	isFromServer := func(item model.Evidence) bool { return server != nil && item.Member == server.GetMember() }
	if index := slices.IndexFunc(evidence, isFromServer); index >= 0 {
		survivors := decision.Survivors
		decision = recovery.DecideWithMarks(record, savedCommitted, evidence[index:index+1], l.marks.verdicts)
		decision.Survivors = survivors
		decision.WaitingFor = slices.DeleteFunc(decision.WaitingFor, func(node model.NodeID) bool {
			return l.getSession(node).isLive() && l.explainUnaskedCopy(server.Node, node) == ""
		})
		if decision.Loss != nil && len(decision.Loss.Blocks) > 0 && len(l.state.GetNode(server.Node).FormerDisks) > 0 {
			decision.WaitingFor = append(decision.WaitingFor, server.Node)
			slices.Sort(decision.WaitingFor)
		}
	}
	return decision
}

// explainUnaskedCopy returns why a live node may have data that server has failed to get from it, or "".
func (l *Leader) explainUnaskedCopy(server, node model.NodeID) string {
	switch {
	case l.isImpaired(node) || l.detector.HasReportedSilence(server, node):
		return "runs, but the primary cannot rely on its answers"
	case len(l.state.GetNode(node).FormerDisks) > 0:
		return causeReplacedDisk
	default:
		return ""
	}
}

// Diagnose evaluates one partition or, if partition is nil, each that is dead or has lost blocks.
func (l *Leader) Diagnose(partition *model.PartitionID, done func(api.Diagnosis, error)) {
	historyLimit := 0
	if partition == nil {
		historyLimit = listedDropHistoryLength
	}
	l.DiagnoseBriefly(partition, func(diagnosis api.Diagnosis, err error) {
		for index := range diagnosis.Partitions {
			listed := &diagnosis.Partitions[index]
			listed.DropHistory = l.GetDropHistory(listed.ID, historyLimit)
		}
		done(diagnosis, err)
	})
}

// mayHaveLostBlocks reports whether a report of a lost block is current, or has expired only because the server is silent.
// A silent node counts as live for longer than the lease after which its report expires.
func (l *Leader) mayHaveLostBlocks(partition model.PartitionID) bool {
	expiresAt := l.partitions[partition].LostBlocksUntil
	if expiresAt == 0 || l.hasLostBlocks(partition) {
		return expiresAt != 0
	}
	server := l.getReportedServer(partition)
	return server != nil && l.getSession(server.Node).heardAt < expiresAt-l.cluster.Settings.Lease/2
}

// listDiagnosedPartitions returns partition or, if that is nil, each that is dead or has lost blocks.
func (l *Leader) listDiagnosedPartitions(partition *model.PartitionID) (partitions []model.PartitionID) {
	if partition != nil {
		return []model.PartitionID{*partition}
	}
	for index := range l.partitions {
		if id := model.PartitionID(index); l.getReportedServer(id) == nil || l.mayHaveLostBlocks(id) {
			partitions = append(partitions, id)
		}
	}
	return partitions
}

// addUnreportedPartitions returns the sorted union of listed and the partitions whose server has had no occasion to report its lost
// blocks: it has sent no periodic heartbeat since it applied the partition's record, or it may still be verifying an approved copy.
func (l *Leader) addUnreportedPartitions(listed []model.PartitionID) []model.PartitionID {
	all := slices.Clone(listed)
	for index := range l.partitions {
		id := model.PartitionID(index)
		if server := l.getReportedServer(id); server != nil && l.getRecord(id).Revision.IsAfter(l.getSession(server.Node).changesRevision) {
			all = append(all, id)
		} else if isSealedByApproval(l.getRecord(id)) {
			all = append(all, id)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// DiagnoseBriefly is Diagnose without the drop histories, which are half of its size.
func (l *Leader) DiagnoseBriefly(partition *model.PartitionID, done func(api.Diagnosis, error)) {
	l.requestTableVerification(partition)
	listed := l.listDiagnosedPartitions(partition)
	surveyed := listed
	if partition == nil {
		surveyed = l.addUnreportedPartitions(listed)
	}
	l.surveyPartitions(surveyed, func(findings []finding, silent []model.NodeID, err error) {
		diagnosis := api.Diagnosis{
			Partitions: make([]api.PartitionDiagnosis, 0, len(findings)), LocalErrors: l.listLocalErrors(),
			Unresponsive: l.GetNodeNames(silent), Provenance: l.getProvenance(), Conditions: l.GetStatus().Conditions,
			Unconfirmed: l.explainUnconfirmedWrites(partition),
		}
		for index := range findings {
			found := &findings[index]
			if server := l.findSilentServer(found); server != nil {
				// A server that has connected during the survey was not asked.
				if name := l.GetNodeName(server.Node); !slices.Contains(diagnosis.Unresponsive, name) {
					diagnosis.Unresponsive = append(diagnosis.Unresponsive, name)
				}
				if partition != nil {
					diagnosis.Partitions = append(diagnosis.Partitions, l.describeSilentServer(found, server))
				}
				continue
			}
			if isVerifyingApprovedCopy(found) {
				diagnosis.Unverified = append(diagnosis.Unverified, found.record.Partition)
			}
			// A serving partition whose server gave no evidence may seem to have lost decrees.
			_, isListed := slices.BinarySearch(listed, found.record.Partition)
			hasLoss := found.decision.Loss != nil && (isListed || len(found.decision.Loss.Blocks) > 0)
			if partition != nil || hasLoss || l.getReportedServer(found.record.Partition) == nil {
				diagnosis.Partitions = append(diagnosis.Partitions, l.describeFinding(found))
			}
		}
		done(diagnosis, err)
	})
}

// findSilentServer returns the active server of found if the decision lacks its evidence, and has a problem.
// Such a partition serves, so the decrees of that loss report are not at risk.
func (l *Leader) findSilentServer(found *finding) *model.Copy {
	server := l.getActiveServer(found.record.Partition)
	if server == nil || found.decision.Problem == recovery.ProblemNone ||
		slices.ContainsFunc(found.decision.Survivors, func(survivor recovery.Survivor) bool { return survivor.Member.Node == server.Node }) {
		return nil
	}
	return server
}

// describeSilentServer returns a diagnosis of found that has neither a recovery point nor a loss report.
func (l *Leader) describeSilentServer(found *finding, server *model.Copy) api.PartitionDiagnosis {
	diagnosis := report.DescribeDecision(found.record, &found.decision, l.GetNodeName)
	diagnosis.State, diagnosis.Loss = l.GetPartitionState(found.record.Partition).String(), nil
	diagnosis.Reason = l.GetNodeName(server.Node) + " serves the partition, and sent no evidence in time: diagnose again"
	diagnosis.WaitingFor = l.GetNodeNames([]model.NodeID{server.Node})
	return diagnosis
}

func (l *Leader) describeFinding(found *finding) api.PartitionDiagnosis {
	record, decision := found.record, &found.decision
	// A node that is decommissioned, or that last started on an empty mount point, may still have its copy.
	waitingFor := slices.Clone(decision.WaitingFor)
	if decision.Loss == nil && len(decision.Survivors) == 0 {
		for _, holder := range record.Copies {
			waitingFor = append(waitingFor, holder.Node) // The partition is empty, so any of them can serve it.
		}
	}
	diagnosis := report.DescribeDecision(record, decision, l.GetNodeName)
	diagnosis.State, diagnosis.Reason = l.GetPartitionState(record.Partition).String(), l.ExplainDecision(record, decision)
	for _, holder := range record.Copies {
		if session := l.getSession(holder.Node); session.isLive() && session.stats.LocalError != "" {
			diagnosis.Reason += fmt.Sprintf("; %s has a local error: %s", l.GetNodeName(holder.Node), session.stats.LocalError)
		}
	}
	l.describeRunningNodes(found, &diagnosis)
	diagnosis.Reason += l.explainArchive(found)
	diagnosis.WaitingFor = l.GetNodeNames(waitingFor)
	l.describeMarkProofs(record, decision, &diagnosis)
	diagnosis.Loss = l.AddOwnBallots(record, report.DescribeLoss(l.completeLoss(record, decision), decision.Point))
	report.AddUnreadableKeys(diagnosis.Loss, record, decision)
	if l.needsArchiveWaiver(found) {
		diagnosis.Loss.Token += api.ArchiveWaiverSuffix
	}
	return diagnosis
}

// describeRunningNodes adds to diagnosis why found waits for nodes that are live.
func (l *Leader) describeRunningNodes(found *finding, diagnosis *api.PartitionDiagnosis) {
	server := l.getActiveServer(found.record.Partition)
	for _, node := range found.decision.WaitingFor {
		if !l.getSession(node).isLive() {
			continue
		}
		name, cause := l.GetNodeName(node), ""
		if diagnosis.Running = append(diagnosis.Running, name); server != nil {
			cause = l.explainUnaskedCopy(server.Node, node)
		}
		if cause != "" {
			diagnosis.Reason += "; " + name + " " + cause
		}
		if cause == causeReplacedDisk {
			diagnosis.ReplacedDisks = append(diagnosis.ReplacedDisks, name)
		}
	}
}
