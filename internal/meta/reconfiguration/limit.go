package reconfiguration

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// limitBatchInterval is the least time between two Raft entries with the decree limits that no write awaits.
const limitBatchInterval = 100 * time.Millisecond

// limitBatch lists the partitions with such a request, which are planned together at dueAt.
type limitBatch struct {
	partitions []model.PartitionID
	dueAt      time.Duration
}

// TickLimits has the deferred requests for decree limits planned, if that is due.
func (e *Executor) TickLimits() {
	if batch := &e.deferredLimits; len(batch.partitions) > 0 && e.Now() >= batch.dueAt {
		for _, partition := range batch.partitions {
			e.partitions.MarkDirty(partition)
		}
		batch.partitions, batch.dueAt = batch.partitions[:0], e.Now()+limitBatchInterval
	}
}

// handleLimitRequest keeps the newest of sender's requests for a decree limit. While only limits are in flight, it
// proposes a further one at once unless isDeferrable, so that the writes of a burst do not wait for two commits.
func (e *Executor) handleLimitRequest(record *model.Record, sender *model.Copy, request wire.ChangeRequest, isDeferrable bool) {
	state := e.partitions.GetEntry(record.Partition)
	request.Node, request.Since = sender.Node, sender.Since
	switch known := state.FindRequest(wire.ChangeLimit, sender); {
	case known == nil:
		state.Requests = append(state.Requests, planner.Request{ChangeRequest: request, ReceivedAt: e.Now()})
	case cmp.Or(cmp.Compare(request.LimitRevision, known.LimitRevision), cmp.Compare(request.Decree, known.Decree)) > 0:
		known.ChangeRequest = request
	default:
		return
	}
	if isDeferrable {
		e.deferredLimits.partitions = append(e.deferredLimits.partitions, record.Partition)
	} else if state.GetLimitCount() > 0 {
		e.proposeLimit(record.Partition)
	} else {
		e.partitions.MarkDirty(record.Partition)
	}
}

// proposeLimit proposes the decree limit that the primary asks for, unless the record has it.
func (e *Executor) proposeLimit(partition model.PartitionID) {
	state := e.partitions.GetEntry(partition)
	if change := state.FindLimitChange(e.GetRecord(partition)); change != nil {
		state.AddLimitCount(1)
		e.proposals.Next.Limits = append(e.proposals.Next.Limits, *change)
	}
}

// HandleLimitChanged sends an applied limit to the primary. No other copy needs it.
func (e *Executor) HandleLimitChanged(partition model.PartitionID) {
	e.partitions.GetEntry(partition).AddLimitCount(-1)
	e.partitions.MarkDirty(partition)
	if server := e.GetRecord(partition).FindServer(); server != nil {
		e.outbox.ScheduleRecord(e.nodes.GetSession(server.Node), partition)
	}
}
