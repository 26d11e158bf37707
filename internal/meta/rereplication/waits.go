package rereplication

import (
	"math"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// copyWait is the timer for which the last planning has postponed a new copy. The zero value is none.
type copyWait struct {
	isSecondCopy bool
	// extendedEnd replaces end during a mass outage.
	end, extendedEnd time.Duration
}

func (s *Scheduler) newCopyWait(record *model.Record, dueAt time.Duration) copyWait {
	second, extendedThird := s.getReplacementTimes(record, true)
	if second == dueAt {
		return copyWait{true, dueAt, dueAt}
	}
	return copyWait{false, dueAt, min(second, extendedThird)}
}

// SumWaits returns the partitions that wait for an absent copy before they get a second one, and a third.
func (s *Scheduler) SumWaits() (second, third api.PendingWait) {
	second.Kind, third.Kind = api.WaitSecondCopy, api.WaitThirdCopy
	now, isMassOutage := s.leader.Now(), s.isMassOutage()
	for index := range s.partitions {
		switch wait := &s.partitions[index].wait; {
		case wait.end == 0 || wait.extendedEnd == math.MaxInt64:
		case wait.isSecondCopy:
			second.AddPartition(wait.end - now)
		case isMassOutage:
			third.AddPartition(wait.extendedEnd - now)
		default:
			third.AddPartition(wait.end - now)
		}
	}
	return second, third
}
