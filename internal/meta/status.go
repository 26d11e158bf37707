package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// GetPartitionState returns a partition's availability.
func (l *Leader) GetPartitionState(partition proto.PartitionID) proto.PartitionState {
	record := l.getRecord(partition)
	switch {
	case l.getActiveServer(partition) == nil:
		return proto.StateDead
	case record.Sealed:
		return proto.StateReadOnly
	}
	memberCount := 0
	for index := range record.Copies {
		// A decommissioned node may be stopped at any time, so it does not count even while it serves.
		if holder := &record.Copies[index]; holder.Role.IsMember() && l.holdsRole(holder) && !l.state.GetNode(holder.Node).Decommissioned {
			memberCount++
		}
	}
	if memberCount < proto.ReplicaCount {
		return proto.StateDegraded
	}
	return proto.StateHealthy
}

// countState brings stateCounts up to date with partition. A scan of all partitions would take the leader's
// time from a recovery whenever someone watches it.
func (l *Leader) countState(partition proto.PartitionID) {
	state := &l.partitions[partition]
	l.stateCounts[state.counted]--
	state.counted = l.GetPartitionState(partition)
	l.stateCounts[state.counted]++
}

// GetStatus summarizes the cluster. It asks no node.
func (l *Leader) GetStatus() admin.Status {
	status := admin.Status{Nodes: []admin.NodeStatus{}, Alarms: []string{}, Metas: l.listMembers()}
	status.ClusterVersion, status.Recovery = l.cluster.Version, l.cluster.Recovery
	status.Rebuild.BytesCopied = l.retiredBytesCopied
	if l.state.Rollback != "" {
		status.Alarms = append(status.Alarms, l.CheckReady(nil).Error())
	}
	for _, session := range l.sessions {
		node, name := l.state.GetNode(session.node), l.GetNodeName(session.node)
		if name == "" {
			continue
		}
		status.Nodes = append(status.Nodes, admin.NodeStatus{
			Name: name, Rack: l.getRack(session.node), Alive: session.live, ClientAddress: node.Address.ClientAddress,
			Generation: node.Generation, Decommissioned: node.Decommissioned, TableBytes: session.stats.TableBytes,
			Draining: l.isDraining(session.node), Software: admin.Software(node.Software),
		})
		if l.now < session.refusalAlarmUntil {
			status.Alarms = append(status.Alarms, name+": "+session.refusalAlarm)
		}
		if report := session.report; report != nil {
			added := &status.Nodes[len(status.Nodes)-1]
			added.RebuildBytesReceived, added.RebuildBytesSent, added.RebuildBudget = report.BytesReceived, report.BytesSent, report.Rate
		}
		status.Rebuild.BytesCopied += session.stats.BytesCopied
		if session.live {
			status.Rebuild.BytesRemaining += session.stats.BytesRemaining
		}
		for _, alarm := range session.stats.Alarms {
			status.Alarms = append(status.Alarms, name+": "+alarm)
		}
	}
	l.describeRebuild(&status)
	counts := &status.Partitions
	counts.Healthy, counts.Degraded = l.stateCounts[proto.StateHealthy], l.stateCounts[proto.StateDegraded]
	counts.ReadOnly = l.stateCounts[proto.StateReadOnly]
	counts.Dead = l.cluster.Partitions - counts.Healthy - counts.Degraded - counts.ReadOnly
	return status
}

// ListPartitions describes every partition.
func (l *Leader) ListPartitions() admin.PartitionList {
	list := admin.PartitionList{Partitions: make([]admin.Partition, len(l.partitions))}
	for index := range list.Partitions {
		id := proto.PartitionID(index)
		record, server := l.getRecord(id), l.getActiveServer(id)
		partition := admin.Partition{ID: id, State: l.GetPartitionState(id).String(), Replicas: []string{}}
		if server != nil {
			name := l.GetNodeName(server.Node)
			partition.Primary, partition.Replicas = &name, []string{name}
		}
		for _, member := range record.WriteSet {
			if server == nil || !record.Sealed && member.Node != server.Node {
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

func toTime(unixNanoseconds int64) time.Time { return time.Unix(0, unixNanoseconds).UTC() }

func toPoint(position proto.Position) admin.Point {
	return admin.Point{Ballot: position.Ballot, Decree: position.Decree}
}
