package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// isDraining reports whether node's run is being prepared for a restart.
func (l *Leader) isDraining(node model.NodeID) bool {
	stored := l.state.GetNode(node)
	return stored.Address.Run != 0 && (stored.DrainingRun == stored.Address.Run || l.getSession(node).drainingRun == stored.Address.Run)
}

// listPartitionsOf returns the sorted partitions that have a copy on any of nodes.
func (l *Leader) listPartitionsOf(nodes []model.NodeID) (partitions []model.PartitionID) {
	for _, node := range nodes {
		partitions = append(partitions, l.getSession(node).partitions...)
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// checkNodeStop tells whether each partition with a copy on the named nodes would be writable without them. A
// member counts only if it answers now, so "cannot tell" is no.
func (l *Leader) checkNodeStop(names []string, done func(api.StopCheck, error)) {
	nodes, err := l.findNodes(names)
	if err != nil {
		done(api.StopCheck{}, err)
		return
	}
	var asked []model.NodeID
	for _, partition := range l.listPartitionsOf(nodes) {
		asked = append(asked, l.planner.ListRemaining(&l.partitions[partition].Progress, l.getRecord(partition), nodes)...)
	}
	slices.Sort(asked)
	asked = slices.Compact(asked)
	id := l.newReplyID()
	l.askNodes(id, asked, func(node model.NodeID) wire.Message { return l.newSurvey(node, id, nil) },
		surveyTimeout, func(model.NodeID, wire.Message) {}, func(silent []model.NodeID, err error) {
			check := api.StopCheck{AtRisk: []model.PartitionID{}, LocalErrors: l.listLocalErrors()}
			var waitingFor []model.NodeID
			for _, partition := range l.listPartitionsOf(nodes) {
				record := l.getRecord(partition)
				remaining := slices.DeleteFunc(l.planner.ListRemaining(&l.partitions[partition].Progress, record, nodes), func(node model.NodeID) bool {
					return slices.Contains(silent, node) || !slices.Contains(asked, node)
				})
				if len(remaining) >= 2 {
					continue
				}
				check.AtRisk = append(check.AtRisk, partition)
				for _, holder := range record.Copies {
					if !slices.Contains(remaining, holder.Node) && !slices.Contains(nodes, holder.Node) {
						waitingFor = append(waitingFor, holder.Node)
					}
				}
			}
			slices.Sort(waitingFor)
			check.OK, check.WaitingFor = len(check.AtRisk) == 0, l.GetNodeNames(slices.Compact(waitingFor))
			l.addLostConfirmation(&check, names)
			live := slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool { return !l.getSession(node).isLive() })
			l.addExpiredCertificates(&check, l.GetNodeNames(live))
			done(check, err)
		})
}

// Drain marks the named node as draining if it is safe to stop, and reports whether it has handed off its
// roles. The check and the mark are one step, so of two callers only one can take a partition's spare replica.
func (l *Leader) Drain(name string, done func(api.DrainState, error)) {
	l.checkNodeStop([]string{name}, func(check api.StopCheck, err error) {
		result := api.DrainState{StopCheck: check}
		if err != nil || !check.OK {
			done(result, err)
			return
		}
		session, _ := l.findNode(name)
		stored := l.state.GetNode(session.node)
		// A silent run is marked too, since it may return without a restart.
		if stored.Address.Run != 0 && !l.isDraining(session.node) {
			session.drainingRun = stored.Address.Run
			l.command.Drains = append(l.command.Drains, stored.Address)
		}
		for _, partition := range session.partitions {
			holder := l.getRecord(partition).FindCopy(session.node)
			if holder != nil && l.holdsRole(holder) && holder.Role != model.RoleRetired {
				result.RoleCount++
			}
		}
		result.Done = result.RoleCount == 0 && stored.DrainingRun == stored.Address.Run
		done(result, nil)
	})
}

// CancelDrain ends the drain of the named node, if it has one.
func (l *Leader) CancelDrain(name string, done func(error)) {
	session, err := l.findNode(name)
	if err != nil {
		done(err)
		return
	}
	cancellation := wire.NodeAddress{Node: session.node} // No run has the ID 0.
	session.drainingRun, l.command.Drains = 0, append(l.command.Drains, cancellation)
	l.waitUntilStored(func() bool {
		isPending := func(command *metastate.Command) bool { return slices.Contains(command.Drains, cancellation) }
		return !slices.ContainsFunc(l.listPendingCommands(), isPending) && l.state.GetNode(session.node).DrainingRun == 0
	}, done)
}
