package node

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// minBulkRate is the bytes per second that exports and imports get on a node, whatever the write latency.
	minBulkRate = 1 << 20
	// maxBulkDelay bounds the wait of a request for the budget. It is well below the deadline of a write's attempt.
	maxBulkDelay = 500 * time.Millisecond
)

// startBulkRequest starts a request of an export or an import once the budget of background work permits that.
func (n *Node) startBulkRequest(caller replica.Caller, request wire.Request) {
	if request.Operation == wire.OperationExport {
		n.extendFeedRetention() // A feed may begin where the export ends.
	}
	r := n.byPartition[request.Partition]
	switch refusal := n.admitRequest(r, &request, n.IsIsolated()); {
	case refusal.Status != wire.StatusOK:
		replicaHost{n}.Respond(caller, refusal)
	case request.Operation.IsWrite() && r.HasLowSpace():
		r.RefuseNewWork(caller, &request, wire.Response{
			Status: wire.StatusReadOnly, Detail: "a disk of the partition has low space, which is kept for live writes; add nodes or disk space",
		})
	case n.env.Tables.Scheduler.GetWorkDelay(ioscheduler.BulkWork) > maxBulkDelay || n.clients.IsOverloaded(caller.Size):
		r.RefuseNewWork(caller, &request, wire.Response{Status: wire.StatusTryAgain, Overloaded: true, Detail: "the budget of background work is in use"})
	default:
		n.env.Tables.Scheduler.PaceWork(newBulkStep(len(request.Value)), func() { n.startRequest(caller, &request, !n.HasLease(), n.IsIsolated()) })
	}
}

// finishBulkRequest charges the page of an export. Beside live traffic it asks an import for small batches, each of which delays that.
func (n *Node) finishBulkRequest(caller replica.Caller, response *wire.Response) {
	if caller.Operation == wire.OperationExport {
		n.env.Tables.Scheduler.ChargeWork(newBulkStep(len(response.Value)))
	} else if response.Status == wire.StatusOK {
		response.Overloaded = n.env.Tables.Scheduler.GetWriteP99() > 0
	}
}

func newBulkStep(size int) ioscheduler.WorkStep {
	return ioscheduler.WorkStep{Kind: ioscheduler.BulkWork, Size: int64(size), Floor: minBulkRate}
}
