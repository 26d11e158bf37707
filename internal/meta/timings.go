package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// stageTimes is when a partition last passed each stage of a recovery, or 0.
type stageTimes struct {
	fencedAt, decidedAt, sealedAt, assembledAt, openedAt time.Duration
	decideTime                                           time.Duration
	isSealed                                             bool
}

func (t *stageTimes) noteRecord(record *proto.Record, now time.Duration) {
	if record.Sealed && !t.isSealed {
		t.sealedAt = now
	} else if !record.Sealed && t.isSealed {
		t.openedAt = now
	}
	t.isSealed = record.Sealed
}

// GetTimings returns the times of the stages that this leader has seen.
func (l *Leader) GetTimings() admin.Timings {
	origin := l.driver.GetWallTime() - int64(l.driver.Now())
	toWallTime := func(monotonic time.Duration) int64 {
		if monotonic == 0 {
			return 0
		}
		return origin + int64(monotonic)
	}
	timings := admin.Timings{Partitions: make([]admin.PartitionTiming, len(l.partitions))}
	for _, session := range l.sessions {
		timings.Nodes = append(timings.Nodes, admin.NodeTiming{
			Name: l.GetNodeName(session.node), Started: session.startup.Started, Replayed: session.startup.Replayed,
			Registered: toWallTime(session.registeredAt),
		})
	}
	for index := range l.partitions {
		stages := &l.partitions[index].stages
		timings.Partitions[index] = admin.PartitionTiming{
			Fenced: toWallTime(stages.fencedAt), Decided: toWallTime(stages.decidedAt), DecideTime: int64(stages.decideTime),
			Sealed: toWallTime(stages.sealedAt), Assembled: toWallTime(stages.assembledAt), Opened: toWallTime(stages.openedAt),
		}
	}
	return timings
}
