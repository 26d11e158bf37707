package node

import (
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// GetDefinition returns the newest definition that the node knows, also before its run is registered, or nil.
func (n *Node) GetDefinition() *model.Definition { return n.identity.current.Definition }

// GetView describes the node's replicas, or only that of partition if it is not nil. It fences and changes nothing.
func (n *Node) GetView(partition *model.PartitionID) *wire.NodeView {
	view := &wire.NodeView{
		Dump: *n.dumpRecords(), Run: n.identity.current.Run, HasLease: n.HasLease(), IsIsolated: n.IsIsolated(), Stats: n.getStats(),
	}
	registration := n.getRequestedIdentity()
	view.LastRun, view.LastRunEnd, view.Marks = registration.LastRun, registration.LastRunEnd, n.heldMarks.ListUsableMarks()
	isOmitted := func(id model.PartitionID) bool { return partition != nil && id != *partition }
	view.Dump.Records = slices.DeleteFunc(view.Dump.Records, func(record *model.Record) bool { return isOmitted(record.Partition) })
	member := model.Member{Generation: view.Dump.Generation}
	if view.Dump.Address.Run == 0 {
		member.Generation = math.MaxUint32 // The registration will start a generation that no write set names.
	}
	for _, r := range n.replicas {
		if !isOmitted(r.GetPartition()) {
			view.Evidence = append(view.Evidence, r.GetEvidence(0, member))
			n.addTableVerification(&view.Evidence[len(view.Evidence)-1], r)
			view.HasUnreadFiles = view.HasUnreadFiles || r.HasUnreadFiles()
		}
	}
	limitEvidenceSize(view.Evidence)
	return view
}
