package node

import (
	"errors"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var errNoArchive = errors.New("the node has no archive")

// findReplicaArchive returns the archive that may hold data of the node's copy of partition, or nil.
func (n *Node) findReplicaArchive(partition model.PartitionID) *archive.Archive {
	switch r := n.byPartition[partition]; {
	case r == nil:
		return nil
	case r.FindSourceRecord() != nil:
		return n.getSourceArchive()
	default:
		return n.getOwnArchive()
	}
}

// findRestoreSource returns the archive of the cluster that wrote file, or nil if this cluster did.
func (n *Node) findRestoreSource(file model.FileID) *archive.Archive {
	if source := n.identity.current.Definition.GetRestoreSource(); source == nil || file.Ballot >= source.Fence {
		return nil
	}
	return n.getSourceArchive()
}

// archivedHistory is an archive, which may be nil, and the record that clips it.
type archivedHistory struct {
	archive *archive.Archive
	record  *model.Record
}

func (h archivedHistory) readEvidence(mustVerify bool) (reply wire.TaskReply, err error) {
	if h.archive == nil {
		return reply, errNoArchive
	}
	index, err := h.archive.ReadIndex(h.record.Partition, h.record)
	if err != nil {
		return reply, err
	}
	listed, _ := index.GetHead()
	if reply.Evidence, reply.CheckpointSize, err = index.ReadEvidence(mustVerify); index.GetRecord() != h.record {
		reply.Record = index.GetRecord()
	}
	if end := listed.Position.Decree; mustVerify && end > 0 && (reply.Evidence == nil || reply.Evidence.Committed.Decree < end) {
		reply.Damaged = []model.Decree{end} // A node that does not verify every entry would still report this decree.
	}
	return reply, err
}

// readArchiveEvidence answers a wire.TaskReadArchive. A restored position may be in either of two archives: the source can be
// deleted, and the cluster's own receives the tables only after the restore.
func (n *Node) readArchiveEvidence(record *model.Record, done func(wire.TaskReply, error)) {
	if record == nil || len(record.Seals) == 0 {
		n.env.Tables.RunLater(func() { done(wire.TaskReply{}, errors.New("the task has no record")) })
		return
	}
	source, mustVerify := n.identity.current.Definition.GetRestoreSource(), n.getOrEmptyReplica(record.Partition).HasArchiveFailed()
	restored := source.GetSourceRecord(record)
	preferred, other := archivedHistory{n.getOwnArchive(), record}, archivedHistory{n.getSourceArchive(), restored}
	if restored != nil && (source.HoldsHistory(record) || preferred.archive == nil) {
		preferred, other = other, preferred
	}
	lacksRestoredPosition := func(found *model.Evidence) bool {
		return restored != nil && (found == nil || found.Committed.Decree < restored.LastSeal().Position.Decree)
	}
	var reply wire.TaskReply
	var err error
	n.driver.Go(func() {
		// An error stands if the unread archive may hold later writes.
		if reply, err = preferred.readEvidence(mustVerify); !lacksRestoredPosition(reply.Evidence) || err != nil && !source.HoldsHistory(record) {
			return
		}
		if second, secondErr := other.readEvidence(mustVerify); !lacksRestoredPosition(second.Evidence) {
			reply, err = second, nil
		} else if err == nil && reply.Evidence == nil && len(reply.Damaged) == 0 && other.archive != nil {
			err = secondErr // The unread archive may hold the restored position.
		}
	}, func() { done(reply, err) })
}
