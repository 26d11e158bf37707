package router

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// refusalReportInterval is the shortest time between two reports to one node.
const refusalReportInterval = 500 * time.Millisecond

// refusalReport counts the writes that the router has refused for the read-only partitions of one node. The rebuild
// copies first the partitions that refuse the most.
type refusalReport struct {
	counts map[model.PartitionID]uint32
	// isDue makes the link send a batch even without a call. It is not set again before nextTime.
	isDue    bool
	nextTime time.Duration
}

func (l *nodeLink) countRefusal(partition model.PartitionID, now time.Duration) {
	report := &l.refusals
	if report.counts == nil {
		report.counts = make(map[model.PartitionID]uint32)
	}
	report.counts[partition]++
	if now >= report.nextTime {
		report.isDue, report.nextTime = true, now+refusalReportInterval
		l.startFlush()
	}
}

// takeIfDue returns the counts for the next batch.
func (r *refusalReport) takeIfDue() (refusals []wire.Refusals) {
	if !r.isDue {
		return nil
	}
	for partition, count := range r.counts {
		if len(refusals) < maxBatchRequests {
			refusals = append(refusals, wire.Refusals{Partition: partition, Count: count})
		}
	}
	r.counts, r.isDue = nil, false
	return refusals
}
