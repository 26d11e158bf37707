package markholders

import (
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// markQuery is the leader's request for the mark of one grant of an ended run.
type markQuery struct {
	owner      model.NodeID
	run        *model.MarkedRun
	holder     model.Member
	isAnswered bool
	answeredAt time.Duration
	// answeredBy is the holder's run.
	answeredBy model.RunID
	verdict    recovery.MarkVerdict
}

// grantListInterval is the period at which a holder is told the grants whose marks it must keep.
const grantListInterval = 10 * time.Second

// isAnswered reports whether the holder of grant has nothing to add. A run that cannot read its marks speaks only for itself.
func (t *Tracker) isAnswered(grant model.GrantID) bool {
	query := t.queries[grant]
	return query != nil && query.isAnswered && (query.verdict != recovery.MarkUnknown || query.answeredBy == t.getRun(query.holder.Node))
}

// IsReached reports whether the log of grant's run reaches the mark that its holder has supplied.
func (t *Tracker) IsReached(grant model.GrantID) bool {
	return t.queries[grant] != nil && t.queries[grant].verdict == recovery.MarkReached
}

// FindFenceTime returns a time by which model.LostHolderCount pinged holders of run had fenced it. Only a holder with a mark
// counts, because the run may not have learned of another.
func (t *Tracker) FindFenceTime(run *model.MarkedRun) (fencedAt time.Duration, isFenced bool) {
	var times []time.Duration
	for _, holder := range run.Holders {
		if holder.IsPinged && t.IsReached(holder.Grant) {
			times = append(times, t.queries[holder.Grant].answeredAt)
		}
	}
	if len(times) < model.LostHolderCount {
		return 0, false
	}
	slices.Sort(times)
	return times[model.LostHolderCount-1], true
}

// forgetRemovedRuns deletes the answers about the runs that the state no longer has.
func (t *Tracker) forgetRemovedRuns() {
	maps.DeleteFunc(t.queries, func(_ model.GrantID, query *markQuery) bool {
		isRemoved := t.cluster.State.GetNode(query.owner).FindMarkedRun(query.run.Run) == nil
		if isRemoved {
			delete(t.verdicts, query.run.Run)
		}
		return isRemoved
	})
}

// refreshHeldGrants lists the recorded grants of holder for its next assignment, and asks for the marks of the ended runs,
// whether or not their nodes are live.
func (t *Tracker) refreshHeldGrants(now time.Duration, holder model.NodeID) {
	plan, run := t.getNodeState(holder), t.getRun(holder)
	if plan.listedRun == run && now < plan.listedAt+grantListInterval {
		return
	}
	if now >= t.nextForgetAt {
		t.nextForgetAt = now + time.Second
		t.forgetRemovedRuns()
	}
	t.queryMarks(holder)
	grants := &wire.GrantList{}
	for owner := range model.NodeID(len(t.cluster.State.Nodes)) {
		if held := t.cluster.State.GetNode(owner).ListGrants(holder); len(held) > 0 {
			grants.Grants, grants.KeyGrants = append(grants.Grants, held...), append(grants.KeyGrants, t.listKeyGrants(owner, holder)...)
			t.queryMarks(owner)
		}
	}
	plan.listedRun, plan.listedAt, plan.heldGrants = run, now, grants
}

// listKeyGrants returns holder's grants for the registered run of owner, and for its runs that are still in a write set.
func (t *Tracker) listKeyGrants(owner, holder model.NodeID) (grants []model.GrantID) {
	for _, run := range t.cluster.State.GetNode(owner).MarkedRuns {
		index := slices.IndexFunc(run.Holders, func(recorded model.MarkHolder) bool { return recorded.Member.Node == holder })
		hasRun := func(partition model.PartitionID) bool {
			own := t.cluster.State.Partitions[partition].Record.FindCopy(owner)
			return own != nil && own.Role.IsMember() && own.Run == run.Run
		}
		if index >= 0 && (run.Run == t.getRun(owner) || slices.ContainsFunc(t.cluster.GetPartitions(owner), hasRun)) {
			grants = append(grants, run.Holders[index].Grant)
		}
	}
	return grants
}

// queryMarks asks the live holders of the ended runs of owner for the marks that they have not supplied.
func (t *Tracker) queryMarks(owner model.NodeID) {
	runs := t.cluster.State.GetNode(owner).MarkedRuns
	for index := range runs {
		if runs[index].End == 0 {
			continue
		}
		for _, holder := range t.ListUnheardHolders(&runs[index]) {
			if state := t.getNodeState(holder.Member.Node); t.cluster.IsLive(holder.Member.Node) && !slices.Contains(state.queries, holder.Grant) {
				t.queries[holder.Grant] = &markQuery{owner: owner, run: &runs[index], holder: holder.Member}
				state.queries = append(state.queries, holder.Grant)
				t.cluster.ScheduleAssignment(holder.Member.Node)
			}
		}
	}
}

// ListUnheardHolders returns the holders of run that have not answered, and whose disks were not replaced.
func (t *Tracker) ListUnheardHolders(run *model.MarkedRun) (holders []model.MarkHolder) {
	for _, holder := range run.Holders {
		if !t.isAnswered(holder.Grant) && t.cluster.State.HasGeneration(holder.Member) {
			holders = append(holders, holder)
		}
	}
	return holders
}

func (t *Tracker) handleAnswers(now time.Duration, node model.NodeID, answers []model.RemoteMark) {
	for _, mark := range answers {
		query := t.queries[mark.Grant]
		if query == nil || query.holder.Node != node || !t.cluster.State.HasGeneration(query.holder) {
			continue
		}
		verdict := recovery.JudgeMark(query.run, mark)
		query.isAnswered, query.answeredAt, query.answeredBy, query.verdict = true, now, t.getRun(node), verdict
		if verdict <= t.verdicts[query.run.Run] {
			continue
		}
		t.verdicts[query.run.Run] = verdict
		if verdict == recovery.MarkMissed {
			t.isRefutationDue = true
			t.cluster.Logger.Error("alarm", "text", t.cluster.DescribeMissedMark(query.owner), "log_end", query.run.End, "mark", mark.LSN)
		}
		t.cluster.PlanRecoveries(query.owner)
	}
}

// PresumeVerdicts gives the leader of a Provisional the verdicts that the registrations and answers of the nodes would.
func (t *Tracker) PresumeVerdicts(views map[model.NodeID]*wire.NodeView) {
	for node, view := range views {
		t.cluster.State.GetNode(node).RecordRunEnd(&wire.Register{LastRun: view.LastRun, LastRunEnd: view.LastRunEnd})
		t.queryMarks(node)
	}
	for node, view := range views {
		t.handleAnswers(0, node, view.Marks)
	}
}

// MayMissMark reports whether run has missed a mark, or has a holder that may still answer. One that runs on another disk may get
// its own back.
func (t *Tracker) MayMissMark(run *model.MarkedRun) bool {
	return t.verdicts[run.Run] == recovery.MarkMissed || slices.ContainsFunc(run.Holders, func(holder model.MarkHolder) bool {
		return !t.isAnswered(holder.Grant) && t.cluster.State.GetNode(holder.Member.Node).MayReturnWith(holder.Member.Generation)
	})
}
