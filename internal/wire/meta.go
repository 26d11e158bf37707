package wire

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

//msgp:vartuple Progress CommitReport Heartbeat Assignment
//msgp:vartuple FenceItem Fence FenceReply

// Progress is a primary's committed point, which the metadata service saves lazily.
type Progress struct {
	Partition model.PartitionID
	Ballot    model.Ballot
	Committed model.Decree
}

// CommitReport has the committed points that have advanced since a node's last report.
type CommitReport struct {
	Progress []Progress
}

// Heartbeat is a node's report to the metadata leader.
type Heartbeat struct {
	Run model.RunID
	// Sequence identifies the lease renewal that the node asks for. Zero asks for none.
	Sequence uint64
	// Renewed is the Sequence of the newest renewal that the node has received.
	Renewed uint64
	// Applied is the revision of the newest Assignment that the node has applied.
	Applied model.Revision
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
	// Contradictions is repeated until the records have them.
	Contradictions []model.Contradiction
	// Health accompanies each request for a renewal.
	Health *HealthReport
	Marks  MarkReport
	// Donations is repeated until a renewal.
	Donations []model.Donation
	Time      TimeReport
	// Disk is as in Register.
	Disk *model.DiskRevisions
	// HasLostHeldData asks for a HoldRequest.
	HasLostHeldData bool
}

// Assignment brings a node from revision index After to Revision.
type Assignment struct {
	Run      model.RunID
	After    uint64
	Revision model.Revision
	// Renewal is the Sequence of the Heartbeat that this message renews, or 0.
	Renewal uint64
	// Probe asks for an immediate Heartbeat.
	Probe   bool
	Nodes   []NodeAddress
	Records []*model.Record
	Budget  Budget
	// Lease and IsolationTimeout are the periods that Renewal grants.
	Lease, IsolationTimeout time.Duration
	// Definition is nil unless it changed after After.
	Definition *model.Definition
	// Nonce is nonzero once another process has asked to register as the node. Its echo shows that this run is alive.
	Nonce uint64
	// Health is nil unless the node is impaired or suspected.
	Health *HealthCheck
	Marks  MarkAssignment
	Time   TimeAssignment
	// FullNodes, which is sorted, lists the nodes whose partitions accept no new value.
	FullNodes []model.NodeID
	// IsMassRecovery asks the node to defer the disk work that nothing awaits.
	IsMassRecovery bool
	// Lineage is nil unless the node lacks a leadership or a ballot of the lineage.
	Lineage *model.LineageUpdate
	// IsUnconfirmed is set while too few nodes hold the entry at Revision.
	IsUnconfirmed bool
	// DownNodes, which is sorted, lists the nodes that have a copy and count as down.
	DownNodes []model.NodeID
	// LoneFullNodes, which is sorted, lists the other nodes that are at ReserveNeeded or above. Only their write sets of two accept no new
	// value.
	LoneFullNodes []model.NodeID
	// NodeListsID, if nonzero, identifies the content of FullNodes, LoneFullNodes and DownNodeBitmap. OmitsNodeLists leaves those
	// empty, because the run has been sent them. It needs model.NodeListsVersion.
	NodeListsID    uint64
	OmitsNodeLists bool
	// DownNodeBitmap replaces DownNodes if NodeListsID is nonzero. It is a result of NewNodeBitmap.
	DownNodeBitmap []byte
}

// NewNodeBitmap returns the bitmap in which each of nodes, which is sorted, has bit node%8 of byte node/8.
func NewNodeBitmap(nodes []model.NodeID) []byte {
	if len(nodes) == 0 {
		return nil
	}
	bitmap := make([]byte, nodes[len(nodes)-1]/8+1)
	for _, node := range nodes {
		bitmap[node/8] |= 1 << (node % 8)
	}
	return bitmap
}

// ListDownNodes returns, in order, the nodes of DownNodes or DownNodeBitmap.
func (a *Assignment) ListDownNodes() []model.NodeID {
	nodes := slices.Clip(a.DownNodes)
	for node := range 8 * len(a.DownNodeBitmap) {
		if a.DownNodeBitmap[node/8]&(1<<(node%8)) != 0 {
			nodes = append(nodes, model.NodeID(node))
		}
	}
	return nodes
}

// FenceItem fences one partition at Ballot. Ballot 0 only asks for evidence.
type FenceItem struct {
	Partition model.PartitionID
	Epoch     model.Epoch
	Ballot    model.Ballot
}

// Fence asks one run of a node for evidence.
type Fence struct {
	Run model.RunID
	// Survey is nonzero for a diagnosis, whose items all have ballot 0.
	Survey uint64
	Items  []FenceItem
	// Epoch is the leader's service epoch.
	Epoch model.ServiceEpoch
	// ProbedPeers, in a survey without items, asks for a round trip to each of these nodes.
	ProbedPeers []model.NodeID
	// ProbedMembers asks the same for these metadata members, instead of ProbedPeers.
	ProbedMembers []string
}

// LinkCheckTimeout is how long a node waits for the answers of Fence.ProbedPeers or Fence.ProbedMembers.
const LinkCheckTimeout = time.Second

// FenceReply answers a Fence once its promises are durable.
type FenceReply struct {
	Run      model.RunID
	Survey   uint64
	Evidence []model.Evidence
	// HasUnreadFiles is set for a survey whose Evidence may lack a lost block that an earlier run knew.
	HasUnreadFiles bool
	// ReachedPeers lists those of Fence.ProbedPeers that have answered.
	ReachedPeers []model.NodeID
	// ReachedMembers lists those of Fence.ProbedMembers that have answered.
	ReachedMembers []string
}
