package status

import (
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// listWaits returns api.RebuildStatus.Waits.
func (c *Collector) listWaits() []api.PendingWait {
	opening, now := api.PendingWait{Kind: api.WaitFormerPrimary}, c.Now()
	for partition := range model.PartitionID(c.partitions.GetCount()) {
		opening.AddPartition(c.partitions.GetEntry(partition).FormerServiceEnd - now)
	}
	second, third := c.scheduler.SumWaits()
	waits := []api.PendingWait{}
	for _, wait := range []api.PendingWait{opening, second, third} {
		if wait.PartitionCount > 0 {
			wait.Complete(report.ToTime(c.clock.ToWallTime(now)))
			waits = append(waits, wait)
		}
	}
	return waits
}
