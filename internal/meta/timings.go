package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// GetTimings returns the times of the stages that this leader has seen.
func (l *Leader) GetTimings() api.Timings {
	origin := l.driver.GetWallTime() - int64(l.driver.Now())
	toWallTime := func(monotonic time.Duration) int64 {
		if monotonic == 0 {
			return 0
		}
		return origin + int64(monotonic)
	}
	timings := api.Timings{Partitions: make([]api.PartitionTiming, len(l.partitions))}
	for _, session := range l.sessions {
		timings.Nodes = append(timings.Nodes, api.NodeTiming{
			Name: l.GetNodeName(session.node), Started: session.startup.Started, Replayed: session.startup.Replayed,
			Registered: toWallTime(session.registeredAt),
		})
	}
	for index := range l.partitions {
		stages := &l.partitions[index].Stages
		timings.Partitions[index] = api.PartitionTiming{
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
func (l *Leader) CountRecoveries() RecoveryCounts {
	counts := RecoveryCounts{Recovering: l.advancingCount}
	for index := range l.partitions {
		if l.partitions[index].Stages.OpenedAt != 0 {
			counts.Recovered++
		}
		if l.mayHaveLostBlocks(model.PartitionID(index)) {
			counts.LostBlocks++
		}
	}
	return counts
}
