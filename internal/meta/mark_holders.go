package meta

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A node's mark holders change only upon its own heartbeat, so a node that fails together with a holder keeps it.

const (
	// holderSearchDelay is the pause before a search for holders that follows a drop or a mass recovery. Further nodes may
	// have failed meanwhile, or still be opening their partitions.
	holderSearchDelay = 500 * time.Millisecond
	// The interval between two searches grows with the time since the last change, up to maxHolderSearchInterval.
	holderSearchAgeDivisor  = 8
	maxHolderSearchInterval = 5 * time.Second
	// suspectHoldDown is how long a node is not given a holder again that it has asked to drop.
	suspectHoldDown = 10 * time.Second
)

// holderPlan is the leader's volatile state for the holders of one node.
type holderPlan struct {
	// proposed is set while a change is in flight.
	proposed bool
	// searchAt is the time of the next search for further or better holders. It is valid for searchedRun and searchedCount.
	searchAt      time.Duration
	searchedRun   model.RunID
	searchedCount int
	// changedAt is when the run, the count or the holders last changed, or a mass recovery was last seen.
	changedAt     time.Duration
	heldDownUntil map[model.RunID]time.Duration
	// isEnabled is that of the node's last wire.MarkReport.
	isEnabled bool
	// heldGrants awaits the next assignment. It was last listed at listedAt, for listedRun.
	heldGrants *wire.GrantList
	listedAt   time.Duration
	listedRun  model.RunID
}

func (l *Leader) handleMarkReport(session *session, report *wire.MarkReport, isPeriodic bool) {
	session.holders.isEnabled = report.IsEnabled
	l.handleMarkAnswers(session, report.Answers)
	if isPeriodic {
		l.queryMarks(session)
		l.refreshHeldGrants(session)
	}
	if (isPeriodic || len(report.Suspects) > 0) && l.settled && !session.holders.proposed {
		l.planMarkHolders(session, report.Suspects)
	}
}

// planMarkHolders drops the failed holders of session's run, or else searches for better ones when that is due.
func (l *Leader) planMarkHolders(session *session, suspects []model.GrantID) {
	plan, run := &session.holders, l.getRun(session.node)
	recorded, count := l.state.GetNode(session.node).GetMarkHolders(), int(l.cluster.Settings.MarkHolders)
	holders := slices.DeleteFunc(slices.Clone(recorded), func(holder model.MarkHolder) bool {
		return slices.Contains(suspects, holder.Grant) || holder.Run != l.getRun(holder.Member.Node) || !l.mayBeBackup(holder.Member.Node)
	})
	if plan.searchedRun != run || plan.searchedCount != count {
		plan.searchedRun, plan.searchedCount, plan.heldDownUntil = run, count, make(map[model.RunID]time.Duration)
		plan.searchAt, plan.changedAt = 0, l.now
	}
	switch {
	case len(holders) < len(recorded) || l.isRecoveringMany():
		plan.searchAt, plan.changedAt = l.now+holderSearchDelay, l.now
		maps.DeleteFunc(plan.heldDownUntil, func(_ model.RunID, until time.Duration) bool { return l.now >= until })
		for _, holder := range recorded {
			if slices.Contains(suspects, holder.Grant) {
				plan.heldDownUntil[holder.Run] = l.now + suspectHoldDown
			}
		}
	case l.now >= plan.searchAt && plan.isEnabled:
		plan.searchAt = l.now + min((l.now-plan.changedAt)/holderSearchAgeDivisor, maxHolderSearchInterval)
		holders = l.chooseMarkHolders(session, holders, count)
	}
	if !slices.Equal(holders, recorded) {
		plan.proposed = true
		l.command.Holders = append(l.command.Holders, metastate.HolderChange{Node: session.node, Run: run, Holders: holders})
	}
}

func (l *Leader) handleHoldersChanged(changes []metastate.HolderChange) {
	for _, change := range changes {
		session := l.getSession(change.Node)
		session.holders.proposed = false
		l.scheduleAssignment(session)
	}
}

// describeMissingHolders returns the cause of a condition if session's run has fewer holders than the setting and its peers permit, or "".
func (l *Leader) describeMissingHolders(session *session) string {
	count, expectedCount := len(l.state.GetNode(session.node).GetMarkHolders()), int(l.cluster.Settings.MarkHolders)
	if count >= expectedCount || !session.isLive() || !session.holders.isEnabled {
		return ""
	}
	if expectedCount = min(expectedCount, len(l.listMarkPeers(session))); count >= expectedCount {
		return ""
	}
	return fmt.Sprintf("the node has %d of %d mark holders, so it may not prove its partitions alone after a power cut; "+
		"check the disks and links of its peers", count, expectedCount)
}

// listHolderCandidates is listMarkPeers without the nodes that session's run has recently asked to drop.
func (l *Leader) listHolderCandidates(session *session) []model.NodeID {
	return slices.DeleteFunc(l.listMarkPeers(session), func(peer model.NodeID) bool { return l.now < session.holders.heldDownUntil[l.getRun(peer)] })
}

// listMarkPeers returns, in order, the working nodes that are in an open write set with session's run.
func (l *Leader) listMarkPeers(session *session) []model.NodeID {
	peers := make(map[model.NodeID]struct{})
	for _, partition := range session.partitions {
		record := l.getRecord(partition)
		if own := record.FindCopy(session.node); own != nil && own.Role.IsMember() && l.holdsRole(own) {
			for _, member := range record.WriteSet {
				peers[member.Node] = struct{}{}
			}
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(peers)), func(peer model.NodeID) bool {
		return peer == session.node || !l.mayBeTarget(peer) || !l.getSession(peer).holders.isEnabled
	})
}

// chooseMarkHolders returns up to count holders, spread over racks and then over zones. Of equal candidates it takes one of
// current, or else the node that holds the marks of the fewest others.
func (l *Leader) chooseMarkHolders(session *session, current []model.MarkHolder, count int) (chosen []model.MarkHolder) {
	if count == 0 {
		return nil
	}
	// A lower rank is better. The ranks of current make the same choice repeat itself.
	ranks := make([]int, len(l.sessions))
	for index := range l.state.Nodes {
		for _, holder := range l.state.Nodes[index].GetMarkHolders() {
			ranks[holder.Member.Node]++
		}
	}
	candidates := l.listHolderCandidates(session)
	for index, holder := range current {
		ranks[holder.Member.Node], candidates = index-len(current), append(candidates, holder.Member.Node)
	}
	rackCounts, zoneCounts := map[string]int{l.getRack(session.node): 1}, map[string]int{l.getZone(session.node): 1}
	for len(chosen) < count && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b model.NodeID) int {
			return cmp.Or(rackCounts[l.getRack(a)]-rackCounts[l.getRack(b)], zoneCounts[l.getZone(a)]-zoneCounts[l.getZone(b)],
				ranks[a]-ranks[b], cmp.Compare(hashNodePair(session.node, a), hashNodePair(session.node, b)))
		})
		if stored := l.state.GetNode(best); ranks[best] >= 0 {
			member := model.Member{Node: best, Generation: stored.Generation}
			chosen = append(chosen, model.MarkHolder{Grant: model.GrantID(l.newReplyID()), Member: member, Run: stored.Address.Run})
		} else {
			chosen = append(chosen, current[len(current)+ranks[best]])
		}
		rackCounts[l.getRack(best)]++
		zoneCounts[l.getZone(best)]++
		candidates = slices.DeleteFunc(candidates, func(node model.NodeID) bool { return node == best })
	}
	return chosen
}

// hashNodePair orders equal candidates differently for each node, so that nodes that choose at once spread their choices.
func hashNodePair(node, candidate model.NodeID) uint64 {
	return rand.NewPCG(uint64(node), uint64(candidate)).Uint64()
}

func (l *Leader) listMarkHolderNames(node model.NodeID) (names []string) {
	for _, holder := range l.state.GetNode(node).GetMarkHolders() {
		names = append(names, l.GetNodeName(holder.Member.Node))
	}
	return names
}
