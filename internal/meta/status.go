package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// GetPartitionState returns a partition's availability.
func (l *Leader) GetPartitionState(partition model.PartitionID) wire.PartitionState {
	record := l.getRecord(partition)
	switch server := l.getReportedServer(partition); {
	case server == nil:
		return wire.StateDead
	case server.Role == model.RoleReader:
		return wire.StateReadOnly
	}
	memberCount := 0
	for _, member := range record.WriteSet {
		// A decommissioned node may be stopped at any time, so it does not count even while it serves.
		if holder := record.FindCopy(member.Node); holder != nil && l.holdsRole(holder) && !l.state.GetNode(holder.Node).Decommissioned {
			memberCount++
		}
	}
	if memberCount < model.ReplicaCount {
		return wire.StateDegraded
	}
	return wire.StateHealthy
}

// countState brings stateCounts up to date with partition. A scan of all partitions would take the leader's
// time from a recovery whenever someone watches it.
func (l *Leader) countState(partition model.PartitionID) {
	state := &l.partitions[partition]
	l.stateCounts[state.counted]--
	state.counted = l.GetPartitionState(partition)
	l.stateCounts[state.counted]++
}

// GetStatus summarizes the cluster. It asks no node.
func (l *Leader) GetStatus() api.Status {
	status := l.getStatusWithoutMembers()
	status.Provenance, status.Metas = l.getProvenance(), l.listMembers()
	status.AddConditions(l.listMemberConditions()...)
	return status
}

// isReportedAlive reports whether the node of session runs. A halted leader registers no run, so it counts an open connection
// with a message within the last lease.
func (l *Leader) isReportedAlive(session *session) bool {
	if session.isLive() || !l.halted {
		return session.isLive()
	}
	name := l.GetNodeName(session.node)
	return l.connections[name] != 0 && l.now < l.messageTimes[name]+l.cluster.Settings.Lease
}

func (l *Leader) getStatusWithoutMembers() api.Status {
	status := api.Status{Nodes: []api.NodeStatus{}}
	status.ClusterVersion, status.Recovery = l.cluster.Version, l.cluster.Recovery
	status.Rebuild.BytesCopied = l.retiredBytesCopied
	for _, session := range l.sessions {
		node, name := l.state.GetNode(session.node), l.GetNodeName(session.node)
		if name == "" {
			continue
		}
		status.Nodes = append(status.Nodes, api.NodeStatus{
			Name: name, Rack: l.getRack(session.node), Alive: l.isReportedAlive(session), ClientAddress: l.getOwnClientAddress(session.node),
			Generation: node.Generation, Decommissioned: node.Decommissioned, TableBytes: session.stats.TableBytes,
			Draining: l.isDraining(session.node), Zone: l.getZone(session.node), Software: api.Software(node.Software),
			MarkHolders: l.listMarkHolderNames(session.node),
		})
		if report := session.report; report != nil {
			added := &status.Nodes[len(status.Nodes)-1]
			added.RebuildBytesReceived, added.RebuildBytesSent, added.RebuildBudget = report.BytesReceived, report.BytesSent, report.Rate
			added.FreeBytes = report.FreeBytes
		}
		status.Rebuild.BytesCopied += session.stats.BytesCopied
		if session.isLive() {
			status.Rebuild.BytesRemaining += session.stats.BytesRemaining
		}
	}
	l.describeRebuild(&status)
	l.describeSpace(&status.Rebuild)
	counts := &status.Partitions
	counts.Healthy, counts.Degraded = l.stateCounts[wire.StateHealthy], l.stateCounts[wire.StateDegraded]
	counts.ReadOnly = l.stateCounts[wire.StateReadOnly]
	counts.Dead = l.cluster.Partitions - counts.Healthy - counts.Degraded - counts.ReadOnly
	if l.now < l.anyLostBlocksUntil || slices.ContainsFunc(l.sessions, func(session *session) bool {
		return session.mayBeAlive() && session.heardAt < l.anyLostBlocksUntil
	}) {
		counts.Damaged = l.CountRecoveries().LostBlocks
	}
	status.AddConditions(l.listConditions(&status)...)
	return status
}

// ListPartitions describes every partition.
func (l *Leader) ListPartitions() api.PartitionList {
	list := api.PartitionList{Partitions: make([]api.Partition, len(l.partitions))}
	for index := range list.Partitions {
		id := model.PartitionID(index)
		record, server := l.getRecord(id), l.getReportedServer(id)
		partition := api.Partition{ID: id, State: l.GetPartitionState(id).String(), Replicas: []string{}}
		partition.Damaged = l.mayHaveLostBlocks(id)
		if server != nil {
			name := l.GetNodeName(server.Node)
			partition.Primary, partition.Replicas = &name, []string{name}
		}
		for _, member := range record.WriteSet {
			if server == nil || server.Role != model.RoleReader && member.Node != server.Node {
				partition.Replicas = append(partition.Replicas, l.GetNodeName(member.Node))
			}
		}
		for _, holder := range record.Copies {
			partition.Copies = append(partition.Copies, l.GetNodeName(holder.Node))
		}
		list.Partitions[index] = partition
	}
	return list
}
