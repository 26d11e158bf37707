package state

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// UnknownDecreeLead raises a rebuilt decree limit beyond any that the lost records could have had.
const UnknownDecreeLead = 1 << 40

// HasSuspendedPartition reports whether a forced rebuild has left a partition that is neither approved nor proven.
func (s *State) HasSuspendedPartition() bool {
	return slices.ContainsFunc(s.Partitions, func(partition Partition) bool { return partition.Record.IsSuspended() })
}

// HasEveryOriginalDisk reports whether the cluster's only forced rebuild has heard the first disk of each node, and each still has it.
// No acknowledged write can then be missing from the copies that a suspended record names, unless its report starts earlier.
func (s *State) HasEveryOriginalDisk() bool {
	return len(s.Lineage.ListForcedRebuilds()) == 1 && !slices.ContainsFunc(s.Nodes, func(node NodeRecord) bool {
		return node.Prior != nil && (node.Prior.Generation != 1 || node.Generation != 1)
	})
}

// HasPresumedID reports whether a forced rebuild has numbered node without hearing it, and nothing depends on that ID yet. A record
// without a ballot had no source, so it only places a partition.
func (s *State) HasPresumedID(node model.NodeID) bool {
	stored := s.GetNode(node)
	return stored.Prior != nil && stored.Address.Run == 0 && stored.Generation == 0 && stored.HighestGeneration == 0 && !stored.Decommissioned &&
		!slices.ContainsFunc(s.Partitions, func(partition Partition) bool {
			return partition.Record.Ballot != 0 && partition.Record.FindCopy(node) != nil
		})
}

// swapNodes applies Command.SwappedNodes.
func (s *State) swapNodes(a, b model.NodeID) {
	s.Nodes[a], s.Nodes[b] = s.Nodes[b], s.Nodes[a]
	for _, node := range []model.NodeID{a, b} {
		if stored := &s.Nodes[node]; stored.Address.Name != "" {
			stored.Address.Node, stored.Index = node, s.Applied.Index
		}
	}
}

// maxPriorStartCount bounds PriorEvidence.Starts.
const maxPriorStartCount = 4

// AddPriorEvidence notes start, on a disk whose newest revision is newest, if a forced rebuild has preceded it.
func (n *NodeRecord) AddPriorEvidence(newest model.Revision, start RunStart) {
	if n.Prior != nil && newest != (model.Revision{}) && len(n.Prior.Starts) < maxPriorStartCount {
		n.Prior = &PriorEvidence{Newest: cmp.Or(n.Prior.Newest, newest), Starts: append(slices.Clip(n.Prior.Starts), start), Generation: n.Prior.Generation}
	}
}

// applyReturnedDisk lets the node's next registration continue the generation of the returned disk.
func (s *State) applyReturnedDisk(returned *ReturnedDisk) {
	node := s.GetOrCreateNode(returned.Node)
	node.Decommissioned = slices.Contains(s.Definition.Retained.Decommissioned, returned.Node)
	node.FormerDisks = append(slices.Clip(node.FormerDisks), returned.Disk)
}

// isAdopted reports whether record replaces a suspended one. It may come from a disk that has returned, and so skip epochs.
func (s *State) isAdopted(record *model.Record) bool {
	current := s.Partitions[record.Partition].Record
	return current.IsSuspended() && record.Epoch > current.Epoch
}

// adoptHistory applies Change.Proven.
func (p *Partition) adoptHistory(proven *Partition) {
	p.History, p.Donations, p.EarlierDeletions = proven.History, proven.Donations, proven.EarlierDeletions
	if len(proven.KeySetPages) > 0 {
		p.KeySetPages = proven.KeySetPages
	}
}
