package node

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/replica"
)

const (
	// maxPendingBytes bounds the requests that a node has accepted and not answered.
	maxPendingBytes = 32 << 20
	// requestOverhead approximates the memory of a pending request besides its key and value.
	requestOverhead = 256
)

// responseBatch is the next message to one client connection.
type responseBatch struct {
	connection uint64
	message    proto.ResponseBatch
	size       int
}

type clientState struct {
	pendingBytes int
	// replicaSizeLimit is nonzero while checkpoints lag. A replica with more entry bytes then refuses writes.
	replicaSizeLimit int64
	// batches is reused: its first batchCount elements have content, and indexes maps connections to them.
	batches    []responseBatch
	batchCount int
	indexes    map[uint64]int
}

// HandleRequests starts the requests of one client connection. Each gets exactly one response.
func (n *Node) HandleRequests(connection uint64, batch *proto.RequestBatch) {
	if len(batch.Requests) == 0 {
		n.sendResponses(&responseBatch{connection: connection})
	}
	isolated := n.IsIsolated()
	hasSample := false
	for index := range batch.Requests {
		request := &batch.Requests[index]
		caller := replica.Caller{Connection: connection, ID: request.ID, Size: len(request.Key) + len(request.Value) + requestOverhead}
		if !hasSample && request.Operation.IsWrite() {
			hasSample, caller.SampledAt, caller.Partition = true, n.driver.Now(), request.Partition
		}
		n.clients.pendingBytes += caller.Size
		r := n.byPartition[request.Partition]
		if refusal := n.admitRequest(r, request, isolated); refusal.Status != proto.StatusOK {
			replicaHost{n}.Respond(caller, refusal)
		} else if refusal := n.checkCapacity(r, request.Operation.IsWrite()); refusal.Status != proto.StatusOK {
			r.RefuseNewWork(caller, request, refusal)
		} else {
			r.HandleRequest(caller, request)
		}
	}
}

// admitRequest returns the refusal of a request that must not reach its replica, or a response with StatusOK.
func (n *Node) admitRequest(r *replica.Replica, request *proto.Request, isolated bool) proto.Response {
	switch err := validateRequest(request, n.options.PartitionCount); {
	case err != nil:
		return proto.Response{Status: proto.StatusInvalid, Detail: err.Error()}
	case r == nil || !n.isActive() || n.stopDeadline != 0:
		return proto.Response{Status: proto.StatusWrongNode, Detail: "the node does not serve the partition"}
	case isolated:
		return proto.Response{Status: proto.StatusTryAgain, Detail: "the node is isolated from the metadata service"}
	default:
		return proto.Response{}
	}
}

// checkCapacity returns the refusal of new work for r, or a response with StatusOK.
func (n *Node) checkCapacity(r *replica.Replica, isWrite bool) proto.Response {
	switch limit := n.clients.replicaSizeLimit; {
	case n.clients.pendingBytes > maxPendingBytes:
		return proto.Response{Status: proto.StatusTryAgain, Overloaded: true, Detail: "the node is overloaded: too many pending requests"}
	case isWrite && limit != 0 && r.GetMemorySize() >= limit && r.HasUnflushedWrites(r.GetLastDecree()):
		return proto.Response{Status: proto.StatusTryAgain, Overloaded: true, Detail: "the node is overloaded: its checkpoints lag"}
	case isWrite && r.GetRole() == proto.RolePrimary && !n.HasSpace():
		return proto.Response{Status: proto.StatusTryAgain, Detail: "the primary's disk is full"}
	default:
		return proto.Response{}
	}
}

func validateRequest(request *proto.Request, partitionCount int) error {
	isScan := request.Operation == proto.OperationScan
	switch {
	case request.Operation < proto.OperationGet || request.Operation > proto.OperationScan:
		return fmt.Errorf("operation %d is unknown", request.Operation)
	case request.Operation.IsWrite() && (request.Write.Writer == 0 || request.Lag >= request.Write.Sequence):
		return fmt.Errorf("write identifier %+v with lag %d is invalid", request.Write, request.Lag)
	case !request.Operation.IsWrite() && request.Retry != nil:
		return fmt.Errorf("operation %d is no write, and has earlier attempts", request.Operation)
	case isScan && (request.Limit < 1 || request.Limit > proto.MaxScanLimit):
		return fmt.Errorf("scan limit %d is outside 1 to %d", request.Limit, proto.MaxScanLimit)
	case isScan:
		return nil
	case len(request.Key) > proto.MaxKeySize:
		return fmt.Errorf("key of %d bytes exceeds the limit of %d", len(request.Key), proto.MaxKeySize)
	case len(request.Value) > proto.MaxValueSize:
		return fmt.Errorf("value of %d bytes exceeds the limit of %d", len(request.Value), proto.MaxValueSize)
	case proto.PartitionForKey(request.Key, partitionCount) != request.Partition:
		return fmt.Errorf("the key does not belong to partition %d of %d", request.Partition, partitionCount)
	default:
		return nil
	}
}

func (h replicaHost) Respond(caller replica.Caller, response proto.Response) {
	clients := &h.clients
	clients.pendingBytes -= caller.Size
	if caller.SampledAt != 0 && response.Status == proto.StatusOK {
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
		response = proto.Response{Status: proto.StatusTryAgain, Detail: "the client's connection is congested"}
	}
	response.ID = caller.ID
	batch.message.Responses = append(batch.message.Responses, response)
	batch.size += len(response.Value) + len(response.Keys)*proto.MaxKeySize + len(response.Detail) + 32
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
