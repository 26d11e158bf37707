package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// isDraining reports whether node's run is being prepared for a restart.
func (l *Leader) isDraining(node proto.NodeID) bool {
	stored := l.state.GetNode(node)
	return stored.Address.Run != 0 && (stored.DrainingRun == stored.Address.Run || l.getSession(node).drainingRun == stored.Address.Run)
}

// listRemaining returns the members of an open partition's write set that are working and are neither
// draining nor in excluded.
func (l *Leader) listRemaining(record *proto.Record, excluded []proto.NodeID) (remaining []proto.NodeID) {
	state := &l.partitions[record.Partition]
	if record.Sealed || state.round != nil {
		return nil
	}
	for _, member := range record.WriteSet {
		if cause, _ := l.findFailure(state, record.FindCopy(member.Node)); cause == "" &&
			l.getSession(member.Node).live && !l.isDraining(member.Node) && !slices.Contains(excluded, member.Node) {
			remaining = append(remaining, member.Node)
		}
	}
	return remaining
}

// listPartitionsOf returns the sorted partitions that have a copy on any of nodes.
func (l *Leader) listPartitionsOf(nodes []proto.NodeID) (partitions []proto.PartitionID) {
	for _, node := range nodes {
		partitions = append(partitions, l.getSession(node).partitions...)
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// CheckStop tells whether each partition with a copy on the named nodes would be writable without them. A
// member counts only if it answers now, so "cannot tell" is no.
func (l *Leader) CheckStop(names []string, done func(admin.StopCheck, error)) {
	nodes, err := l.findNodes(names)
	if err != nil {
		done(admin.StopCheck{}, err)
		return
	}
	var asked []proto.NodeID
	for _, partition := range l.listPartitionsOf(nodes) {
		asked = append(asked, l.listRemaining(l.getRecord(partition), nodes)...)
	}
	slices.Sort(asked)
	asked = slices.Compact(asked)
	id := l.newReplyID()
	l.askNodes(id, asked, func(node proto.NodeID) proto.Message { return &proto.Fence{Run: l.getRun(node), Survey: id} },
		surveyTimeout, func(proto.NodeID, proto.Message) {}, func(silent []proto.NodeID, err error) {
			check := admin.StopCheck{AtRisk: []proto.PartitionID{}, LocalErrors: l.listLocalErrors()}
			var waitingFor []proto.NodeID
			for _, partition := range l.listPartitionsOf(nodes) {
				record := l.getRecord(partition)
				remaining := slices.DeleteFunc(l.listRemaining(record, nodes), func(node proto.NodeID) bool {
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
			check.OK, check.WaitingFor = len(check.AtRisk) == 0, l.getNodeNames(slices.Compact(waitingFor))
			done(check, err)
		})
}

// Drain marks the named node as draining if it is safe to stop, and reports whether it has handed off its
// roles. The check and the mark are one step, so of two callers only one can take a partition's spare replica.
func (l *Leader) Drain(name string, done func(admin.DrainState, error)) {
	l.CheckStop([]string{name}, func(check admin.StopCheck, err error) {
		result := admin.DrainState{StopCheck: check}
		if err != nil || !check.OK {
			done(result, err)
			return
		}
		session, _ := l.findNode(name)
		stored := l.state.GetNode(session.node)
		if session.live && !l.isDraining(session.node) {
			session.drainingRun = stored.Address.Run
			l.command.Drains = append(l.command.Drains, stored.Address)
		}
		for _, partition := range session.partitions {
			holder := l.getRecord(partition).FindCopy(session.node)
			if holder != nil && l.holdsRole(holder) && holder.Role != proto.RoleRetired {
				result.RoleCount++
			}
		}
		result.Done = result.RoleCount == 0 && (!session.live || stored.DrainingRun == stored.Address.Run)
		done(result, nil)
	})
}

// planDrain moves one role off a draining node, if two members remain without it. It reports whether it did.
func (l *Leader) planDrain(record *proto.Record) bool {
	index := slices.IndexFunc(record.Copies, func(holder proto.Copy) bool {
		return l.state.GetNode(holder.Node).DrainingRun == holder.Run && holder.Run != 0 && holder.Role.IsMember()
	})
	switch {
	case index < 0 || len(l.listRemaining(record, nil)) < 2:
		return false
	case record.Copies[index].Role == proto.RolePrimary:
		l.planRecovery(record, "the primary is draining")
	default:
		l.dropBackups(record, []*proto.Copy{&record.Copies[index]}, "the backup is draining")
	}
	return true
}
