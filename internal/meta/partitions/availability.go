package partitions

import (
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/detector"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxStopAlarmCount bounds the stopped partitions that a status names.
const maxStopAlarmCount = 16

// trackStopped brings l.stopped up to date with record.
func (t *Table) trackStopped(record *model.Record) {
	if !record.IsStopped() {
		delete(t.stopped, record.Partition)
	} else {
		t.stopped[record.Partition] = struct{}{}
	}
}

// ListStopped returns, in order, the partitions whose records have an unapproved contradiction.
func (t *Table) ListStopped() []model.PartitionID { return slices.Sorted(maps.Keys(t.stopped)) }

// ListStopAlarms returns an alarm for each of the first stopped partitions.
func (t *Table) ListStopAlarms() (alarms []string) {
	for _, partition := range t.ListStopped()[:min(len(t.stopped), maxStopAlarmCount)] {
		alarms = append(alarms, t.DescribeStop(t.GetRecord(partition)))
	}
	return alarms
}

// MayHaveLostBlocks reports whether a report of a lost block is current, or has expired only because the server is silent.
// A silent node counts as live for longer than the lease after which its report expires.
func (t *Table) MayHaveLostBlocks(partition model.PartitionID) bool {
	expiresAt := t.GetEntry(partition).LostBlocksUntil
	if expiresAt == 0 || t.HasLostBlocks(partition) {
		return expiresAt != 0
	}
	server := t.GetReportedServer(partition)
	return server != nil && t.nodes.GetSession(server.Node).GetHeardAt() < expiresAt-t.GetDefinition().Settings.Lease/2
}

// GetReportedServer is GetActiveServer for operators. During a planned handoff, for which requests only wait, it
// returns the former primary.
func (t *Table) GetReportedServer(partition model.PartitionID) *model.Copy {
	server, state := t.GetActiveServer(partition), t.GetEntry(partition)
	if server == nil && state.Phase.IsAdvancing() && t.Now() < state.Handoff.TimeoutAt {
		if former := t.GetRecord(partition).FindCopy(state.Handoff.From); former != nil && t.nodes.HoldsRole(former) {
			return former
		}
	}
	return server
}

// GetActiveServer returns the primary or lone reader that serves partition now, or nil.
func (t *Table) GetActiveServer(partition model.PartitionID) *model.Copy {
	record := t.GetRecord(partition)
	if record.IsStopped() {
		return nil
	}
	if server := record.FindServer(); server != nil && t.nodes.HoldsRole(server) && (record.Sealed || t.GetEntry(partition).Round == nil) {
		return server
	}
	return nil
}

// IsAdvancing reports whether partition lacks a primary and may get further without another node.
func (t *Table) IsAdvancing(partition model.PartitionID) bool {
	return t.GetEntry(partition).Phase.IsAdvancing() && t.nodes.MayHaveLiveNode() || t.GetEntry(partition).dirty || !t.IsSettled()
}

// HasLostBlocks reports whether a report of a lost block is current.
func (t *Table) HasLostBlocks(partition model.PartitionID) bool {
	return t.Now() < t.GetEntry(partition).LostBlocksUntil
}

// GetServerRun returns the run of the active server of partition, or 0.
func (t *Table) GetServerRun(partition model.PartitionID) model.RunID {
	if server := t.GetActiveServer(partition); server != nil {
		return server.Run
	}
	return 0
}

// GetPartitionState returns a partition's availability according to the roles that its nodes hold.
func (t *Table) GetPartitionState(partition model.PartitionID) wire.PartitionState {
	return t.GetReportedState(partition, nil)
}

// GetReportedState is GetPartitionState for operators. It does not count a backup whose link to the primary is in
// brokenLinks, because only a write makes a primary drop a backup, and it never drops the last one.
func (t *Table) GetReportedState(partition model.PartitionID, brokenLinks detector.BrokenLinks) wire.PartitionState {
	record, server := t.GetRecord(partition), t.GetReportedServer(partition)
	switch {
	case server == nil:
		return wire.StateDead
	case server.Role == model.RoleReader:
		return wire.StateReadOnly
	}
	memberCount, unreachedCount := 0, 0
	for _, member := range record.WriteSet {
		if brokenLinks.HasLink(server.Node, member.Node) {
			unreachedCount++
			continue
		}
		// A decommissioned node may be stopped at any time, so it does not count even while it serves.
		if holder := record.FindCopy(member.Node); holder != nil && t.nodes.HoldsRole(holder) && !t.State.GetNode(holder.Node).Decommissioned {
			memberCount++
		}
	}
	switch {
	case unreachedCount > 0 && unreachedCount == len(record.WriteSet)-1:
		return wire.StateReadOnly
	case memberCount < model.ReplicaCount:
		return wire.StateDegraded
	}
	return wire.StateHealthy
}

// CountReportedStates is GetStateCounts for GetReportedState. It visits the partitions only while a link is broken.
func (t *Table) CountReportedStates() (counts [wire.StateHealthy + 1]int) {
	brokenLinks := t.nodes.FindBrokenLinks()
	if len(brokenLinks) == 0 {
		return t.stateCounts
	}
	for partition := range model.PartitionID(t.GetCount()) {
		counts[t.GetReportedState(partition, brokenLinks)]++
	}
	return counts
}

// CountState brings stateCounts up to date with partition. A scan of all partitions would take the leader's
// time from a recovery whenever someone watches it.
func (t *Table) CountState(partition model.PartitionID) {
	state := t.GetEntry(partition)
	t.stateCounts[state.counted]--
	state.counted = t.GetPartitionState(partition)
	t.stateCounts[state.counted]++
}
