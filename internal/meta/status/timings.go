package status

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// GetTimings returns the times of the stages that this leader has seen.
func (c *Collector) GetTimings() api.Timings {
	origin := c.Driver.GetWallTime() - int64(c.Driver.Now())
	toWallTime := func(monotonic time.Duration) int64 {
		if monotonic == 0 {
			return 0
		}
		return origin + int64(monotonic)
	}
	timings := api.Timings{Partitions: make([]api.PartitionTiming, c.partitions.GetCount())}
	for _, session := range c.nodes.ListSessions() {
		timings.Nodes = append(timings.Nodes, api.NodeTiming{
			Name: c.GetNodeName(session.GetNode()), Started: session.GetStartup().Started, Replayed: session.GetStartup().Replayed,
			Registered: toWallTime(session.GetRegisteredAt()),
		})
	}
	for partition := range model.PartitionID(c.partitions.GetCount()) {
		stages := &c.partitions.GetEntry(partition).Stages
		timings.Partitions[partition] = api.PartitionTiming{
			Fenced: toWallTime(stages.FencedAt), Decided: toWallTime(stages.DecidedAt), DecideTime: int64(stages.DecideTime),
			Sealed: toWallTime(stages.SealedAt), Assembled: toWallTime(stages.AssembledAt), Opened: toWallTime(stages.OpenedAt),
		}
	}
	return timings
}

// RecoveryCounts counts partitions for monitoring.
type RecoveryCounts struct {
	// Recovering partitions lack a primary and can progress. Recovered ones were reopened by this leader.
	Recovering, Recovered int
	// LostBlocks counts the partitions with a current report of a block that no copy supplies.
	LostBlocks int
}

// CountRecoveries asks no node.
func (c *Collector) CountRecoveries() RecoveryCounts {
	counts := RecoveryCounts{Recovering: c.partitions.GetAdvancingCount()}
	for partition := range model.PartitionID(c.partitions.GetCount()) {
		if c.partitions.GetEntry(partition).Stages.OpenedAt != 0 {
			counts.Recovered++
		}
		if c.partitions.MayHaveLostBlocks(partition) {
			counts.LostBlocks++
		}
	}
	return counts
}
