package sim

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	metareport "github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// clientTimeout is how long a synchronous client call waits.
const clientTimeout = 5 * time.Second

// Call is one client request. Its outcome is unknown until Answered is set.
type Call struct {
	Operation wire.Operation
	Key       string
	Partition model.PartitionID
	// Value identifies what a set wrote or what a get returned. It is 0 for an absent key.
	Value    uint64
	Answered bool
	Response wire.Response
	// Extension is nil for a plain request.
	Extension *history.Extension
	// Transaction is nil unless the request has one. The history checker does not see such a call.
	Transaction *TransactionCall

	final              bool
	sentAt, answeredAt time.Duration
	request            wire.Request
	attempts           router.Attempts
	// inFlight is the attempt whose response the client awaits, or nil.
	inFlight *attempt
	// deadline is when a write of RouteWrite ends. It is 0 for a call with one attempt.
	deadline time.Duration
}

// IsOK reports whether the request succeeded.
func (call *Call) IsOK() bool { return call.Answered && call.Response.Status == wire.StatusOK }

type clientState struct {
	// routes is the newest routing that the leader has published.
	routes []wire.Route
	calls  []*Call
	// attempts is indexed by request ID.
	attempts []*attempt
	// pending lists the writes of RouteWrite, from the oldest that may be unanswered.
	pending  map[writerKey][]*Call
	observed map[observedEntry]*Call
	filter   func(*Call, *wire.Request) ClientFate
	// valueSize is the size of the next value, at least 8.
	valueSize int
	// arguments is nil outside WithArguments.
	arguments   *history.Arguments
	isCongested bool
	// transaction is nil outside WithTransaction.
	transaction *TransactionCall
	// feedLinks is indexed by connection, less 1.
	feedLinks []*feedLink
}

// ListCalls returns every request so far, in order.
func (c *Cluster) ListCalls() []*Call { return c.clients.calls }

// SetValueSize sets the size of later values.
func (c *Cluster) SetValueSize(size int) { c.clients.valueSize = size }

func encodeValue(id uint64, size int) []byte {
	value := make([]byte, 0, size+8)
	for state := id; len(value) < max(size, 8); state = state*6364136223846793005 + 1442695040888963407 {
		value = binary.LittleEndian.AppendUint64(value, state)
	}
	return value
}

func (c *Cluster) newCall(operation wire.Operation, key string) *Call {
	call := &Call{Operation: operation, Key: key, Partition: c.Config.GetKeyMap().FindPartition([]byte(key)), sentAt: c.now}
	c.clients.calls = append(c.clients.calls, call)
	number := uint64(len(c.clients.calls))
	call.request = wire.Request{Operation: operation, Partition: call.Partition, Key: []byte(key)}
	if operation.IsWrite() {
		call.request.Write = model.WriteID{Writer: 1 + number%writerCount, Sequence: number}
	}
	if operation == wire.OperationSet {
		call.Value, call.request.Value = number, encodeValue(number, c.clients.valueSize)
	}
	c.addArguments(call)
	c.addTransaction(call)
	return call
}

// Send sends one attempt of a request to node, under the ballot of the node's role, and does not wait for it.
func (c *Cluster) Send(node model.NodeID, operation wire.Operation, key string) *Call {
	return c.sendToMachine(c.Nodes[node], operation, key)
}

func (c *Cluster) sendToMachine(machine *Node, operation wire.Operation, key string) *Call {
	call, run := c.newCall(operation, key), machine.run
	if run == nil {
		c.answerCall(call, wire.Response{Status: wire.StatusWrongNode, Detail: "connection refused"})
		return call
	}
	if r := run.node.GetReplica(call.Partition); r != nil && operation.IsWrite() {
		c.startAttempt(call, run, r.GetProgress().Ballot, c.now+clientTimeout)
	}
	c.sendAttempt(call, run)
	return call
}

// Request sends a request to node, and runs the cluster until its answer or clientTimeout.
func (c *Cluster) Request(node model.NodeID, operation wire.Operation, key string) *Call {
	call := c.Send(node, operation, key)
	c.RunUntil(clientTimeout, func() bool { return call.Answered })
	return call
}

// RouteRequest is Request to the partition's server, repeated for up to clientTimeout while it may succeed later.
func (c *Cluster) RouteRequest(operation wire.Operation, key string) *Call {
	if operation.IsWrite() {
		call := c.RouteWrite(operation, key, clientTimeout)
		c.RunUntil(clientTimeout, func() bool { return call.Answered })
		return call
	}
	partition := c.Config.GetKeyMap().FindPartition([]byte(key))
	for deadline := c.now + clientTimeout; ; c.Run(retryInterval) {
		call := c.Request(c.clients.routes[partition].Node, operation, key)
		status := call.Response.Status
		if status != wire.StatusWrongNode && status != wire.StatusTryAgain || c.now >= deadline || c.Err() != nil {
			return call
		}
	}
}

// Put writes a new value to key.
func (c *Cluster) Put(key string) *Call { return c.RouteRequest(wire.OperationSet, key) }

// Get reads key.
func (c *Cluster) Get(key string) *Call { return c.RouteRequest(wire.OperationGet, key) }

// ScanPage returns one page of the keys of partition from its server.
func (c *Cluster) ScanPage(partition model.PartitionID, start string, limit int, valueType model.ValueType) wire.Response {
	call := &Call{Operation: wire.OperationScan, Partition: partition}
	call.request = wire.Request{Operation: call.Operation, Partition: partition, Key: []byte(start), Value: []byte{byte(valueType)}, Limit: limit}
	c.sendAttempt(call, c.Nodes[c.clients.routes[partition].Node].run)
	c.RunUntil(clientTimeout, func() bool { return call.Answered })
	return call.Response
}

// SendExport asks node for one page of partition 0, and does not wait for it.
func (c *Cluster) SendExport(node *Node, query wire.ExportQuery) *Call {
	call := &Call{Operation: wire.OperationExport, request: wire.Request{Operation: wire.OperationExport, Value: model.Append(nil, &query)}}
	c.sendAttempt(call, node.run)
	return call
}

func (c *Cluster) answerCall(call *Call, response wire.Response) {
	call.Answered, call.Response, call.answeredAt, call.inFlight = true, response, c.now+1, nil
	c.checkDamagedRead(call)
	if call.IsOK() && call.Operation == wire.OperationGet && response.Found {
		call.Value = c.decodeValue(call, response.Value)
	} else if call.IsOK() && call.Extension != nil {
		c.recordReply(call, &response)
	} else if call.IsOK() && call.Transaction != nil {
		call.Transaction.Replies = string(response.Value)
	}
	if call.Operation.HasKey() {
		call.Response.Value, call.request.Value = nil, nil
	}
	if c.options.Trace != nil && response.Status != wire.StatusWrongNode {
		c.tracef("operation %d on %s (p%d) value %d: status %d at %d/%d %s",
			call.Operation, call.Key, call.Partition, call.Value, response.Status, response.Ballot, response.Decree, response.Detail)
		if call.Extension != nil {
			c.tracef("  sent at %v with %v", call.sentAt, call.Extension)
		}
	}
	if call.IsOK() && call.Operation.IsWrite() && call.hasOwnEntry() {
		c.checkAcknowledgement(call)
	}
}

// operationKinds is indexed by wire.Operation.
var operationKinds = []history.Kind{
	wire.OperationGet: history.Get, wire.OperationSet: history.Put, wire.OperationDelete: history.Delete,
	wire.OperationExpire: history.Expire, wire.OperationTimeToLive: history.GetTTL,
}

// listOperations returns the calls in the form of the history checker.
func (c *Cluster) listOperations() []history.Operation {
	// An unanswered conditional write gets the receipt of its entry, or else counts as refused. That spares the checker its search.
	receipts := make(map[*Call]history.Receipt)
	for entry, call := range c.clients.observed {
		if call.Extension != nil && c.mayHaveBeenApplied(entry) {
			receipts[call] = history.Receipt{Partition: entry.partition, Ballot: entry.ballot, Decree: entry.decree}
		}
	}
	operations := make([]history.Operation, 0, len(c.clients.calls))
	for _, call := range c.clients.calls {
		if call.Transaction != nil {
			continue
		}
		operation := history.Operation{
			Key: call.Key, Kind: operationKinds[call.Operation], Final: call.final, Call: int64(call.sentAt), Return: int64(call.answeredAt),
			Value: GetValueID(call.Value), Extension: call.Extension, Receipt: receipts[call],
		}
		if call.IsOK() {
			operation.Outcome = history.OK
			operation.Receipt = history.Receipt{Partition: call.Partition, Ballot: call.Response.Ballot, Decree: call.Response.Decree}
		} else if call.Answered && call.Response.Status != wire.StatusUnknown || call.Extension != nil && operation.Receipt.Decree == 0 {
			operation.Outcome = history.Failed
		} else if call.Answered {
			operation.Outcome = history.Unknown
		}
		operations = append(operations, operation)
	}
	return operations
}

// VerifyHistory reads every key that was written, and checks the whole history. Only approved losses are tolerated.
func (c *Cluster) VerifyHistory() (*history.Result, error) {
	return c.verifyHistoryWithReports(c.listStoredReports)
}

func (c *Cluster) listStoredReports(partition model.PartitionID) (reports []api.Loss) {
	for _, approval := range c.GetLeader().GetHistory(partition).Approvals {
		reports = append(reports, *approval.Loss)
	}
	return reports
}

func (c *Cluster) verifyHistoryWithReports(listReports func(model.PartitionID) []api.Loss) (*history.Result, error) {
	read := make(map[string]bool)
	for _, written := range c.clients.calls {
		if written.Operation.IsWrite() && written.Transaction == nil && !read[written.Key] {
			read[written.Key] = true
			call := c.Get(written.Key)
			call.final = true
			if !call.IsOK() && c.Err() == nil {
				return nil, fmt.Errorf("the final read of %q failed: status %d: %s",
					written.Key, call.Response.Status, call.Response.Detail)
			}
		}
	}
	c.checkExactlyOnce()
	if c.Err() != nil {
		return nil, c.Err()
	}
	options := history.Options{KeyMap: c.Config.GetKeyMap(), Clocks: c.wallClocks.worst, ExpiryTolerance: expiryTolerance}
	for partition := range model.PartitionID(c.Config.Partitions) {
		for _, report := range listReports(partition) {
			options.Losses = append(options.Losses, history.Loss{Partition: partition, Report: report})
		}
	}
	options.Lineage = new(metareport.NewReporter(c.meta.archive).GetLineage())
	result := history.Check(c.listOperations(), options)
	return result, result.GetError()
}

// GetRoute returns the route that the clients know.
func (c *Cluster) GetRoute(partition model.PartitionID) wire.Route {
	return c.clients.routes[partition]
}
