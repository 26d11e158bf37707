package routertest

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Ballot is the ballot of every receipt.
const Ballot = 7

// Interceptor replaces Cluster.ApplyRequest on one node. A nil result sends no response.
type Interceptor func(request *wire.Request) *wire.Response

// Node is a fake storage node.
type Node struct {
	*process
	// RequestCount counts the requests received.
	RequestCount atomic.Int64
	// RefusalCount sums the reported refusals.
	RefusalCount atomic.Int64
	isFrozen     atomic.Bool
	interceptor  atomic.Pointer[Interceptor]
}

func startNode(cluster *Cluster, name string) *Node {
	node := &Node{}
	node.Intercept(cluster.ApplyRequest)
	node.process = startProcess(cluster, name, node.serveClient)
	return node
}

// Intercept makes interceptor answer the node's requests.
func (n *Node) Intercept(interceptor Interceptor) { n.interceptor.Store(&interceptor) }

// IgnoreRequests makes the node receive requests and never answer them.
func (n *Node) IgnoreRequests() { n.Intercept(func(*wire.Request) *wire.Response { return nil }) }

// Freeze is IgnoreRequests for empty batches too, once the node has received a request. A write can still get its first attempt.
func (n *Node) Freeze() {
	n.Intercept(func(*wire.Request) *wire.Response {
		n.isFrozen.Store(true)
		return nil
	})
}

// WaitForRequests waits until the node has received count requests in all.
func (n *Node) WaitForRequests(count int64) {
	WaitUntil(n.cluster.t, func() bool { return n.RequestCount.Load() >= count })
}

func (n *Node) serveClient(conn *transport.Conn) {
	var batch wire.ResponseBatch
	for {
		message, err := conn.Receive()
		if err != nil {
			return
		}
		requests := message.(*wire.RequestBatch).Requests
		for _, refusals := range message.(*wire.RequestBatch).Refusals {
			n.RefusalCount.Add(int64(refusals.Count))
		}
		interceptor := *n.interceptor.Load()
		n.RequestCount.Add(int64(len(requests)))
		batch.Responses = batch.Responses[:0]
		// A node may apply a batch in any order, and the reverse order exposes a client that assumes otherwise.
		for index := range slices.Backward(requests) {
			if response := interceptor(&requests[index]); response != nil {
				response.ID = requests[index].ID
				batch.Responses = append(batch.Responses, *response)
			}
		}
		if len(batch.Responses) > 0 || len(requests) == 0 && !n.isFrozen.Load() {
			batch.Time = int64(clock.Now())
			conn.Send(&batch)
		}
	}
}

// ApplyRequest runs request on the shared store. It applies a write once, and only before its deadline.
func (c *Cluster) ApplyRequest(request *wire.Request) *wire.Response {
	if request.Operation != wire.OperationScan && request.Partition != c.Config.GetKeyMap().FindPartition(request.Key) {
		return &wire.Response{Status: wire.StatusInvalid, Detail: "key is not in the partition"}
	}
	c.storeMutex.Lock()
	defer c.storeMutex.Unlock()
	if !request.Operation.IsWrite() {
		return c.runRequest(request)
	}
	key := receiptKey{request.Partition, request.Write}
	c.lastAttempts[key] = max(c.lastAttempts[key], request.ID)
	response, isApplied := c.receipts[key]
	switch {
	case isApplied:
	case request.Deadline.Time <= int64(clock.Now()) || request.ID < c.lastAttempts[key]:
		return &wire.Response{Status: wire.StatusTryAgain, Finding: model.FindingAbsent}
	default:
		response = *c.runRequest(request)
		c.receipts[key] = response
		c.applyCounts[string(request.Key)]++
	}
	return &response
}

// GetApplyCount returns how many writes of key the store has applied.
func (c *Cluster) GetApplyCount(key []byte) int {
	c.storeMutex.Lock()
	defer c.storeMutex.Unlock()
	return c.applyCounts[string(key)]
}

type receiptKey struct {
	partition model.PartitionID
	write     model.WriteID
}

func (c *Cluster) runRequest(request *wire.Request) *wire.Response {
	partition := c.store[request.Partition]
	record := partition.FindRecord(request.Key)
	isFound, operation := record.Type != model.TypeNone, model.Operation{Key: request.Key}
	switch request.Operation {
	case wire.OperationGet:
		return &wire.Response{Found: isFound, Value: record.Value}
	case wire.OperationExists:
		return &wire.Response{Found: isFound}
	case wire.OperationScan:
		return scanPartition(partition, request)
	case wire.OperationTransaction, wire.OperationQuery:
		return c.runTransaction(partition, request)
	case wire.OperationSet:
		operation.Type, operation.Value, isFound = model.TypeString, request.Value, false
	}
	c.lastDecree++
	if request.Operation == wire.OperationSet || request.Operation == wire.OperationDelete {
		partition.ApplyOperation(operation, c.lastDecree)
	}
	return &wire.Response{Found: isFound, Ballot: Ballot, Decree: c.lastDecree}
}

// runTransaction ignores watches and idempotency IDs.
func (c *Cluster) runTransaction(partition *transaction.Memory, request *wire.Request) *wire.Response {
	var decoded model.Transaction
	response := &wire.Response{}
	err := cmp.Or(model.Decode(request.Value, &decoded), partition.Run(func(t *transaction.Transaction) {
		t.Seed = decoded.Seed
		response.Value = command.Execute(t, decoded.Commands, decoded.Protocol, nil)
	}))
	if err != nil {
		return &wire.Response{Status: wire.StatusInvalid, Detail: err.Error()}
	} else if request.Operation.IsWrite() {
		c.lastDecree++
		response.Ballot, response.Decree = Ballot, c.lastDecree
	}
	return response
}

func scanPartition(partition *transaction.Memory, request *wire.Request) *wire.Response {
	if request.Limit < 1 || request.Limit > wire.MaxScanLimit {
		return &wire.Response{Status: wire.StatusInvalid, Detail: "limit is out of range"}
	}
	response := &wire.Response{}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(partition.Records)), func(key string) bool {
		return partition.Records[key].Type == model.TypeNone || !model.IsUserKey([]byte(key))
	})
	first, _ := slices.BinarySearch(keys, string(request.Key))
	for _, key := range keys[first:] {
		if len(response.Keys) == request.Limit {
			response.Found, response.Value = true, []byte(key)
			break
		}
		response.Keys = append(response.Keys, []byte(key))
	}
	return response
}
