package diagnosis

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Sampler follows the rate at which each partition commits.
type Sampler struct {
	member *leadership.Member

	// progressSamples is indexed by partition, and may be shorter than the partition count.
	progressSamples []progressSample
}

func NewSampler(member *leadership.Member) *Sampler {
	return &Sampler{member: member}
}

// progressSample is the last increase of a partition's saved committed point, and when this member applied it.
type progressSample struct {
	increase  model.Decree
	appliedAt time.Duration
}

// SampleProgress precedes the application of reports. Every member samples, since the leader may fail with the nodes.
func (s *Sampler) SampleProgress(reports []wire.Progress) {
	if len(reports) == 0 {
		return
	}
	now := s.member.Driver.Now()
	s.progressSamples = append(s.progressSamples, make([]progressSample, max(0, len(s.member.State.Partitions)-len(s.progressSamples)))...)
	for _, progress := range reports {
		stored := &s.member.State.Partitions[progress.Partition]
		if previous := max(stored.Committed, stored.Record.LostThrough); progress.Committed > previous {
			s.progressSamples[progress.Partition] = progressSample{progress.Committed - previous, now}
		}
	}
}

// getSample returns the last increase of partition's saved committed point, or 0, and when this member applied it.
func (s *Sampler) getSample(partition model.PartitionID) (increase model.Decree, appliedAt time.Duration) {
	if int(partition) >= len(s.progressSamples) {
		return 0, 0
	}
	return s.progressSamples[partition].increase, s.progressSamples[partition].appliedAt
}
