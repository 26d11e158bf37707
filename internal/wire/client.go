package wire

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

//msgp:vartuple Request Refusals RequestBatch Response ResponseBatch RoutingRequest Route RoutingReply

// Operation is the kind of a client request.
type Operation uint8

// Operations.
const (
	OperationGet Operation = iota + 1
	// OperationExists is OperationGet without the value. For a collection, Response.Value is its model.ValueType.
	OperationExists
	OperationSet
	OperationDelete
	// OperationScan lists up to Limit keys of Partition, in order, from Key (included) on. A Value of one byte
	// selects the keys of that model.ValueType.
	OperationScan
	// OperationExpire gives a key that exists the expiry of its Options. One that has passed deletes the key.
	OperationExpire
	// OperationTimeToLive is OperationExists with Response.TimeToLive.
	OperationTimeToLive
	// OperationTransaction runs the model.Transaction that Value encodes. Key is one of its keys. Response.Value has the replies,
	// unless the verdict is VerdictFails for a changed watch. Response.Decree is 0 if the commands have changed nothing, and
	// Response.Found is set if an earlier transaction had the idempotency ID.
	OperationTransaction
	// OperationQuery is OperationTransaction for commands that only read.
	OperationQuery
	// OperationExport reads a page of a snapshot of Partition. Value is an ExportQuery.
	OperationExport
)

// NoExpiry is the Response.TimeToLive of a key without an expiry.
const NoExpiry = -1

// IsWrite reports whether the operation changes its key.
func (o Operation) IsWrite() bool {
	return o == OperationSet || o == OperationDelete || o == OperationExpire || o == OperationTransaction
}

// HasKey reports whether the request concerns its Key, and not a whole partition.
func (o Operation) HasKey() bool { return o != OperationScan && o != OperationExport }

// HasTransaction reports whether the request's Value is a model.Transaction.
func (o Operation) HasTransaction() bool { return o == OperationTransaction || o == OperationQuery }

// MaxScanLimit is the highest Limit of a scan request.
const MaxScanLimit = 1000

// Status is the outcome of a client request.
type Status uint8

// Statuses. StatusOK with VerdictHolds tells that a write was applied, by this attempt or an earlier one, and with another
// verdict that no attempt ever is. With StatusUnknown, the write has a decree whose fate the node does not know. With every
// other status, this attempt has had no effect.
const (
	StatusOK Status = iota
	// StatusWrongNode means that the node does not serve the partition: the client's route is stale.
	StatusWrongNode
	StatusUnavailable
	StatusReadOnly
	StatusTryAgain
	StatusDamaged
	StatusUnknown
	// StatusInvalid is a malformed or oversized request.
	StatusInvalid
	// StatusForbidden is a request beyond the limits of the client's certificate. Earlier clients have none.
	StatusForbidden
)

// LoneReplicaDetail explains the StatusReadOnly of a lone reader, and RouteReadOnly.
const LoneReplicaDetail = "every other replica is down or has a full disk; `salvor status` tells which"

// DisputedTimeDetail explains a StatusTryAgain that lasts until the wall clocks are corrected or confirmed. A router does not retry it.
const DisputedTimeDetail = "the wall clocks have jumped, and an expiry depends on which time is right; `salvor status` tells how to end that"

// OverloadedPartitionDetail explains the StatusTryAgain of a write that would not commit within its timeout.
const OverloadedPartitionDetail = "the partition is overloaded: earlier writes await their commit"

// Request is one client operation.
type Request struct {
	// ID is echoed in the Response. It rises from one attempt of a write to the next.
	ID        uint64
	Operation Operation
	Partition model.PartitionID
	Key       []byte `msg:",zerocopy"`
	Value     []byte `msg:",zerocopy"`
	Limit     int

	// The remaining fields belong to writes. Write and Lag become those of the Entry.
	Write    model.WriteID
	Lag      uint64
	Deadline model.Deadline
	// Retry is nil unless an earlier attempt may have had an effect.
	Retry *model.Retry
	// Options is nil for a plain request.
	Options *Options
	// TimeoutMilliseconds is how much longer the client awaits the outcome of a write, or 0 if it does not tell.
	TimeoutMilliseconds uint32
}

const (
	// assumedTimeout is the default timeout of the Go clients that send none.
	assumedTimeout = 5 * time.Second
	maxTimeout     = 24 * time.Hour
)

// SetTimeout sets TimeoutMilliseconds.
func (r *Request) SetTimeout(timeout time.Duration) {
	r.TimeoutMilliseconds = uint32(max(1, min(timeout, maxTimeout).Milliseconds()))
}

// GetTimeout returns how much longer the client awaits the outcome of a write.
func (r *Request) GetTimeout() time.Duration {
	if r.TimeoutMilliseconds == 0 {
		return assumedTimeout
	}
	return time.Duration(r.TimeoutMilliseconds) * time.Millisecond
}

// Refusals counts the writes to a read-only partition that a client has refused by itself since its last report.
type Refusals struct {
	Partition model.PartitionID
	Count     uint32
}

// RequestBatch carries requests from a client to a node. The node may answer them in any order. It answers an empty
// batch with an empty ResponseBatch.
type RequestBatch struct {
	Requests []Request  `msg:",limit=4096"`
	Refusals []Refusals `msg:",limit=4096"`
}

// Response answers one Request.
type Response struct {
	ID     uint64
	Status Status
	// Detail explains a status other than StatusOK.
	Detail string
	// Found tells whether the key existed (every request that reads it), or whether the partition may hold keys
	// from Value on (scan).
	Found bool
	// Value is the key's value (get, Options.ReturnsValue), or the Key of the next scan request.
	Value []byte `msg:",zerocopy"`
	// Ballot and Decree are a write's receipt. With StatusWrongNode, a nonzero Ballot is the one under which the
	// node is the primary.
	Ballot model.Ballot
	Decree model.Decree
	Keys   [][]byte
	// Overloaded, with StatusTryAgain, asks the client to send fewer requests at once. With StatusOK it asks an import for small batches.
	Overloaded bool
	// Expired, with StatusTryAgain, tells that a write arrived after its deadline.
	Expired bool
	Finding model.Finding
	Verdict Verdict
	// TimeToLive answers OperationTimeToLive for a key that exists: milliseconds, or NoExpiry.
	TimeToLive int64
	// ValueSize accompanies VerdictValueTooLarge.
	ValueSize int
}

// ResponseBatch carries responses from a node to a client.
type ResponseBatch struct {
	Responses []Response
	// Time is a reading of the node's monotonic clock, in nanoseconds.
	Time int64
}

// PartitionState is a partition's availability.
type PartitionState uint8

// Partition states.
const (
	StateDead PartitionState = iota
	StateReadOnly
	StateDegraded
	StateHealthy
)

// String returns the state's name in operator output.
func (s PartitionState) String() string {
	return [...]string{"dead", "read_only", "degraded", "healthy"}[s]
}

// RoutingRequest subscribes its connection to routing updates. Any metadata member accepts it. The member
// sends every route at once, then each change, and an empty RoutingReply at least once a second.
type RoutingRequest struct {
	// LeaderOnly makes a member that is not the leader answer with Redirect, also when it loses leadership.
	// The connection stays open: the request may be repeated, and the member sends the routes if it becomes the leader.
	LeaderOnly bool
	// AcceptsPacked asks for RoutingReply.Packed. It needs a member whose program supports model.PackedRoutesVersion.
	AcceptsPacked bool
}

// RouteState tells a client what to do with a partition's requests.
type RouteState uint8

// Route states.
const (
	// RouteUnavailable has no proven replica.
	RouteUnavailable RouteState = iota
	// RouteReconfiguring has no server now, and is expected to have one soon.
	RouteReconfiguring
	// RouteReadOnly is served by the lone reader Node.
	RouteReadOnly
	// RouteWritable is served by the primary Node.
	RouteWritable
)

// Route is a hint: the node checks its own role for every request.
type Route struct {
	Partition model.PartitionID
	State     RouteState
	Node      model.NodeID
	// Ballot is the ballot of Node's role.
	Ballot model.Ballot
}

// RoutingReply carries the routes and node addresses that changed since the connection's previous reply.
type RoutingReply struct {
	PartitionCount int
	Nodes          []NodeAddress
	Routes         []Route
	// KeyHash is valid if PartitionCount is nonzero. A client from before model.KeyHashVersion refuses any but its own.
	KeyHash model.KeyHash
	// Packed replaces Nodes and Routes, in the format of package routepack.
	Packed []byte
}
