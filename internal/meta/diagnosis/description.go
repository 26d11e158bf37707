package diagnosis

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// findSilentServer returns the active server of found if the decision lacks its evidence, and has a problem.
// Such a partition serves, so the decrees of that loss report are not at risk.
func (s *Surveyor) findSilentServer(found *Evaluation) *model.Copy {
	server := s.partitions.GetActiveServer(found.Record.Partition)
	if server == nil || found.Decision.Problem == recovery.ProblemNone ||
		slices.ContainsFunc(found.Decision.Survivors, func(survivor recovery.Survivor) bool { return survivor.Member.Node == server.Node }) {
		return nil
	}
	return server
}

// HasLossReport reports whether a diagnosis of found shows a loss.
func (s *Surveyor) HasLossReport(found *Evaluation) bool {
	return found.Decision.Loss != nil && s.findSilentServer(found) == nil
}

// describeSilentServer returns a diagnosis of found that has neither a recovery point nor a loss report.
func (s *Surveyor) describeSilentServer(found *Evaluation, server *model.Copy) api.PartitionDiagnosis {
	diagnosis := report.DescribeDecision(found.Record, &found.Decision, s.GetNodeName)
	diagnosis.State, diagnosis.Loss = s.partitions.GetPartitionState(found.Record.Partition).String(), nil
	diagnosis.Reason = s.GetNodeName(server.Node) + " serves the partition, and sent no evidence in time: diagnose again"
	diagnosis.WaitingFor = s.GetNodeNames([]model.NodeID{server.Node})
	return diagnosis
}

func (s *Surveyor) DescribeEvaluation(found *Evaluation) api.PartitionDiagnosis {
	record, decision := found.Record, &found.Decision
	// A node that is decommissioned, or that last started on an empty mount point, may still have its copy.
	waitingFor := slices.Clone(decision.WaitingFor)
	if decision.Loss == nil && len(decision.Survivors) == 0 {
		for _, holder := range record.Copies {
			waitingFor = append(waitingFor, holder.Node) // The partition is empty, so any of them can serve it.
		}
	}
	diagnosis := report.DescribeDecision(record, decision, s.GetNodeName)
	diagnosis.State, diagnosis.Reason = s.partitions.GetPartitionState(record.Partition).String(), s.ExplainDecision(record, decision)
	if down := s.describePendingApproval(found, &diagnosis); len(down) > 0 {
		waitingFor = slices.Compact(slices.Sorted(slices.Values(slices.Concat(waitingFor, down))))
	}
	if diagnosis.AwaitsResume = s.State.Policy.Paused && decision.Loss == nil && decision.UsesArchive(); diagnosis.AwaitsResume {
		diagnosis.Reason += "; `rebuild pause` stops the copying of tables from the archive"
	}
	if diagnosis.AwaitsRestore = s.GetDefinition().AwaitsRestore; diagnosis.AwaitsRestore {
		diagnosis.Reason = api.ErrRestorePending.Error()
	}
	for _, holder := range record.Copies {
		if session := s.nodes.GetSession(holder.Node); session.IsLive() && session.GetStats().LocalError != "" {
			diagnosis.Reason += fmt.Sprintf("; %s has a local error: %s", s.GetNodeName(holder.Node), session.GetStats().LocalError)
		}
	}
	s.describeRunningNodes(found, &diagnosis)
	diagnosis.Reason += s.explainArchive(found)
	if diagnosis.RecoversAutomatically = decision.IsProvenByMarks && s.GetDefinition().Recovery != config.RecoveryManual; diagnosis.RecoversAutomatically {
		diagnosis.Reason += "; remote marks show that the best copy has every acknowledged write, so the partition recovers without an approval " +
			"a minute after the isolation timeout"
	}
	diagnosis.WaitingFor = s.GetNodeNames(waitingFor)
	diagnosis.FormerCopies = s.listFormerCopies(found)
	if diagnosis.Starting = s.listStartingNodes(slices.Concat(diagnosis.WaitingFor, diagnosis.FormerCopies)); len(diagnosis.Starting) > 0 {
		diagnosis.Reason += "; starting, and not in service yet: " + strings.Join(diagnosis.Starting, ", ")
	}
	s.marks.DescribeProofs(record, decision, &diagnosis)
	diagnosis.Loss = s.AddOwnBallots(record, report.DescribeLoss(s.CompleteLoss(record, decision), decision.Point))
	report.AddUnreadableKeys(diagnosis.Loss, record, decision)
	if decision.Loss != nil && decision.Loss.Source == recovery.SourceRemoteMark {
		diagnosis.Loss.DecreeLimit = record.DecreeLimit
	}
	if s.needsArchiveWaiver(found) {
		diagnosis.Loss.Token += api.ArchiveWaiverSuffix
	}
	return diagnosis
}

// listStartingNodes returns those of names that are not live, and say that they are starting.
func (s *Surveyor) listStartingNodes(names []string) (starting []string) {
	for _, name := range names {
		if session := s.nodes.FindSession(name); s.members.IsStarting(name) && session != nil && !session.IsLive() {
			starting = append(starting, name)
		}
	}
	return starting
}

// listFormerCopies returns the value of api.PartitionDiagnosis.FormerCopies.
func (s *Surveyor) listFormerCopies(found *Evaluation) (names []string) {
	if found.Decision.Loss == nil {
		return nil
	}
	for _, holder := range found.Record.Copies {
		mayReturn := !s.nodes.GetSession(holder.Node).IsLive() && !s.State.GetNode(holder.Node).Decommissioned
		if mayReturn && !slices.Contains(found.Decision.WaitingFor, holder.Node) {
			names = append(names, s.GetNodeName(holder.Node))
		}
	}
	return names
}

// describeRunningNodes adds to diagnosis why found waits for nodes that are live.
func (s *Surveyor) describeRunningNodes(found *Evaluation, diagnosis *api.PartitionDiagnosis) {
	server := s.partitions.GetActiveServer(found.Record.Partition)
	for _, node := range found.Decision.WaitingFor {
		if !s.nodes.GetSession(node).IsLive() {
			continue
		}
		name, cause := s.GetNodeName(node), ""
		if diagnosis.Running = append(diagnosis.Running, name); server != nil {
			cause = s.explainUnaskedCopy(server.Node, node)
		}
		if cause != "" {
			diagnosis.Reason += "; " + name + " " + cause
		}
		if cause == causeReplacedDisk {
			diagnosis.ReplacedDisks = append(diagnosis.ReplacedDisks, name)
		}
	}
}
