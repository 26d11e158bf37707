package rereplication

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// The copies of a node that is decommissioned and down leave their records without being deleted. If the node returns, they
// become former copies again, and are deleted after a new verification. Until then a recovery may use them.

// noteUnlistedCopies has those of the partitions in held planned whose records do not name the node of known.
func (s *Scheduler) noteUnlistedCopies(known *nodeState, held []model.PartitionID) {
	for _, partition := range appendMissing(nil, held, s.runs.GetSession(known.node).ListPartitions()) {
		if int(partition) < len(s.partitions) {
			s.NoteUnlistedCopy(partition, known.node)
		}
	}
}

// NoteUnlistedCopy has partition planned, so that its record lists node, which has data of it.
func (s *Scheduler) NoteUnlistedCopy(partition model.PartitionID, node model.NodeID) {
	if state := &s.partitions[partition]; !slices.Contains(state.unlisted, node) {
		state.unlisted = append(state.unlisted, node)
	}
	s.table.MarkDirty(partition)
}

// AddUnlistedCopies proposes record with its unlisted copies, and reports whether there were any.
func (s *Scheduler) AddUnlistedCopies(record *model.Record) bool {
	state := &s.partitions[record.Partition]
	nodes := slices.DeleteFunc(state.unlisted, func(node model.NodeID) bool {
		return record.FindCopy(node) != nil || !s.runs.GetSession(node).IsLive()
	})
	if state.unlisted = nil; len(nodes) == 0 {
		return false
	}
	next := metastate.NewEpoch(record)
	for _, node := range nodes {
		s.runs.GetSession(node).AddPartition(next.Partition)
		next.Copies = append(next.Copies, model.Copy{Node: node})
	}
	s.proposeRecord(next)
	return true
}
