package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// DescribeDecision returns the fields of a diagnosis that need neither a leader nor the partition's history.
func DescribeDecision(record *model.Record, decision *recovery.Decision, getNodeName func(model.NodeID) string) api.PartitionDiagnosis {
	diagnosis := api.PartitionDiagnosis{
		ID: record.Partition, Verdict: decision.GetVerdict(), Rule: string(decision.Rule), Sealed: record.Sealed, IsSuspended: record.IsSuspended(),
		Survivors: describeSurvivors(metastate.SummarizeSurvivors(decision.Survivors), getNodeName),
		Loss:      DescribeLoss((*metastate.StoredLoss)(decision.Loss), decision.Point),
	}
	diagnosis.MayOmitLosses = len(record.Contradictions) >= model.MaxContradictionCount && !record.Contradictions[0].Approved
	AddUnreadableKeys(diagnosis.Loss, record, decision)
	if decision.Problem == recovery.ProblemNone && !decision.Loss.IsContradiction() {
		diagnosis.RecoveryPoint = new(ToPoint(decision.Point))
	}
	return diagnosis
}

// ExplainDecision says in one sentence which rule decided.
func (r Reporter) ExplainDecision(record *model.Record, decision *recovery.Decision) string {
	var members, witnesses, verified, others []string
	for _, member := range record.WriteSet {
		members = append(members, r.source.GetNodeName(member.Node))
	}
	for _, survivor := range decision.Survivors {
		name := r.source.GetNodeName(survivor.Member.Node)
		switch {
		case survivor.Member.Node == model.ArchiveNode:
			others = append(others, fmt.Sprintf("the archive reaches decree %d, and lags, so it is no witness", survivor.Committed.Decree))
		case survivor.Witness:
			witnesses = append(witnesses, name)
			if survivor.Tail == model.TailVerified {
				verified = append(verified, name)
			}
		case survivor.Mark == recovery.MarkMissed:
			others = append(others, "the log of "+name+" ends below its remote mark, so it is no witness")
		case slices.Contains(members, name) && survivor.Tail == model.TailUnbounded:
			others = append(others, name+" has lost log records, so it is no witness")
		case slices.Contains(members, name):
			others = append(others, name+" came back with a wiped or restored disk")
		default:
			others = append(others, name+r.explainDeparture(record.Partition, survivor.Member.Node))
		}
	}
	join := func(names []string) string { return strings.Join(names, ", ") }
	var reason string
	switch point := decision.Point.Decree; {
	case len(decision.Survivors) == 0 && decision.Problem != recovery.ProblemNone:
		reason = fmt.Sprintf("no copy is reachable; the last write set is %s", join(members))
	case decision.Problem == recovery.ProblemNoWitness:
		reason = fmt.Sprintf("%s; the last write set is %s, and no witness from it has answered", strings.Join(others, "; "), join(members))
	case record.IsSuspended():
		reason = "a forced rebuild of the metadata took the record from the replicas, so unheard nodes may hold later writes; " +
			"if any of those has returned, repeat `salvor meta rebuild` before an approval"
	case decision.Problem == recovery.ProblemMissingCopy:
		reason = "the record was rebuilt from the replicas, and a copy that may hold later writes is absent or was wiped"
	case decision.Problem == recovery.ProblemLoneWitness:
		reason = fmt.Sprintf("%s is the only witness, and it lost power, so its disk may have dropped acknowledged writes; "+
			"a proof needs a second witness from %s", witnesses[0], join(slices.DeleteFunc(members, func(name string) bool { return name == witnesses[0] })))
		reason = strings.Join(append([]string{reason}, others...), "; ")
	case decision.Problem == recovery.ProblemBelowFloor:
		reason = fmt.Sprintf("decree %d is known to be committed, but the logs of the witnesses %s end before it",
			decision.Floor, join(witnesses))
	case decision.Problem == recovery.ProblemSealNotReached:
		reason = fmt.Sprintf("the history is sealed at decree %d, and the survivors reach only decree %d", decision.Loss.Last, point)
		reason = strings.Join(append(others, reason), "; ")
	case decision.Problem == recovery.ProblemDamagedEntry:
		reason = fmt.Sprintf("the entry after decree %d is intact on no survivor, and the history reaches decree %d",
			decision.Loss.First-1, max(point, decision.Loss.Last))
	case decision.Loss.IsContradiction():
		return r.ExplainContradictions(record)
	case decision.Loss != nil:
		return fmt.Sprintf("no reachable copy can supply %d of the table blocks; the partition's other keys are complete",
			len(decision.Loss.Blocks))
	case len(decision.Survivors) == 0:
		return "the partition is sealed empty, and none of its nodes is up"
	case decision.UsesArchive():
		return fmt.Sprintf("rule %s ends the history at decree %d, and the archive supplies what no reachable node has", decision.Rule, point)
	case decision.Rule == recovery.RuleSeal:
		return fmt.Sprintf("the history is sealed at decree %d, and the survivors hold all of it", point)
	case decision.Rule == recovery.RuleAllCopies:
		return fmt.Sprintf("the record was rebuilt from the replicas, every copy has answered, and the longest ends at decree %d", point)
	case decision.Rule == recovery.RuleRemoteMark:
		return fmt.Sprintf("the log of the only witness (%s) reaches its remote mark, and ends at decree %d", witnesses[0], point)
	case decision.Rule == recovery.RuleVerifiedTail:
		return fmt.Sprintf("a witness with a verified tail (%s) shows that no committed write is beyond decree %d", join(verified), point)
	default:
		return fmt.Sprintf("at most one of the witnesses %s can have lost writes, and their longest history ends at decree %d",
			join(witnesses), point)
	}
	mayLackDeletion := mayLackDeletions(record, decision)
	if decision.Point.Decree == 0 {
		reason += "; an approval restarts the partition EMPTY"
	} else if slices.ContainsFunc(record.Deletions, model.Deletion.IsSummary) && mayLackDeletion {
		reason += "; the best copy may have missed more deletions of approved blocks than the record lists, " +
			"and unless the metadata has kept them, the keys between those blocks would answer DAMAGED, with their values in quarantine"
	} else if record.HasApprovalWithoutDeletion() && mayLackDeletion {
		reason += "; the decrees at risk may include the deletion of approved lost blocks, " +
			"whose keys would then RETURN with their values in the best copy"
	} else if len(record.Deletions) > 0 && mayLackDeletion {
		reason += "; the best copy may have missed the deletion of approved blocks; if it cannot tell their keys, " +
			"all keys in their reported ranges would answer DAMAGED, with their values in quarantine"
	}
	return reason
}

// explainDeparture completes a sentence about a survivor that is not in the last write set.
func (r Reporter) explainDeparture(partition model.PartitionID, node model.NodeID) string {
	for _, event := range slices.Backward(r.source.GetState().Partitions[partition].GetEvents()) {
		if slices.Contains(event.Dropped, node) {
			return fmt.Sprintf(" left the write set at epoch %d (ballot %d), and may lack the writes after that", event.Epoch, event.Ballot)
		}
	}
	return " is not in the last write set"
}

// ExplainContradictions says why the partition of record is stopped.
func (r Reporter) ExplainContradictions(record *model.Record) string {
	var findings, explanations []string
	for _, found := range record.Contradictions {
		switch {
		case found.Approved:
		case found.IsFromMarks:
			explanations = append(explanations, fmt.Sprintf("the log of every witness of a recovery, such as %s, ended below its remote mark, so writes "+
				"may be lost from decree %d on; an approval resumes service without them", r.source.GetNodeName(found.Node), found.First))
		case found.IsImage():
			explanations = append(explanations, fmt.Sprintf("the metadata was rebuilt without the current disk of %s, so writes from before that rebuild "+
				"may be lost from decree %d on; an approval resumes service without them", r.source.GetNodeName(found.Node), found.First))
		default:
			findings = append(findings, fmt.Sprintf("%s returned with the committed decrees %d to %d (up to ballot %d)",
				r.source.GetNodeName(found.Node), found.First, found.Committed, found.Last.Ballot))
		}
	}
	if len(findings) > 0 {
		explanations = append(explanations, strings.Join(findings, ", and ")+", which the partition lacks: a fault outside the fault model occurred, and may have "+
			"lost later writes too; `salvor quarantine export` has the returned writes, and an approval resumes service without them")
	}
	return strings.Join(explanations, "; ")
}

// DescribeLoss returns the report of loss, or nil. kept is the end of the best copy.
func DescribeLoss(loss *metastate.StoredLoss, kept model.Position) *api.Loss {
	if loss == nil {
		return nil
	}
	described := &api.Loss{
		BestCopy: ToPoint(kept), FirstDecree: loss.First, LastDecree: loss.Last,
		LastDecreeSource: loss.Source, CommittedThrough: loss.CommittedThrough,
		FromTime: ToTime(loss.FromTime), ToTime: ToTime(loss.ToTime),
		Keys: []api.Text{}, KeyRanges: []api.KeyRange{}, Token: loss.Token, LastBallot: loss.LastBallot,
		DamagedDecrees: loss.Entries, HasAllKeys: loss.HasAllKeys, Ballot: loss.Ballot,
		LikelyLastDecree: loss.LikelyLast, LikelyToTime: ToTime(cmp.Or(loss.LikelyToTime, loss.ToTime)),
	}
	described.CompleteEstimate()
	for _, key := range loss.Keys {
		described.Keys = append(described.Keys, key)
	}
	for _, block := range loss.Blocks {
		described.KeyRanges = append(described.KeyRanges, describeBlock(block))
	}
	return described
}

func describeSurvivors(summaries []metastate.SurvivorSummary, getNodeName func(model.NodeID) string) []api.Survivor {
	survivors := make([]api.Survivor, len(summaries))
	for index, summary := range summaries {
		survivors[index] = api.Survivor{
			Node: getNodeName(summary.Node), Ballot: summary.Ballot, Committed: summary.Committed, Prepared: summary.Prepared,
			Witness: summary.Witness, TailVerified: summary.TailVerified, DamagedEntries: summary.DamagedEntries,
		}
	}
	return survivors
}
