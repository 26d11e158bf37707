package diagnosis

import (
	"cmp"
	"math"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxClockSkew is how far the times of two processes may be out of order although no clock has jumped.
const maxClockSkew = int64(3 * time.Second)

// CompleteLoss adds to loss the times and the estimates that only the leader can tell.
func (s *Surveyor) CompleteLoss(record *model.Record, decision *recovery.Decision) *metastate.StoredLoss {
	if decision.Loss == nil {
		return nil
	}
	loss := metastate.StoredLoss(*decision.Loss)
	if loss.FromTime == 0 && s.State.Definition.GetRestoreSource() == nil { // The writes of a source precede every event.
		if history := s.State.Partitions[record.Partition].GetEvents(); len(history) > 0 && history[0].Epoch <= 2 {
			loss.FromTime = history[0].Time // The partition was first opened then.
		}
	}
	if (loss.Source == recovery.SourceDecreeLimit || loss.Source == recovery.SourceRemoteMark) && record.FindServer() != nil {
		silentAt, provenAt := s.findWriteSetEnd(record)
		loss.ToTime = provenAt
		loss.LikelyToTime = min(provenAt, max(loss.FromTime, silentAt+int64(s.GetDefinition().Settings.Lease)))
		if decision.Problem != recovery.ProblemLoneWitness {
			loss.LikelyLast = min(loss.Last, max(loss.LikelyLast, s.estimateLastDecree(record.Partition, silentAt)))
		}
	}
	loss.ToTime = cmp.Or(loss.ToTime, s.clock.GetLatestWallTime())
	if loss.FromTime > loss.ToTime+maxClockSkew { // Either time is of wrong clocks, so neither bounds the writes.
		loss.FromTime, loss.ToTime, loss.LikelyToTime = 0, api.UnboundedTime, max(loss.FromTime, s.clock.GetLatestWallTime())
	}
	return &loss
}

// findWriteSetEnd returns two wall times: when the first member of record's write set fell silent, and after which the
// write set provably acknowledges nothing. Silence alone proves nothing, since the members may only be cut off from
// the metadata service. The proofs are the primary's isolation timeout, and the clean stop of any member.
func (s *Surveyor) findWriteSetEnd(record *model.Record) (silentAt, provenAt int64) {
	silentAt, provenAt = math.MaxInt64, math.MaxInt64
	for _, member := range record.Copies {
		if !member.Role.IsMember() && !member.Role.IsServer() {
			continue
		}
		session := s.nodes.GetSession(member.Node)
		isolatedAt := cmp.Or(s.State.GetNode(member.Node).FindSilence(member.Run), s.clock.ToWallTime(s.nodes.GetIsolationTime(session, member.Run)))
		silentAt = min(silentAt, isolatedAt-int64(planner.AddDrift(0, s.GetDefinition().Settings.IsolationTimeout)))
		if member.Role.IsServer() {
			provenAt = min(provenAt, isolatedAt)
		}
		switch {
		case member.Run == 0:
		case member.Run == s.GetRun(member.Node) && session.IsStopped():
			provenAt = min(provenAt, s.clock.ToWallTime(session.GetHeardAt()))
		case member.Run == session.GetStoppedRun():
			provenAt = min(provenAt, s.clock.ToWallTime(session.GetRegisteredAt()))
		}
	}
	return silentAt, provenAt
}

// estimateLastDecree extends the saved committed point of partition to the wall time silentAt, at its last rate.
func (s *Surveyor) estimateLastDecree(partition model.PartitionID, silentAt int64) model.Decree {
	committed, interval := s.State.Partitions[partition].Committed, s.GetDefinition().Settings.ProgressInterval
	increase, appliedAt := s.samples.getSample(partition)
	// A report waits for a tenth of the interval on average before it is stored.
	intervalCount := float64(silentAt-s.clock.ToWallTime(appliedAt-interval/10)) / float64(interval)
	if intervalCount < 0 || intervalCount > 1.5 {
		return committed // Without a later report, the partition had become idle.
	}
	return committed + model.Decree(math.Ceil(intervalCount*float64(increase)))
}
