// Package status summarizes the cluster for operators and metrics. It asks no node.
package status

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/archiveread"
	"github.com/pinecrest-freight/salvor/internal/meta/bootstrap"
	"github.com/pinecrest-freight/salvor/internal/meta/clustertime"
	"github.com/pinecrest-freight/salvor/internal/meta/commit"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/markholders"
	"github.com/pinecrest-freight/salvor/internal/meta/members"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/reconfiguration"
	"github.com/pinecrest-freight/salvor/internal/meta/registration"
	"github.com/pinecrest-freight/salvor/internal/meta/rereplication"
	"github.com/pinecrest-freight/salvor/internal/meta/routing"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Collector reads the other components. It has no state.
type Collector struct {
	*leadership.View
	registry      *members.Registry
	routes        *routing.Publisher
	nodes         *liveness.Tracker
	partitions    *partitions.Table
	clock         *clustertime.Keeper
	members       *members.Monitor
	commits       *commit.Pipeline
	marks         *markholders.Tracker
	scheduler     *rereplication.Scheduler
	executor      *reconfiguration.Executor
	bootstrapper  *bootstrap.Bootstrapper
	registrar     *registration.Registrar
	archiveReader *archiveread.Coordinator
}

func NewCollector(
	view *leadership.View, registry *members.Registry, routes *routing.Publisher, nodes *liveness.Tracker,
	partitions *partitions.Table, clock *clustertime.Keeper, members *members.Monitor, commits *commit.Pipeline,
	marks *markholders.Tracker, scheduler *rereplication.Scheduler, executor *reconfiguration.Executor,
	bootstrapper *bootstrap.Bootstrapper, registrar *registration.Registrar, archiveReader *archiveread.Coordinator,
) *Collector {
	return &Collector{
		View: view, registry: registry, routes: routes, nodes: nodes, partitions: partitions, clock: clock, members: members,
		commits: commits, marks: marks, scheduler: scheduler, executor: executor, bootstrapper: bootstrapper, registrar: registrar,
		archiveReader: archiveReader,
	}
}

// GetStatus summarizes the cluster. It asks no node.
func (c *Collector) GetStatus() api.Status {
	status := c.GetStatusWithoutMembers()
	status.Provenance, status.Metas = c.members.GetProvenance(), c.members.ListMembers()
	status.AddConditions(c.members.ListMemberConditions()...)
	return status
}

// isReportedAlive reports whether the node of session runs. A halted leader registers no run, so it counts an open connection
// with a message within the last lease.
func (c *Collector) isReportedAlive(session *liveness.Session) bool {
	if session.IsLive() || !c.IsHalted() {
		return session.IsLive()
	}
	connection, heardAt := c.nodes.GetLastMessage(c.GetNodeName(session.GetNode()))
	return connection != 0 && c.Now() < heardAt+c.GetDefinition().Settings.Lease
}

// getKeyHashName trusts neither the default definition of an empty state, nor a rolled-back one, which may precede a restore.
// Format version 1 stored records without a definition.
func (c *Collector) getKeyHashName() string {
	hasRecord := func(partition metastate.Partition) bool { return partition.Record.Epoch > 0 }
	if c.State.Rollback != "" || c.GetDefinition().Revision == (model.Revision{}) && !slices.ContainsFunc(c.State.Partitions, hasRecord) {
		return api.KeyHashUnknown
	}
	return c.GetDefinition().KeyHash.String()
}

func (c *Collector) GetStatusWithoutMembers() api.Status {
	status := api.Status{Nodes: []api.NodeStatus{}}
	status.ClusterVersion, status.Recovery, status.KeyHash = c.GetDefinition().Version, c.GetDefinition().Recovery, c.getKeyHashName()
	status.Rebuild.BytesCopied = c.nodes.GetRetiredBytesCopied()
	for _, session := range c.nodes.ListSessions() {
		node, name := c.State.GetNode(session.GetNode()), c.GetNodeName(session.GetNode())
		if name == "" {
			continue
		}
		status.Nodes = append(status.Nodes, api.NodeStatus{
			Name: name, Rack: c.GetRack(session.GetNode()), Alive: c.isReportedAlive(session), ClientAddress: c.routes.GetOwnClientAddress(session.GetNode()),
			Generation: node.Generation, Decommissioned: node.Decommissioned, TableBytes: session.GetStats().TableBytes,
			Draining: c.nodes.IsDraining(session.GetNode()), Zone: c.GetZone(session.GetNode()), Software: api.Software(node.Software),
			MarkHolders: c.marks.ListHolderNames(session.GetNode()), ClusterClientPort: c.GetDefinition().GetClusterClientPort(session.GetNode()),
		})
		if report := c.scheduler.GetReport(session.GetNode()); report != nil {
			added := &status.Nodes[len(status.Nodes)-1]
			added.RebuildBytesReceived, added.RebuildBytesSent, added.RebuildBudget = report.BytesReceived, report.BytesSent, report.Rate
			added.FreeBytes = report.FreeBytes
		}
		status.Rebuild.BytesCopied += session.GetStats().BytesCopied
		if session.IsLive() {
			status.Rebuild.BytesRemaining += session.GetStats().BytesRemaining
		}
	}
	c.scheduler.DescribeRebuild(&status)
	c.describeSpace(&status.Rebuild)
	status.Rebuild.Waits = c.listWaits()
	counts, stateCounts := &status.Partitions, c.partitions.CountReportedStates()
	counts.Healthy, counts.Degraded, counts.ReadOnly = stateCounts[wire.StateHealthy], stateCounts[wire.StateDegraded], stateCounts[wire.StateReadOnly]
	counts.Dead = c.GetDefinition().Partitions - counts.Healthy - counts.Degraded - counts.ReadOnly
	if c.Now() < c.partitions.GetAnyLostBlocksUntil() || slices.ContainsFunc(c.nodes.ListSessions(), func(session *liveness.Session) bool {
		return session.MayBeAlive() && session.GetHeardAt() < c.partitions.GetAnyLostBlocksUntil()
	}) {
		counts.Damaged = c.CountRecoveries().LostBlocks
	}
	status.AddConditions(c.listConditions(&status)...)
	return status
}

// ListPartitions describes every partition.
func (c *Collector) ListPartitions() api.PartitionList {
	list := api.PartitionList{Partitions: make([]api.Partition, c.partitions.GetCount())}
	brokenLinks := c.nodes.FindBrokenLinks()
	for index := range list.Partitions {
		id := model.PartitionID(index)
		record, server := c.GetRecord(id), c.partitions.GetReportedServer(id)
		partition := api.Partition{ID: id, State: c.partitions.GetReportedState(id, brokenLinks).String(), Replicas: []string{}}
		partition.Damaged = c.partitions.MayHaveLostBlocks(id)
		if server != nil {
			name := c.GetNodeName(server.Node)
			partition.Primary, partition.Replicas = &name, []string{name}
		}
		for _, member := range record.WriteSet {
			if server == nil || server.Role != model.RoleReader && member.Node != server.Node {
				partition.Replicas = append(partition.Replicas, c.GetNodeName(member.Node))
			}
		}
		for _, holder := range record.Copies {
			partition.Copies = append(partition.Copies, c.GetNodeName(holder.Node))
		}
		list.Partitions[index] = partition
	}
	return list
}

// IsViewCurrent reports whether no node is about to be declared down. A report waits for that, so it agrees with the next one.
func (c *Collector) IsViewCurrent() bool { return c.nodes.IsViewCurrent() }

func (c *Collector) GetFailureCounts() liveness.FailureCounts { return c.nodes.GetFailureCounts() }

func (c *Collector) GetPartitionState(partition model.PartitionID) wire.PartitionState {
	return c.partitions.GetReportedState(partition, c.nodes.FindBrokenLinks())
}
