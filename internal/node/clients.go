package node

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// maxPendingBytes bounds the requests that a node has accepted and not answered.
	maxPendingBytes = 32 << 20
	// maxPendingCount bounds their number to a fraction of a second of work. With a third of it, the log and the
	// network idle whenever clients halve their windows (journal/overload.md).
	maxPendingCount = 48 << 10
	// Requests above largeRequestSize leave half of maxPendingBytes to smaller ones.
	largeRequestSize = 64 << 10
	// requestOverhead approximates the memory of a pending request besides its key and value.
	requestOverhead = 256
)

// responseBatch is the next message to one client connection.
type responseBatch struct {
	connection uint64
	message    wire.ResponseBatch
	size       int
}

type clientState struct {
	pendingBytes, pendingCount int
	// lacksLease holds for the batch of requests that is being started.
	lacksLease bool
	// replicaSizeLimit is nonzero while checkpoints lag. A replica with more entry bytes then refuses writes.
	replicaSizeLimit int64
	// batches is reused: its first batchCount elements have content, and indexes maps connections to them.
	batches    []responseBatch
	batchCount int
	indexes    map[uint64]int
}

// isOverloaded reports whether the newest pending request, of size bytes, exceeds a limit.
func (s *clientState) isOverloaded(size int) bool {
	return s.pendingCount > maxPendingCount || s.pendingBytes > maxPendingBytes ||
		size > largeRequestSize && s.pendingBytes > maxPendingBytes/2
}

// HandleRequests starts the requests of one client connection. Each gets exactly one response.
func (n *Node) HandleRequests(connection uint64, batch *wire.RequestBatch) {
	if len(batch.Requests) == 0 {
		n.sendResponses(&responseBatch{connection: connection})
	}
	n.countRefusals(batch.Refusals)
	n.clients.lacksLease = !n.HasLease()
	isolated := n.IsIsolated()
	hasSample := false
	for index := range batch.Requests {
		request := &batch.Requests[index]
		caller := replica.Caller{Connection: connection, ID: request.ID, Size: request.GetSize() + requestOverhead}
		if !hasSample && request.Operation.IsWrite() {
			hasSample, caller.SampledAt, caller.Partition = true, n.driver.Now(), request.Partition
		}
		n.clients.pendingBytes += caller.Size
		n.clients.pendingCount++
		r := n.byPartition[request.Partition]
		if refusal := n.admitRequest(r, request, isolated); refusal.Status != wire.StatusOK {
			replicaHost{n}.Respond(caller, refusal)
		} else if refusal := n.checkCapacity(r, request.Operation, caller.Size); refusal.Status != wire.StatusOK {
			r.RefuseNewWork(caller, request, refusal)
		} else {
			r.HandleRequest(caller, request)
		}
	}
}

// admitRequest returns the refusal of a request that must not reach its replica, or a response with StatusOK.
func (n *Node) admitRequest(r *replica.Replica, request *wire.Request, isolated bool) wire.Response {
	switch err := validateRequest(request, n.options.PartitionCount); {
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
func (n *Node) checkCapacity(r *replica.Replica, operation wire.Operation, size int) wire.Response {
	isWrite := operation.IsWrite()
	switch limit := n.clients.replicaSizeLimit; {
	case n.clients.isOverloaded(size):
		return wire.Response{Status: wire.StatusTryAgain, Overloaded: true, Detail: "the node is overloaded: too many pending requests"}
	case operation == wire.OperationSet && r.FindFullMember() != "":
		return wire.Response{Status: wire.StatusReadOnly, Detail: "the disk of " + r.FindFullMember() + " is full; delete keys, or add disk space"}
	case isWrite && limit != 0 && r.GetMemorySize() >= limit && r.HasUnflushedWrites(r.GetLastDecree()):
		return wire.Response{Status: wire.StatusTryAgain, Overloaded: true, Detail: "the node is overloaded: its checkpoints lag"}
	case isWrite && r.GetRole() == model.RolePrimary && !n.HasSpace():
		return wire.Response{Status: wire.StatusTryAgain, Detail: "the primary's disk is full"}
	case n.clients.lacksLease && isWrite && r.GetRole() == model.RolePrimary && n.awaitsSuspectedHolder():
		return wire.Response{Status: wire.StatusTryAgain, Detail: "a mark holder does not answer, and no metadata leader can drop it"}
	case n.clients.lacksLease && n.awaitsSilentBackup(r, isWrite):
		return wire.Response{Status: wire.StatusTryAgain, Detail: "a backup does not answer, and no metadata leader can drop it"}
	default:
		return wire.Response{}
	}
}

func validateRequest(request *wire.Request, partitionCount int) error {
	if err := request.Options.Validate(request.Operation); err != nil {
		return err
	}
	isScan := request.Operation == wire.OperationScan
	switch {
	case request.Operation < wire.OperationGet || request.Operation > wire.OperationTimeToLive:
		return fmt.Errorf("operation %d is unknown", request.Operation)
	case request.Operation.IsWrite() && (request.Write.Writer == 0 || request.Lag >= request.Write.Sequence):
		return fmt.Errorf("write identifier %+v with lag %d is invalid", request.Write, request.Lag)
	case !request.Operation.IsWrite() && request.Retry != nil:
		return fmt.Errorf("operation %d is no write, and has earlier attempts", request.Operation)
	case isScan && (request.Limit < 1 || request.Limit > wire.MaxScanLimit):
		return fmt.Errorf("scan limit %d is outside 1 to %d", request.Limit, wire.MaxScanLimit)
	case isScan:
		return nil
	case len(request.Key) > model.MaxKeySize:
		return fmt.Errorf("key of %d bytes exceeds the limit of %d", len(request.Key), model.MaxKeySize)
	case len(request.Value) > model.MaxValueSize:
		return fmt.Errorf("value of %d bytes exceeds the limit of %d", len(request.Value), model.MaxValueSize)
	case model.PartitionForKey(request.Key, partitionCount) != request.Partition:
		return fmt.Errorf("the key does not belong to partition %d of %d", request.Partition, partitionCount)
	default:
		return nil
	}
}

func (h replicaHost) AddPendingBytes(size int) bool {
	h.clients.pendingBytes += size
	return !h.clients.isOverloaded(size)
}

func (h replicaHost) Respond(caller replica.Caller, response wire.Response) {
	clients := &h.clients
	clients.pendingBytes -= caller.Size
	clients.pendingCount--
	if caller.SampledAt != 0 && response.Decree != 0 {
		h.shareLatency(caller.Partition, h.driver.Now()-caller.SampledAt)
	}
	index, found := clients.indexes[caller.Connection]
	if !found {
		if clients.indexes == nil {
			clients.indexes = make(map[uint64]int)
		}
		index = clients.batchCount
		if index == len(clients.batches) {
			clients.batches = append(clients.batches, responseBatch{})
		}
		clients.batchCount++
		clients.indexes[caller.Connection], clients.batches[index].connection = index, caller.Connection
	}
	batch := &clients.batches[index]
	if batch.size >= maxBatchSize {
		h.sendResponses(batch)
	}
	if len(response.Value) > requestOverhead && h.driver.IsCongested(caller.Connection) {
		status := wire.StatusTryAgain
		if response.Decree != 0 {
			status = wire.StatusUnknown // The write is applied, and its retry gets the value.
		}
		response = wire.Response{Status: status, Detail: "the client's connection is congested"}
	}
	response.ID = caller.ID
	batch.message.Responses = append(batch.message.Responses, response)
	batch.size += len(response.Value) + len(response.Keys)*model.MaxKeySize + len(response.Detail) + 32
}

func (n *Node) sendResponses(batch *responseBatch) {
	batch.message.Time = int64(n.driver.Now())
	n.driver.SendClient(batch.connection, &batch.message)
	batch.message.Responses, batch.size = resetSlice(batch.message.Responses), 0
}

func (n *Node) flushResponses() {
	clients := &n.clients
	for index := range clients.batchCount {
		n.sendResponses(&clients.batches[index])
		delete(clients.indexes, clients.batches[index].connection)
	}
	clients.batchCount = 0
}
