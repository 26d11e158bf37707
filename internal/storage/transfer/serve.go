package transfer

import (
	"log/slog"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (m *Manager) newReply(request *wire.BlockRequest) *wire.BlockReply {
	return &wire.BlockReply{
		ID: request.ID, Digest: request.File.Digest, First: request.First, Count: request.Count,
		Presence: m.getReportedPresence(request.Partition, &request.File),
	}
}

// getReportedPresence reports a file with lost blocks as complete, even if it is missing. A fetch then treats the blocks
// that it lacks as damaged, like those of a truncated file, instead of waiting for them.
func (m *Manager) getReportedPresence(partition model.PartitionID, file *model.TableFile) wire.Presence {
	if m.FindLostFile(partition, file) != nil {
		return wire.FileComplete
	}
	return m.getPresence(partition, file)
}

// serveRequest serves blocks to another node. It does not answer a request that is invalid, that exceeds
// the queue's bound or that meets a disk failure, because no answer would be evidence about the blocks.
func (m *Manager) serveRequest(from model.NodeID, request *wire.BlockRequest, receivedAt time.Duration) {
	partition, file, reply := request.Partition, &request.File, m.newReply(request)
	if key := table.GetKey(partition, file); m.getPresence(partition, file) != wire.FileComplete && m.fileFetches[key] == nil {
		m.findRestoredFile(key)
	}
	if request.Count == 0 || reply.Presence == wire.FileAbsent {
		m.Host.SendBulk(from, reply)
		return
	}
	span := table.Span{First: request.First, Count: request.Count}
	layout, err := table.NewLayout(file)
	pool := m.getTransferPool(request.Urgent)
	if err != nil || !layout.ContainsSpan(span) || span.Count > maxRequestSize/file.BlockSize || pool.IsFull() {
		return
	}
	size, isPaced := span.Count*file.BlockSize, request.Priority > 0
	send := m.startReply(from, request, reply, size, receivedAt)
	readExtents := m.Store.ReadExtents
	if isPaced {
		readExtents = m.Store.ReadExtentsInBackground
	}
	var bad []int64
	pool.Submit(func() (err error) {
		reply.Buffer = bufferpool.Get(int(size))
		reply.Extents, bad, err = readExtents(partition, file, span, *reply.Buffer)
		return err
	}, func(err error) {
		// The only corruption that fails the whole read is an absent file.
		if isAbsent := table.AsCorruption(err) != nil; isAbsent && m.FindLostFile(partition, file) == nil {
			reply.Presence = wire.FileAbsent
		} else if err != nil && !isAbsent {
			slog.Warn("cannot serve table blocks", "table", table.GetKey(partition, file), "error", err)
			return
		}
		// A file that was deleted during the read is not reported as damaged.
		reply.Presence = min(reply.Presence, m.getReportedPresence(partition, file))
		send()
		if reply.Presence == wire.FileComplete {
			m.repairNewBlocks(partition, *file, bad)
		}
	})
}
