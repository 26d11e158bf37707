package meta

import (
	"cmp"
	"math"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// progressSample is the last increase of a partition's saved committed point, and when this member applied it.
type progressSample struct {
	increase  model.Decree
	appliedAt time.Duration
}

// sampleProgress precedes the application of reports. Every member samples, since the leader may fail with the nodes.
func (s *Service) sampleProgress(reports []wire.Progress) {
	if len(reports) == 0 {
		return
	}
	now := s.driver.Now()
	s.progressSamples = append(s.progressSamples, make([]progressSample, max(0, len(s.state.Partitions)-len(s.progressSamples)))...)
	for _, progress := range reports {
		stored := &s.state.Partitions[progress.Partition]
		if previous := max(stored.Committed, stored.Record.LostThrough); progress.Committed > previous {
			s.progressSamples[progress.Partition] = progressSample{progress.Committed - previous, now}
		}
	}
}

// completeLoss adds to loss the times and the estimates that only the leader can tell.
func (l *Leader) completeLoss(record *model.Record, decision *recovery.Decision) *metastate.StoredLoss {
	if decision.Loss == nil {
		return nil
	}
	loss := metastate.StoredLoss(*decision.Loss)
	if loss.FromTime == 0 {
		if history := l.state.Partitions[record.Partition].GetEvents(); len(history) > 0 && history[0].Epoch <= 2 {
			loss.FromTime = history[0].Time // The partition was first opened then.
		}
	}
	if loss.Source == recovery.SourceDecreeLimit && record.FindServer() != nil {
		silentAt, provenAt := l.findWriteSetEnd(record)
		loss.ToTime = provenAt
		loss.LikelyToTime = min(provenAt, max(loss.FromTime, silentAt+int64(l.cluster.Settings.Lease)))
		if decision.Problem != recovery.ProblemLoneWitness {
			loss.LikelyLast = min(loss.Last, max(loss.LikelyLast, l.estimateLastDecree(record.Partition, silentAt)))
		}
	}
	loss.ToTime = cmp.Or(loss.ToTime, l.getLatestWallTime())
	return &loss
}

// findWriteSetEnd returns two wall times: when the first member of record's write set fell silent, and after which the
// write set provably acknowledges nothing. Silence alone proves nothing, since the members may only be cut off from
// the metadata service. The proofs are the primary's isolation timeout, and the clean stop of any member.
func (l *Leader) findWriteSetEnd(record *model.Record) (silentAt, provenAt int64) {
	silentAt, provenAt = math.MaxInt64, math.MaxInt64
	for _, member := range record.Copies {
		if !member.Role.IsMember() && !member.Role.IsServer() {
			continue
		}
		session := l.getSession(member.Node)
		isolatedAt := cmp.Or(l.state.GetNode(member.Node).FindSilence(member.Run), l.toWallTime(l.getIsolationTime(session, member.Run)))
		silentAt = min(silentAt, isolatedAt-int64(planner.AddDrift(0, l.cluster.Settings.IsolationTimeout)))
		if member.Role.IsServer() {
			provenAt = min(provenAt, isolatedAt)
		}
		switch {
		case member.Run == 0:
		case member.Run == l.getRun(member.Node) && session.health == healthStopped:
			provenAt = min(provenAt, l.toWallTime(session.heardAt))
		case member.Run == session.stoppedRun:
			provenAt = min(provenAt, l.toWallTime(session.registeredAt))
		}
	}
	return silentAt, provenAt
}

// estimateLastDecree extends the saved committed point of partition to the wall time silentAt, at its last rate.
func (l *Leader) estimateLastDecree(partition model.PartitionID, silentAt int64) model.Decree {
	committed, interval := l.state.Partitions[partition].Committed, l.cluster.Settings.ProgressInterval
	if int(partition) >= len(l.progressSamples) {
		return committed
	}
	sample := l.progressSamples[partition]
	// A report waits for a tenth of the interval on average before it is stored.
	intervalCount := float64(silentAt-l.toWallTime(sample.appliedAt-interval/10)) / float64(interval)
	if intervalCount < 0 || intervalCount > 1.5 {
		return committed // Without a later report, the partition had become idle.
	}
	return committed + model.Decree(math.Ceil(intervalCount*float64(sample.increase)))
}
