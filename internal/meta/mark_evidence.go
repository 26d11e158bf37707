package meta

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// markQuery is the leader's request for the mark of one grant of an ended run.
type markQuery struct {
	owner      model.NodeID
	run        *model.MarkedRun
	holder     model.Member
	isAnswered bool
	verdict    recovery.MarkVerdict
}

// markEvidence holds what the mark holders have told this leader.
type markEvidence struct {
	queries  map[model.GrantID]*markQuery
	verdicts recovery.MarkVerdicts
	// isRefutationDue is set while a record may have a refuted model.DiskProof that has not stopped its partition.
	isRefutationDue bool
}

// grantListInterval is the period at which a holder is told the grants whose marks it must keep.
const grantListInterval = 10 * time.Second

func (e *markEvidence) isAnswered(grant model.GrantID) bool {
	return e.queries[grant] != nil && e.queries[grant].isAnswered
}

func (e *markEvidence) isReached(grant model.GrantID) bool {
	return e.queries[grant] != nil && e.queries[grant].verdict == recovery.MarkReached
}

// forgetRemovedRuns deletes the answers about the runs that state no longer has.
func (e *markEvidence) forgetRemovedRuns(state *metastate.State) {
	maps.DeleteFunc(e.queries, func(_ model.GrantID, query *markQuery) bool {
		isRemoved := state.GetNode(query.owner).FindMarkedRun(query.run.Run) == nil
		if isRemoved {
			delete(e.verdicts, query.run.Run)
		}
		return isRemoved
	})
}

// refreshHeldGrants lists the recorded grants of holder's node for its next assignment, and asks for the marks of the ended runs,
// whether or not their nodes are live.
func (l *Leader) refreshHeldGrants(holder *session) {
	plan, run := &holder.holders, l.getRun(holder.node)
	if plan.listedRun == run && l.now < plan.listedAt+grantListInterval {
		return
	}
	l.marks.forgetRemovedRuns(l.state)
	l.queryMarks(holder)
	grants := &wire.GrantList{}
	for _, owner := range l.sessions {
		if held := l.state.GetNode(owner.node).ListGrants(holder.node); len(held) > 0 {
			grants.Grants = append(grants.Grants, held...)
			l.queryMarks(owner)
		}
	}
	if plan.listedRun, plan.listedAt = run, l.now; l.state.Definition.HasVersion(model.MarkEvidenceVersion) {
		plan.heldGrants = grants
	}
}

// queryMarks asks the live holders of the ended runs of owner's node for the marks that they have not supplied.
func (l *Leader) queryMarks(owner *session) {
	if l.marks.queries == nil {
		l.marks.queries, l.marks.verdicts = make(map[model.GrantID]*markQuery), make(recovery.MarkVerdicts)
	}
	runs := l.state.GetNode(owner.node).MarkedRuns
	for index := range runs {
		if runs[index].End == 0 {
			continue
		}
		for _, holder := range l.listUnheardHolders(&runs[index]) {
			if session := l.getSession(holder.Member.Node); session.isLive() && !slices.Contains(session.markQueries, holder.Grant) {
				l.marks.queries[holder.Grant] = &markQuery{owner: owner.node, run: &runs[index], holder: holder.Member}
				session.markQueries = append(session.markQueries, holder.Grant)
				l.scheduleAssignment(session)
			}
		}
	}
}

// listUnheardHolders returns the holders of run that have not answered, and whose disks were not replaced.
func (l *Leader) listUnheardHolders(run *model.MarkedRun) (holders []model.MarkHolder) {
	for _, holder := range run.Holders {
		if !l.marks.isAnswered(holder.Grant) && l.state.HasGeneration(holder.Member) {
			holders = append(holders, holder)
		}
	}
	return holders
}

// takeMarkAssignment returns the marks' part of the next assignment of session's run.
func (l *Leader) takeMarkAssignment(session *session) (assignment wire.MarkAssignment) {
	assignment.Holders = l.state.GetNode(session.node).GetMarkHolders()
	assignment.Queries, session.markQueries = session.markQueries, nil
	assignment.Held, session.holders.heldGrants = session.holders.heldGrants, nil
	return assignment
}

func (l *Leader) handleMarkAnswers(session *session, answers []model.RemoteMark) {
	for _, mark := range answers {
		query := l.marks.queries[mark.Grant]
		if query == nil || query.holder.Node != session.node || !l.state.HasGeneration(query.holder) {
			continue
		}
		verdict := recovery.JudgeMark(query.run, mark)
		query.isAnswered, query.verdict = true, verdict
		if verdict <= l.marks.verdicts[query.run.Run] {
			continue
		}
		l.marks.verdicts[query.run.Run] = verdict
		if verdict == recovery.MarkMissed {
			l.marks.isRefutationDue = true
			l.logger.Error("alarm", "text", l.DescribeMissedMark(query.owner), "log_end", query.run.End, "mark", mark.LSN)
		}
		for _, partition := range l.getSession(query.owner).partitions {
			if l.partitions[partition].Round != nil && !l.isAdvancing(partition) {
				l.markDirty(partition)
			}
		}
	}
}

// presumeMarkVerdicts gives the leader of a Provisional the verdicts that the registrations and answers of the nodes would.
func (l *Leader) presumeMarkVerdicts(views map[model.NodeID]*wire.NodeView) {
	for node, view := range views {
		l.state.GetNode(node).RecordRunEnd(&wire.Register{LastRun: view.LastRun, LastRunEnd: view.LastRunEnd})
		l.queryMarks(l.getSession(node))
	}
	for node, view := range views {
		l.handleMarkAnswers(l.getSession(node), view.Marks)
	}
}

// describeMarkProofs adds to diagnosis the nodes whose return would permit a proof by remote mark.
func (l *Leader) describeMarkProofs(record *model.Record, decision *recovery.Decision, diagnosis *api.PartitionDiagnosis) {
	if decision.Problem != recovery.ProblemNoWitness && decision.Problem != recovery.ProblemLoneWitness {
		return
	}
	for _, member := range record.WriteSet {
		name, stored := l.GetNodeName(member.Node), l.state.GetNode(member.Node)
		run := stored.FindMarkedRun(record.FindCopy(member.Node).Run)
		isWitness := slices.ContainsFunc(decision.Survivors, func(s recovery.Survivor) bool { return s.Witness && s.Member == member })
		mayBecomeWitness := decision.Problem == recovery.ProblemNoWitness && slices.Contains(diagnosis.WaitingFor, name)
		if run == nil || l.marks.verdicts[run.Run] == recovery.MarkMissed || !isWitness && !mayBecomeWitness {
			continue
		}
		var holders []string
		hasLiveHolder := l.marks.verdicts[run.Run] == recovery.MarkReached
		for _, holder := range l.listUnheardHolders(run) {
			if node := holder.Member.Node; !l.state.GetNode(node).Decommissioned && !slices.Contains(record.WriteSet, holder.Member) {
				holders, hasLiveHolder = append(holders, l.GetNodeName(node)), hasLiveHolder || l.getSession(node).isLive()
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

// listMarkAlarms returns an alarm for each node whose newest ended run with holders has missed a mark.
func (l *Leader) listMarkAlarms() (alarms []string) {
	for node := range l.state.Nodes {
		for _, run := range slices.Backward(l.state.Nodes[node].MarkedRuns) {
			if l.marks.verdicts[run.Run] == recovery.MarkMissed && run.Generation == l.state.Nodes[node].Generation &&
				!l.state.Nodes[node].Decommissioned {
				alarms = append(alarms, l.DescribeMissedMark(model.NodeID(node)))
			}
			if run.End != 0 {
				break
			}
		}
	}
	return alarms
}
