package status

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/meta/rereplication"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A node's disk space is low below 1/lowSpaceDivisor of its tables, which merges may need, or below minSpareBytes.
const (
	lowSpaceDivisor = 4
	minSpareBytes   = 32 << 20
)

// listConditions returns everything that is wrong with the nodes and the partitions. status has its other fields.
func (c *Collector) listConditions(status *api.Status) (conditions []api.Condition) {
	addConditions := func(kind api.ConditionKind, causes ...string) {
		for _, cause := range causes {
			conditions = append(conditions, api.NewCondition(kind, api.SubjectCluster, cause))
		}
	}
	if err := c.bootstrapper.CheckReady(nil); errors.Is(err, leadership.ErrRolledBack) && c.IsHalted() || errors.Is(err, leadership.ErrNotBootstrapped) {
		addConditions(api.ConditionMetadataLost, err.Error())
	}
	addConditions(api.ConditionMetadataUnconfirmed, c.commits.ListUnconfirmedAlarms()...)
	if c.GetDefinition().AwaitsRestore {
		addConditions(api.ConditionRestorePending, api.ErrRestorePending.Error())
	}
	addConditions(api.ConditionNetworkSplit, c.nodes.ListSplitAlarms()...)
	conditions = append(conditions, status.Partitions.ListConditions()...)
	addConditions(api.ConditionPartitionStopped, c.partitions.ListStopAlarms()...)
	for _, alarm := range c.marks.ListAlarms() {
		name, cause, _ := strings.Cut(alarm, ": ")
		conditions = append(conditions, api.NewCondition(api.ConditionSyncedWritesLost, name, cause))
	}
	if c.bootstrapper.IsBootstrapped() && c.GetDefinition().Settings.MarkHolders == 0 {
		addConditions(api.ConditionMarksOff, "remote marks are off, so a partition with one surviving copy needs an approval after a power cut")
	}
	conditions = append(conditions, c.clock.ListClockConditions()...)
	conditions = append(conditions, c.archiveReader.ListMountConditions()...)
	addConditions(api.ConditionRebuildHindered, c.scheduler.ListAlarms()...)
	rebuildStatus := &status.Rebuild
	if nodes := rebuildStatus.ConflictNodes; len(nodes) > 0 {
		addConditions(api.ConditionRebuildHindered, fmt.Sprintf(
			"the rebuild exceeds the latency budget on %d nodes, such as %s, for second copies, at its lowest rate, or to keep its deadline of %v",
			len(nodes), nodes[0], c.scheduler.GetDeadline()))
	}
	if rebuildStatus.MissingBytes > rebuildStatus.SpareBytes {
		addConditions(api.ConditionRebuildLacksSpace, fmt.Sprintf("the missing copies have %s, and the live nodes can take %s",
			formatBytes(rebuildStatus.MissingBytes), formatBytes(rebuildStatus.SpareBytes)))
	}
	if rebuildStatus.Paused {
		addConditions(api.ConditionRebuildPaused, "the rebuild is paused")
	}
	for _, session := range c.nodes.ListSessions() {
		if c.GetNodeName(session.GetNode()) != "" {
			conditions = append(conditions, c.listNodeConditions(session)...)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.registry.GetClientExpiries())) {
		conditions = append(conditions, api.ListCertificateConditions(name, c.registry.GetClientExpiries()[name], report.ToTime(c.Driver.GetWallTime()))...)
	}
	return conditions
}

func (c *Collector) listNodeConditions(session *liveness.Session) []api.Condition {
	name, isDecommissioned := c.GetNodeName(session.GetNode()), c.State.GetNode(session.GetNode()).Decommissioned
	stats := *session.GetStats()
	stats.DiskUnusable = stats.DiskUnusable && session.IsLive()
	if !session.IsLive() {
		stats.Archive = nil
	}
	conditions := api.ListNodeConditions(name, &stats)
	addCondition := func(kind api.ConditionKind, cause string) {
		conditions = append(conditions, api.NewCondition(kind, name, cause))
	}
	if alarm := c.registrar.GetRefusalAlarm(session.GetNode()); alarm != "" {
		addCondition(api.ConditionProcessRefused, alarm)
	}
	if c.executor.IsEvidenceOverdue(session) {
		addCondition(api.ConditionEvidenceOverdue,
			"the node sends heartbeats but no evidence, and a recovery waits for it; check its disk, or stop it")
	}
	if c.nodes.IsReportedImpaired(session) {
		addCondition(api.ConditionNodeImpaired, "the node is impaired: "+c.nodes.DescribeVerdict(session.GetNode())+
			"; until that ends, it holds only the roles that no other node can take")
	}
	switch {
	case isDecommissioned:
		return conditions
	case !c.isReportedAlive(session) && session.GetExitReport().Error != "" && session.GetExitReport().Run == c.GetRun(session.GetNode()):
		conditions = append(conditions, api.NewExitCondition(name, session.GetExitReport().Error))
	case !c.isReportedAlive(session):
		addCondition(api.ConditionNodeDown, "the node is down")
	case c.nodes.IsDraining(session.GetNode()):
		addCondition(api.ConditionNodeDraining, "the node takes no role until it restarts")
	}
	if cause := c.marks.DescribeMissingHolders(session.GetNode()); cause != "" {
		addCondition(api.ConditionMarkHoldersMissing, cause)
	}
	minFreeBytes := max(stats.TableBytes/lowSpaceDivisor, min(minSpareBytes, int64(c.GetDefinition().Settings.LogSize)))
	switch report := c.scheduler.GetReport(session.GetNode()); {
	case !session.IsLive() || stats.DiskUnusable || report == nil:
	case slices.Contains(c.nodes.ListFullNodes(), session.GetNode()):
		addCondition(api.ConditionDisksFull, fmt.Sprintf("the disk is full but for a reserve of %s, so its partitions refuse new values; "+
			"delete keys, or add disk space or nodes", formatBytes(report.FreeBytes)))
	case c.nodes.IsFullForWriteSetOfTwo(session.GetNode()):
		addCondition(api.ConditionDisksFull, fmt.Sprintf("the disk is full but for a reserve of %s, so its partitions with only two members refuse "+
			"new values; start the absent nodes, delete keys, or add disk space", formatBytes(report.FreeBytes)))
	case report.FreeBytes < minFreeBytes || stats.UsesReserve:
		addCondition(api.ConditionDiskSpaceLow, fmt.Sprintf("the disk has %s free beside %s of tables; add disk space or nodes",
			formatBytes(report.FreeBytes), formatBytes(stats.TableBytes)))
	}
	return append(conditions, c.members.ListCertificateConditions(name)...)
}

// describeSpace completes status with the bytes of the copies that are down, and with those that the live nodes can take.
func (c *Collector) describeSpace(status *api.RebuildStatus) {
	for _, session := range c.nodes.ListSessions() {
		if c.nodes.MayBeTarget(session.GetNode()) && c.scheduler.GetReport(session.GetNode()) != nil {
			report := c.scheduler.GetReport(session.GetNode())
			liveBytes := session.GetStats().TableBytes - report.ReclaimableBytes
			status.SpareBytes += rereplication.EstimateSpareBytes(&c.GetDefinition().Settings, report.GetAvailableBytes(), liveBytes, len(session.ListPartitions()))
		}
	}
	if c.partitions.GetStateCounts()[wire.StateHealthy] == c.partitions.GetCount() {
		return
	}
	liveCounts := make([]uint8, c.partitions.GetCount())
	for _, session := range c.nodes.ListSessions() {
		if session.IsLive() && !c.State.GetNode(session.GetNode()).Decommissioned {
			for _, partition := range session.ListPartitions() {
				liveCounts[partition]++
			}
		}
	}
	for partition, liveCount := range liveCounts {
		if liveCount < model.ReplicaCount {
			status.MissingBytes += int64(model.ReplicaCount-liveCount) * c.scheduler.GetSize(model.PartitionID(partition))
		}
	}
}

// ListConditionsOf returns the conditions of the named processes.
func (c *Collector) ListConditionsOf(names []string) (conditions []api.Condition) {
	for _, condition := range c.GetStatus().Conditions {
		if slices.Contains(names, condition.Subject) {
			conditions = append(conditions, condition)
		}
	}
	return conditions
}

func formatBytes(count int64) string { return humanize.Bytes(uint64(max(count, 0))) }
