package meta

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// The copies of a node that is decommissioned and down leave their records without being deleted. If the node returns, they
// become former copies again, and are deleted after a new verification.

// noteUnlistedCopies has those of the partitions in held planned whose records do not name the node of session.
func (l *Leader) noteUnlistedCopies(session *session, held []model.PartitionID) {
	for _, partition := range appendMissing(nil, held, session.partitions) {
		if int(partition) >= len(l.partitions) {
			continue
		}
		if state := &l.partitions[partition].rebuild; !slices.Contains(state.unlisted, session.node) {
			state.unlisted = append(state.unlisted, session.node)
		}
		l.markDirty(partition)
	}
}

// addUnlistedCopies proposes record with its unlisted copies, and reports whether there were any.
func (l *Leader) addUnlistedCopies(record *model.Record) bool {
	state := &l.partitions[record.Partition].rebuild
	nodes := slices.DeleteFunc(state.unlisted, func(node model.NodeID) bool {
		return record.FindCopy(node) != nil || !l.getSession(node).isLive()
	})
	if state.unlisted = nil; len(nodes) == 0 {
		return false
	}
	next := metastate.NewEpoch(record)
	for _, node := range nodes {
		l.getSession(node).addPartition(next.Partition)
		next.Copies = append(next.Copies, model.Copy{Node: node})
	}
	l.proposeRecord(next, nil)
	return true
}
