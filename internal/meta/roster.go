package meta

import (
	"fmt"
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
func (l *Leader) newQuorumSet(definition *model.Definition) model.QuorumSet {
	proposedRacks := make(map[model.NodeID]string)
	for _, address := range l.command.Addresses {
		proposedRacks[address.Node] = address.Rack
	}
	var nodes, staying []model.RosterNode
	for index, name := range definition.NodeNames {
		stored, rack := l.state.GetNode(model.NodeID(index)), proposedRacks[model.NodeID(index)]
		if stored.Address.Name != "" {
			rack = stored.Address.Rack
		}
		if name != "" && (!stored.Decommissioned || l.isLeaving(model.NodeID(index))) {
			nodes = append(nodes, model.RosterNode{Name: name, Rack: rack})
			if !stored.Decommissioned {
				staying = append(staying, nodes[len(nodes)-1])
			}
		}
	}
	return model.NewQuorumSet(staying, definition.Settings.ConfirmationQuorum).ReplaceNodes(nodes)
}

// newNextQuorumSet returns the successor of current. The default quorum rises, or gains a rack cap, only while most of the
// nodes that are not decommissioned run. With fewer no rebuild could be proven, and the failure of one more node could stop the writes.
func (l *Leader) newNextQuorumSet(current model.QuorumSet) model.QuorumSet {
	next, stayingCount, liveCount := l.newQuorumSet(l.state.Definition), 0, 0
	for _, node := range next.Nodes {
		if session := l.findSession(node.Name); !l.state.GetNode(session.node).Decommissioned {
			if stayingCount++; session.isLive() {
				liveCount++
			}
		}
	}
	if 2*liveCount <= stayingCount && l.cluster.Settings.ConfirmationQuorum == 0 {
		next.Quorum, next.RackCap = min(next.Quorum, current.Quorum), min(next.RackCap, current.RackCap)
	}
	return next
}

// isLeaving reports whether a decommissioned node of the roster still runs and has a copy. Writes may then depend on it.
func (l *Leader) isLeaving(node model.NodeID) bool {
	session := l.getSession(node)
	if l.state.Roster == nil || !session.mayBeAlive() {
		return false
	}
	_, isListed := l.state.Roster.Current.FindRack(l.GetNodeName(node))
	return isListed && slices.ContainsFunc(session.partitions, func(partition model.PartitionID) bool { return l.getRecord(partition).FindCopy(node) != nil })
}

// addConfirmationFields completes the next Raft entry. That of a bootstrap or an upgrade gets the first roster.
func (l *Leader) addConfirmationFields() {
	command := &l.command
	command.Confirmed = l.tail.GetConfirmed()
	if command.StartsEpoch() && command.Rebuild == nil {
		command.Roster = &model.Roster{Current: l.newQuorumSet(l.definition.newest)}
	}
}

// canConfirm reports whether the live nodes other than those in excluded are a quorum of roster.
func (l *Leader) canConfirm(roster *model.Roster, excluded ...string) bool {
	return roster.IsConfirmedBy(slices.DeleteFunc(roster.ListNames(), func(name string) bool {
		return slices.Contains(excluded, name) || holderHost{l}.GetRun(name) == 0 || l.commits.tracker.GetFailure(name) != ""
	}))
}

func (l *Leader) hasUnprovenPartition() bool {
	return slices.ContainsFunc(l.state.Partitions, func(partition metastate.Partition) bool { return partition.Record.Rebuilt })
}

// checkFirstEpoch refuses an upgrade to next if holders could not confirm its state, or must not.
func (l *Leader) checkFirstEpoch(next *model.Definition) error {
	if !next.HasVersion(model.ConfirmedLogVersion) || l.definition.newest.HasVersion(model.ConfirmedLogVersion) {
		return nil
	}
	if l.hasUnprovenPartition() {
		return fmt.Errorf("the cluster stays at version %d: a partition has not recovered since `salvor meta rebuild`; see `salvor diagnose`", l.cluster.Version)
	}
	if set := l.newQuorumSet(next); !l.canConfirm(&model.Roster{Current: set}) {
		return fmt.Errorf("the cluster stays at version %d: version %d stores the metadata log on %d nodes, and too few are running",
			l.cluster.Version, next.Version, set.Quorum)
	}
	return nil
}

// addLostConfirmation makes check fail for every partition if the nodes that remain without stopped cannot confirm an entry.
func (l *Leader) addLostConfirmation(check *api.StopCheck, stopped []string) {
	if !check.OK || l.state.Roster == nil {
		return
	}
	var absent []string
	for _, name := range l.state.Roster.ListNames() {
		if session := l.findSession(name); !slices.Contains(stopped, name) && (!session.isLive() || l.isDraining(session.node)) {
			absent = append(absent, name)
		}
	}
	if !l.canConfirm(l.state.Roster, slices.Concat(absent, stopped)...) {
		check.OK, check.LosesConfirmation, check.WaitingFor = false, true, append(check.WaitingFor, absent...)
		for partition := range l.partitions {
			check.AtRisk = append(check.AtRisk, model.PartitionID(partition))
		}
	}
}

// maintainRoster proposes the next of the two entries that make the roster match the nodes, and starts the snapshots that
// no entry awaits. It makes no change that would stop the writes.
func (l *Leader) maintainRoster() {
	if l.now < l.commits.nextRosterCheckAt {
		return
	}
	stored := l.state.Roster
	if stored == nil || l.halted || !l.settled || l.isRecoveringMany() || !l.isConfirmed(l.state.RosterRevision) ||
		slices.ContainsFunc(l.listPendingCommands(), func(command *metastate.Command) bool { return command.Roster != nil }) {
		return
	}
	next := &model.Roster{Current: stored.Current}
	if stored.Former == nil {
		next = &model.Roster{Current: l.newNextQuorumSet(stored.Current), Former: &stored.Current}
	}
	if (next.Former == nil || !next.Current.IsEqual(next.Former)) && l.canConfirm(next) {
		l.command.Roster = next
	} else {
		l.commits.nextRosterCheckAt = l.now + rosterCheckInterval
		isBusy := l.massRecovery.busyAt != 0 && l.now < l.massRecovery.busyAt+time.Duration(len(l.partitions))*snapshotDeferralPerPartition
		l.commits.tracker.StartSnapshotIfDue(l.now, l.state.HolderRevision, isBusy)
	}
}
