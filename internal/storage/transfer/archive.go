package transfer

import (
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The archive is the holder model.ArchiveNode. A pull uses it if that is its source, beside the one source of a second copy, or once no
// node can supply a block.

const (
	archiveProbeInterval = 2 * time.Second
	// A node sends a file below minSharedFileSize before a store has answered.
	minSharedFileSize = 8 << 20
)

// maybeShareWithArchive makes the archive a holder of a second copy's large table, whose source would otherwise send all of it.
func (m *Manager) maybeShareWithArchive(p *pull) {
	if p.urgency == SecondCopy && p.file.Size >= minSharedFileSize && len(m.listArchives(p.partition, p.file.ID)) > 0 {
		m.addHolder(p, model.ArchiveNode)
	}
}

// sendToHolder sends request to a node, or answers it from the archive.
func (m *Manager) sendToHolder(node model.NodeID, request *wire.BlockRequest) {
	if node != model.ArchiveNode {
		m.Host.SendBulk(node, request)
		return
	}
	sources := m.listArchives(request.Partition, request.File.ID)
	reply := &wire.BlockReply{ID: request.ID, Digest: request.File.Digest, First: request.First, Count: request.Count}
	var err error
	m.Host.Go(func() {
		for _, source := range sources {
			if err = readArchivedBlocks(source, request, reply); err != nil || reply.Presence == wire.FileComplete {
				return
			}
		}
	}, func() {
		if err == nil || archive.IsDamage(err) { // Otherwise the request times out, and the node reports the error of its store.
			m.handleReply(node, reply)
		}
	})
}

// listArchives returns the archives that may hold file. A restored table may have yet to reach the cluster's own.
func (m *Manager) listArchives(partition model.PartitionID, file model.FileID) []*archive.Archive {
	sources := slices.Compact([]*archive.Archive{m.FindArchive(partition), m.FindRestoreSource(file)})
	return slices.DeleteFunc(sources, func(source *archive.Archive) bool { return source == nil })
}

// readArchivedBlocks completes reply, unless source lacks the table. It also returns the error of a bad sector, which ends an approval.
func readArchivedBlocks(source *archive.Archive, request *wire.BlockRequest, reply *wire.BlockReply) error {
	if reply.Buffer == nil {
		reply.Buffer = bufferpool.Get(int(max(request.Count*request.File.BlockSize, 1)))
	}
	switch err := source.ReadBlocks(request.Partition, &request.File, request.First, *reply.Buffer); {
	case errors.Is(err, archive.ErrNotFound):
		return nil
	case errors.Is(err, archive.ErrUnreadable):
		reply.Presence = wire.FileComplete
		return err
	case err != nil && !errors.Is(err, archive.ErrCorrupt):
		return err
	case err == nil && request.Count > 0:
		reply.Extents = []wire.Extent{{First: request.First, Data: *reply.Buffer, Unverified: true}}
	}
	reply.Presence = wire.FileComplete
	return nil
}

// maybeAddArchive reports whether it has made the archive a holder of p, because every node has answered or is unreachable.
func (m *Manager) maybeAddArchive(p *pull, now time.Duration) bool {
	settled := p.checkSilence(now)
	if !settled || p.findHolder(model.ArchiveNode) != nil || len(m.listArchives(p.partition, p.file.ID)) == 0 {
		return false
	}
	m.assumeSource(p, model.ArchiveNode)
	m.RunLater(m.advancePulls)
	return true
}
