package markholders

import (
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// holderSearchDelay is the pause before a search for holders that follows a drop or a mass recovery. Further nodes may
	// have failed meanwhile, or still be opening their partitions.
	holderSearchDelay = 500 * time.Millisecond
	// The interval between two searches grows with the time since the last change, up to maxHolderSearchInterval.
	holderSearchAgeDivisor  = 8
	maxHolderSearchInterval = 5 * time.Second
	// A search takes the leader about 0.5 ms. So a node's searches are minSearchIntervalPerNode apart for each node of the cluster, and
	// completeSearchIntervalPerNode once it has all its holders (journal/leader-load-of-many-nodes.md).
	minSearchIntervalPerNode      = time.Millisecond
	completeSearchIntervalPerNode = 5 * time.Millisecond
	// suspectHoldDown is how long a node is not given a holder again that it has asked to drop.
	suspectHoldDown = 10 * time.Second
	// unreachedHoldDown is how long that outlasts each report that the node has not reached the holder since.
	unreachedHoldDown = time.Second
)

// hasFailed reports whether holder stores no marks, or is about to stop.
func (t *Tracker) hasFailed(holder model.MarkHolder) bool {
	return holder.Run != t.getRun(holder.Member.Node) || !t.cluster.MayBeBackup(holder.Member.Node)
}

// avoidHolder makes node's run the last choice for suspectHoldDown. A full disk, for example, has space again after each reclamation.
func (t *Tracker) avoidHolder(now time.Duration, node model.NodeID) {
	state := t.getNodeState(node)
	state.avoidedRun, state.avoidedUntil = t.getRun(node), now+suspectHoldDown
}

// isLagging reports whether any other holder is better than node.
func (t *Tracker) isLagging(now time.Duration, node model.NodeID) bool {
	state := t.getNodeState(node)
	return t.cluster.IsLagging(node) || now < state.avoidedUntil && state.avoidedRun == t.getRun(node)
}

// ListLiveOwners returns the live nodes whose acknowledgements wait for node.
func (t *Tracker) ListLiveOwners(node model.NodeID) (owners []model.NodeID) {
	isNode := func(holder model.MarkHolder) bool { return holder.Member.Node == node }
	for owner := range model.NodeID(len(t.cluster.State.Nodes)) {
		if slices.ContainsFunc(t.cluster.State.GetNode(owner).GetMarkHolders(), isNode) && t.cluster.IsLive(owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

// HandleHolderChange follows a change of node's health. A holder that is down is dropped only upon a later heartbeat of the
// owner, so a node that fails together with a holder keeps it. It changes no holders unless mayDecide.
func (t *Tracker) HandleHolderChange(now time.Duration, node model.NodeID, mayDecide bool) {
	for _, owner := range t.ListLiveOwners(node) {
		holders := t.cluster.State.GetNode(owner).GetMarkHolders()
		isDown := func(holder model.MarkHolder) bool {
			return holder.Run != t.getRun(holder.Member.Node) || !t.cluster.IsLive(holder.Member.Node)
		}
		switch {
		case !mayDecide || !slices.ContainsFunc(holders, t.hasFailed):
		case slices.ContainsFunc(holders, isDown):
			t.cluster.RequestHeartbeat(owner)
		case t.getNodeState(owner).proposed == nil:
			t.planHolders(now, owner, nil)
		}
	}
}

// planHolders drops the failed holders of node's run, or else searches for better ones when that is due.
func (t *Tracker) planHolders(now time.Duration, node model.NodeID, suspects []model.GrantID) {
	plan, run := t.getNodeState(node), t.getRun(node)
	recorded, limit := t.cluster.State.GetNode(node).GetMarkHolders(), t.cluster.GetHolderLimit()
	holders := slices.DeleteFunc(slices.Clone(recorded), func(holder model.MarkHolder) bool {
		return slices.Contains(suspects, holder.Grant) || t.hasFailed(holder)
	})
	if plan.searchedRun != run || plan.searchedLimit != limit {
		plan.searchedRun, plan.searchedLimit, plan.heldDownUntil = run, limit, make(map[model.RunID]time.Duration)
		plan.searchAt, plan.changedAt, plan.droppedGrants = 0, now, make(map[model.RunID]model.GrantID)
	}
	for holderRun, grant := range plan.droppedGrants {
		if slices.Contains(suspects, grant) {
			plan.heldDownUntil[holderRun] = max(plan.heldDownUntil[holderRun], now+unreachedHoldDown)
		} else if now >= plan.heldDownUntil[holderRun] {
			delete(plan.droppedGrants, holderRun)
		}
	}
	if plan.searchedPeerCount < plan.expectedCount && plan.searchAt > now+holderSearchDelay &&
		len(t.listPeers(node, plan.searchedPeerCount+1)) > plan.searchedPeerCount {
		plan.searchAt, plan.changedAt = now+holderSearchDelay, now
	}
	hasLaggard := slices.ContainsFunc(holders, func(holder model.MarkHolder) bool { return t.isLagging(now, holder.Member.Node) })
	switch {
	case len(holders) < len(recorded) || t.cluster.IsRecoveringMany():
		plan.searchAt, plan.changedAt = now+holderSearchDelay, now
		maps.DeleteFunc(plan.heldDownUntil, func(_ model.RunID, until time.Duration) bool { return now >= until })
		for _, holder := range recorded {
			if slices.Contains(suspects, holder.Grant) {
				plan.heldDownUntil[holder.Run], plan.droppedGrants[holder.Run] = now+suspectHoldDown, holder.Grant
			}
		}
	case now < plan.searchedAt+t.scaleByNodeCount(minSearchIntervalPerNode) && plan.searchAt != 0:
	case plan.isEnabled && (now >= plan.searchAt || now >= plan.changedAt+holderSearchDelay && hasLaggard):
		plan.expectedCount = min(limit, t.getNeededCount(now, node))
		plan.searchedPeerCount = len(t.listPeers(node, plan.expectedCount))
		holders = t.chooseHolders(now, node, holders, plan.expectedCount)
		interval := min((now-plan.changedAt)/holderSearchAgeDivisor, maxHolderSearchInterval)
		if len(holders) >= plan.expectedCount {
			interval = max(interval, t.scaleByNodeCount(completeSearchIntervalPerNode))
		}
		plan.searchedAt, plan.searchAt = now, now+interval
	}
	if !slices.Equal(holders, recorded) {
		plan.proposed = &metastate.HolderChange{Node: node, Run: run, Holders: holders}
		t.cluster.ProposeChange(*plan.proposed)
	}
}

func (t *Tracker) scaleByNodeCount(interval time.Duration) time.Duration {
	return interval * time.Duration(len(t.cluster.State.Nodes))
}

// HandleApplied follows a command with changes.
func (t *Tracker) HandleApplied(changes []metastate.HolderChange) {
	for _, change := range changes {
		t.getNodeState(change.Node).proposed = nil
		t.cluster.ScheduleAssignment(change.Node)
		if slices.ContainsFunc(change.Holders, t.hasFailed) {
			t.cluster.RequestHeartbeat(change.Node)
		}
	}
}

// listHolderCandidates is listPeers without the nodes that node's run has recently asked to drop.
func (t *Tracker) listHolderCandidates(now time.Duration, node model.NodeID) []model.NodeID {
	peers := t.listPeers(node, len(t.cluster.State.Nodes))
	return slices.DeleteFunc(peers, func(peer model.NodeID) bool { return now < t.getNodeState(node).heldDownUntil[t.getRun(peer)] })
}

// listPeers returns, in order, the working nodes that are in an open write set with node's run.
// It reads no further record once it has found enoughCount of them.
func (t *Tracker) listPeers(node model.NodeID, enoughCount int) (peers []model.NodeID) {
	for _, partition := range t.cluster.GetPartitions(node) {
		if len(peers) >= enoughCount {
			break
		}
		record := t.cluster.State.Partitions[partition].Record
		if own := record.FindCopy(node); own == nil || !own.Role.IsMember() || !t.cluster.HoldsRole(own) {
			continue
		}
		for _, member := range record.WriteSet {
			index, isListed := slices.BinarySearch(peers, member.Node)
			if !isListed && member.Node != node && t.cluster.MayBeTarget(member.Node) && t.getNodeState(member.Node).isEnabled {
				peers = slices.Insert(peers, index, member.Node)
			}
		}
	}
	return peers
}

// getNeededCount returns the number of holders that node should have without a limit. The searches of a zone share it for their
// least interval, because it reads every node.
func (t *Tracker) getNeededCount(now time.Duration, node model.NodeID) int {
	own := t.getLocation(node)
	if now >= t.neededCountsExpiry {
		t.neededCounts, t.neededCountsExpiry = make(map[string]int), now+t.scaleByNodeCount(minSearchIntervalPerNode)
	} else if count, isKnown := t.neededCounts[own.Zone]; isKnown {
		return count
	}
	var locations []placement.Location
	for other := range model.NodeID(len(t.cluster.State.Nodes)) {
		if t.getRun(other) != 0 && !t.cluster.State.GetNode(other).Decommissioned {
			locations = append(locations, t.getLocation(other))
		}
	}
	t.neededCounts[own.Zone] = countNeededHolders(own, locations)
	return t.neededCounts[own.Zone]
}

// countHeldMarks returns, by node, the number of runs whose holder it is or is about to become.
func (t *Tracker) countHeldMarks() []int {
	counts := make([]int, len(t.cluster.State.Nodes))
	for owner := range model.NodeID(len(counts)) {
		holders := t.cluster.State.GetNode(owner).GetMarkHolders()
		if change := t.getNodeState(owner).proposed; change != nil {
			holders = change.Holders
		}
		for _, holder := range holders {
			counts[holder.Member.Node]++
		}
	}
	return counts
}

// countPartitionsByRacks counts the partitions in whose full write set node is, by the racks of the other members.
func (t *Tracker) countPartitionsByRacks(node model.NodeID) map[rackPair]int {
	counts := make(map[rackPair]int)
	for _, partition := range t.cluster.GetPartitions(node) {
		members := t.cluster.State.Partitions[partition].Record.WriteSet
		index := slices.IndexFunc(members, func(member model.Member) bool { return member.Node == node })
		if index >= 0 && len(members) == model.ReplicaCount {
			getRack := func(offset int) string { return t.getLocation(members[(index+offset)%len(members)].Node).Rack }
			counts[rackPair{getRack(1), getRack(2)}]++
		}
	}
	return counts
}

// chooseHolders returns up to count holders for node. It returns current while there are no better ones.
func (t *Tracker) chooseHolders(now time.Duration, node model.NodeID, current []model.MarkHolder, count int) (chosen []model.MarkHolder) {
	if count == 0 {
		return nil
	}
	var candidates []candidate
	for index, holder := range current {
		peer := holder.Member.Node
		candidates = append(candidates, candidate{t.getLocation(peer), peer, index - len(current), t.isLagging(now, peer)})
	}
	ranks := t.countHeldMarks()
	for _, peer := range t.listHolderCandidates(now, node) {
		candidates = append(candidates, candidate{t.getLocation(peer), peer, ranks[peer], t.isLagging(now, peer)})
	}
	for _, best := range selectHolders(candidate{Location: t.getLocation(node), node: node}, candidates, t.countPartitionsByRacks(node), count) {
		if stored := t.cluster.State.GetNode(best.node); best.rank >= 0 {
			member := model.Member{Node: best.node, Generation: stored.Generation}
			chosen = append(chosen, model.MarkHolder{Grant: t.cluster.NewGrantID(), Member: member, Run: stored.Address.Run, IsPinged: true})
		} else {
			chosen = append(chosen, current[len(current)+best.rank])
		}
	}
	return chosen
}
