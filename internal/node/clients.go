package node

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/node/responder"
	"github.com/pinecrest-freight/salvor/internal/node/traffic"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

type clientState struct {
	*responder.Responder
	// replicaSizeLimit is nonzero while checkpoints lag. A replica with more entry bytes then refuses writes.
	replicaSizeLimit int64
}

// HandleRequests starts the requests of one client connection. Each gets exactly one response.
func (n *Node) HandleRequests(connection uint64, batch *wire.RequestBatch) {
	if len(batch.Requests) == 0 {
		n.clients.SendClock(connection)
	}
	n.countRefusals(batch.Refusals)
	lacksLease, isolated := !n.HasLease(), n.IsIsolated()
	hasSample, now := false, n.driver.Now()
	for index := range batch.Requests {
		request := &batch.Requests[index]
		caller := replica.Caller{
			Connection: connection, ID: request.ID, Size: request.GetSize() + responder.RequestOverhead,
			ArrivedAt: now, Key: request.Key, Partition: request.Partition, Operation: request.Operation,
		}
		if n.clients.AddRequest(caller.Size); wire.IsBulk(request.Operation, request.Key) {
			n.startBulkRequest(caller, *request)
			continue
		}
		if !hasSample && request.Operation.IsWrite() {
			hasSample, caller.IsSampled = true, true
		}
		n.startRequest(caller, request, lacksLease, isolated)
	}
}

func (n *Node) startRequest(caller replica.Caller, request *wire.Request, lacksLease, isolated bool) {
	r := n.byPartition[request.Partition]
	if refusal := n.admitRequest(r, request, isolated); refusal.Status != wire.StatusOK {
		replicaHost{n}.Respond(caller, refusal)
	} else if refusal := n.checkCapacity(r, request, caller.Size, lacksLease); refusal.Status != wire.StatusOK {
		r.RefuseNewWork(caller, request, refusal)
	} else {
		r.HandleRequest(caller, request)
	}
}

// admitRequest returns the refusal of a request that must not reach its replica, or a response with StatusOK.
func (n *Node) admitRequest(r *replica.Replica, request *wire.Request, isolated bool) wire.Response {
	switch err := validateRequest(request, n.identity.current.Definition); {
	case err != nil:
		return wire.Response{Status: wire.StatusInvalid, Detail: err.Error()}
	case r == nil || !n.isActive() || n.stopDeadline != 0:
		return wire.Response{Status: wire.StatusWrongNode, Detail: "the node does not serve the partition"}
	case isolated:
		return wire.Response{Status: wire.StatusTryAgain, Detail: "the node is isolated from the metadata service"}
	default:
		return wire.Response{}
	}
}

// checkCapacity returns the refusal of new work for r, or a response with StatusOK.
func (n *Node) checkCapacity(r *replica.Replica, request *wire.Request, size int, lacksLease bool) wire.Response {
	operation, isWrite := request.Operation, request.Operation.IsWrite()
	switch limit := n.clients.replicaSizeLimit; {
	case n.clients.IsOverloaded(size):
		return wire.Response{Status: wire.StatusTryAgain, Overloaded: true, Detail: "the node is overloaded: too many pending requests"}
	case operation == wire.OperationSet && r.CheckSpace().Status != wire.StatusOK:
		return r.CheckSpace()
	case isWrite && limit != 0 && r.GetMemorySize() >= limit && r.HasUnflushedWrites(r.GetLastDecree()):
		return wire.Response{Status: wire.StatusTryAgain, Overloaded: true, Detail: "the node is overloaded: its checkpoints lag"}
	case isWrite && r.GetRole() == model.RolePrimary && !n.HasSpace():
		return wire.Response{Status: wire.StatusTryAgain, Detail: "the primary's disk is full"}
	case isWrite && r.GetRole() == model.RolePrimary && !n.pipeline.AdmitWrite(request.GetTimeout(), n.driver.Now()):
		return wire.Response{Status: wire.StatusTryAgain, Detail: wire.OverloadedPartitionDetail}
	case lacksLease && isWrite && r.GetRole() == model.RolePrimary && n.marks.AwaitsSuspectedHolder():
		return wire.Response{Status: wire.StatusTryAgain, Detail: "a mark holder does not answer, and no metadata leader can drop it"}
	case lacksLease && n.awaitsSilentBackup(r, isWrite):
		return wire.Response{Status: wire.StatusTryAgain, Detail: "a backup does not answer, and no metadata leader can drop it"}
	case isWrite && !n.admitsToLinks(r, size):
		return wire.Response{Status: wire.StatusTryAgain, Detail: wire.OverloadedPartitionDetail}
	default:
		return wire.Response{}
	}
}

// validateRequest takes the node's definition. A node without one serves no partition.
func validateRequest(request *wire.Request, definition *model.Definition) error {
	if err := request.Options.Validate(request.Operation); err != nil {
		return err
	}
	isScan, hasTransaction, keyErr := request.Operation == wire.OperationScan, request.Operation.HasTransaction(), model.ValidateUserKey(request.Key)
	switch {
	case request.Operation < wire.OperationGet || request.Operation > wire.OperationExport:
		return fmt.Errorf("operation %d is unknown", request.Operation)
	case request.Operation.IsWrite() && (request.Write.Writer == 0 || request.Lag >= request.Write.Sequence):
		return fmt.Errorf("write identifier %+v with lag %d is invalid", request.Write, request.Lag)
	case !request.Operation.IsWrite() && request.Retry != nil:
		return fmt.Errorf("operation %d is no write, and has earlier attempts", request.Operation)
	case isScan && (request.Limit < 1 || request.Limit > wire.MaxScanLimit):
		return fmt.Errorf("scan limit %d is outside 1 to %d", request.Limit, wire.MaxScanLimit)
	case !request.Operation.HasKey():
		return nil
	case keyErr != nil:
		return keyErr
	case hasTransaction && len(request.Value) > model.MaxTransactionSize:
		return fmt.Errorf("transaction of %d bytes exceeds the limit of %d", len(request.Value), model.MaxTransactionSize)
	case !hasTransaction && len(request.Value) > model.MaxValueSize:
		return fmt.Errorf("value of %d bytes exceeds the limit of %d", len(request.Value), model.MaxValueSize)
	case definition != nil && definition.GetKeyMap().FindPartition(request.Key) != request.Partition:
		return fmt.Errorf("the key does not belong to partition %d: the cluster has %s", request.Partition, definition.GetKeyMap())
	default:
		return nil
	}
}

func (h replicaHost) AddPendingBytes(size int) bool {
	h.clients.AddBytes(size)
	return !h.clients.IsOverloaded(size)
}

func (h replicaHost) Respond(caller replica.Caller, response wire.Response) {
	if caller.IsSampled && response.Decree != 0 {
		h.shareLatency(caller.Partition, h.driver.Now()-caller.ArrivedAt)
	}
	if caller.Operation.IsWrite() && response.Decree != 0 {
		h.writeLatency.addSample(h.driver.Now() - caller.ArrivedAt)
	}
	if wire.IsBulk(caller.Operation, caller.Key) {
		h.finishBulkRequest(caller, &response)
	}
	h.clients.Respond(caller.Connection, caller.ID, caller.Size, &response)
	if recorder := h.options.Traffic; recorder != nil {
		recorder.AddRequest(traffic.Request{
			ArrivedAt: caller.ArrivedAt, Key: caller.Key, Partition: caller.Partition, Operation: caller.Operation, Status: response.Status,
		})
	}
}
