package commit

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// rosterCheckInterval is the period at which a roster that needs no change is compared with the nodes.
	rosterCheckInterval = 100 * time.Millisecond
	// After a mass recovery, a snapshot leaves the disks to the third copies for snapshotDeferralPerPartition.
	snapshotDeferralPerPartition = 300 * time.Microsecond
)

// newQuorumSet returns the set of the nodes of definition that are not decommissioned, or are still leaving.
// Only the former decide the quorum, so the latter may stop as soon as they have no copy.
func (p *Pipeline) newQuorumSet(definition *model.Definition) model.QuorumSet {
	proposedRacks := make(map[model.NodeID]string)
	for _, address := range p.proposals.Next.Addresses {
		proposedRacks[address.Node] = address.Rack
	}
	var nodes, staying []model.RosterNode
	for index, name := range definition.NodeNames {
		stored, rack := p.State.GetNode(model.NodeID(index)), proposedRacks[model.NodeID(index)]
		if stored.Address.Name != "" {
			rack = stored.Address.Rack
		}
		if name != "" && (!stored.Decommissioned || p.isLeaving(model.NodeID(index))) {
			nodes = append(nodes, model.RosterNode{Name: name, Rack: rack})
			if !stored.Decommissioned {
				staying = append(staying, nodes[len(nodes)-1])
			}
		}
	}
	return model.NewQuorumSet(staying, definition.Settings.ConfirmationQuorum).ReplaceNodes(nodes)
}

// newNextQuorumSet returns the successor of current. The quorum rises, or gains a rack cap, only while all its nodes run and have
// synced the definition. A forced rebuild from any other would derive the former quorum, whose holders a proof could then omit.
func (p *Pipeline) newNextQuorumSet(current model.QuorumSet) model.QuorumSet {
	next := p.newQuorumSet(p.State.Definition)
	if slices.ContainsFunc(next.Nodes, func(node model.RosterNode) bool {
		session := p.nodes.FindSession(node.Name)
		return !session.IsLive() || session.GetAppliedIndex() < p.State.Definition.Revision.Index || session.GetStats().HasUnsyncedDefinition
	}) {
		next.Quorum, next.RackCap = min(next.Quorum, current.Quorum), min(next.RackCap, current.RackCap)
	}
	return next
}

// isLeaving reports whether a decommissioned node of the roster still runs and has a copy. Writes may then depend on it.
func (p *Pipeline) isLeaving(node model.NodeID) bool {
	session := p.nodes.GetSession(node)
	if p.State.Roster == nil || !session.MayBeAlive() {
		return false
	}
	_, isListed := p.State.Roster.Current.FindRack(p.GetNodeName(node))
	return isListed && slices.ContainsFunc(session.ListPartitions(), func(partition model.PartitionID) bool { return p.GetRecord(partition).FindCopy(node) != nil })
}

// addConfirmationFields completes the next Raft entry. That of a bootstrap or a migration gets the first roster.
func (p *Pipeline) addConfirmationFields() {
	command := &p.proposals.Next
	command.Confirmed = p.tail.GetConfirmed()
	if !p.IsConfirmed(p.State.UnheldApproval) && !p.mayOmitApproval() {
		command.HeldApproval = new(p.State.UnheldApproval)
	}
	if command.StartsEpoch() && command.Rebuild == nil && !command.Start.ChangesEpoch() {
		command.Roster = &model.Roster{Current: p.newQuorumSet(p.definitions.GetNewest())}
	}
}

// CanConfirm reports whether the live nodes other than those in excluded are a quorum of roster.
func (p *Pipeline) CanConfirm(roster *model.Roster, excluded ...string) bool {
	return roster.IsConfirmedBy(slices.DeleteFunc(roster.ListNames(), func(name string) bool {
		return slices.Contains(excluded, name) || p.GetLiveRun(name) == 0 || p.tracker.GetFailure(name) != ""
	}))
}

func (p *Pipeline) hasUnprovenPartition() bool {
	return slices.ContainsFunc(p.State.Partitions, func(partition metastate.Partition) bool { return partition.Record.Rebuilt })
}

// AddLostConfirmation makes check fail for every partition if the nodes that remain without stopped cannot confirm an entry.
// Only a node that has just answered and works well counts.
func (p *Pipeline) AddLostConfirmation(check *api.StopCheck, stopped []string, hasAnswered func(model.NodeID) bool) {
	if !check.OK || p.State.Roster == nil {
		return
	}
	var absent []string
	for _, name := range p.State.Roster.ListNames() {
		session := p.nodes.FindSession(name)
		node := session.GetNode()
		isWorking := session.IsLive() && hasAnswered(node) && !p.nodes.IsDraining(node) && !p.nodes.IsImpaired(node) &&
			!session.GetStats().DiskUnusable && p.tracker.GetFailure(name) == ""
		if !slices.Contains(stopped, name) && !isWorking {
			absent = append(absent, name)
		}
	}
	if !p.CanConfirm(p.State.Roster, slices.Concat(absent, stopped)...) {
		check.OK, check.LosesConfirmation, check.WaitingFor = false, true, append(check.WaitingFor, absent...)
		for partition := range model.PartitionID(p.partitions.GetCount()) {
			check.AtRisk = append(check.AtRisk, partition)
		}
	}
}

// MaintainRoster proposes the next of the two entries that make the roster match the nodes, and starts the snapshots that
// no entry awaits. It makes no change that would stop the writes.
func (p *Pipeline) MaintainRoster() {
	if p.Now() < p.nextRosterCheckAt {
		return
	}
	stored := p.State.Roster
	if stored == nil || p.IsHalted() || !p.IsSettled() || p.partitions.IsRecoveringMany() || !p.IsConfirmed(p.State.RosterRevision) ||
		slices.ContainsFunc(p.proposals.ListPendingCommands(), func(command *metastate.Command) bool { return command.Roster != nil }) {
		return
	}
	next := &model.Roster{Current: stored.Current}
	if stored.Former == nil {
		next = &model.Roster{Current: p.newNextQuorumSet(stored.Current), Former: &stored.Current}
	}
	if (next.Former == nil || !next.Current.IsEqual(next.Former)) && p.CanConfirm(next) {
		p.proposals.Next.Roster = next
	} else {
		p.nextRosterCheckAt = p.Now() + rosterCheckInterval
		isBusy := p.partitions.WasBusyWithin(time.Duration(p.partitions.GetCount()) * snapshotDeferralPerPartition)
		p.tracker.StartSnapshotIfDue(p.Now(), p.State.HolderRevision, isBusy)
	}
}
