package proto

import "time"

//msgp:vartuple Progress Heartbeat Assignment
//msgp:vartuple FenceItem Fence FenceReply

// Progress is a primary's committed point, which the metadata service saves lazily.
type Progress struct {
	Partition PartitionID
	Ballot    Ballot
	Committed Decree
}

// Heartbeat is a node's report to the metadata leader.
type Heartbeat struct {
	Run RunID
	// Sequence identifies the lease renewal that the node asks for. Zero asks for none.
	Sequence uint64
	// Renewed is the Sequence of the newest renewal that the node has received.
	Renewed uint64
	// Applied is the revision of the newest Assignment that the node has applied.
	Applied Revision
	// Resume asks for every change after Applied, because an Assignment may have been lost.
	Resume bool
	// Leaving gives up the lease: the run will never serve again.
	Leaving  bool
	Changes  []ChangeRequest
	Progress []Progress
	Stats    NodeStats
	// Rebuild accompanies each request for a renewal.
	Rebuild *RebuildReport
	// Origin is that of the node's definition.
	Origin uint64
	// Nonce is that of the newest Assignment.
	Nonce uint64
}

// Assignment brings a node from revision index After to Revision.
type Assignment struct {
	Run      RunID
	After    uint64
	Revision Revision
	// Renewal is the Sequence of the Heartbeat that this message renews, or 0.
	Renewal uint64
	// Probe asks for an immediate Heartbeat.
	Probe   bool
	Nodes   []NodeAddress
	Records []*Record
	Budget  Budget
	// Lease and IsolationTimeout are the periods that Renewal grants.
	Lease, IsolationTimeout time.Duration
	// Definition is nil unless it changed after After.
	Definition *Definition
	// Nonce is nonzero once another process has asked to register as the node. Its echo shows that this run is alive.
	Nonce uint64
}

// FenceItem fences one partition at Ballot. Ballot 0 only asks for evidence.
type FenceItem struct {
	Partition PartitionID
	Epoch     Epoch
	Ballot    Ballot
}

// Fence asks one run of a node for evidence.
type Fence struct {
	Run RunID
	// Survey is nonzero for a diagnosis, whose items all have ballot 0.
	Survey uint64
	Items  []FenceItem
}

// FenceReply answers a Fence once its promises are durable.
type FenceReply struct {
	Run      RunID
	Survey   uint64
	Evidence []Evidence
}
