package transfer

import (
	"log/slog"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// handleRequest serves blocks to another node. It does not answer a request that is invalid, that exceeds
// the queue's bound or that meets a disk failure, because no answer would be evidence about the blocks.
func (m *Manager) handleRequest(from proto.NodeID, request *proto.BlockRequest) {
	partition, file := request.Partition, &request.File
	reply := &proto.BlockReply{
		ID: request.ID, Digest: file.Digest, First: request.First, Count: request.Count,
		Presence: m.getPresence(partition, file),
	}
	if request.Count == 0 || reply.Presence == proto.FileAbsent {
		m.host.SendBulk(from, reply)
		return
	}
	span := table.Span{First: request.First, Count: request.Count}
	layout, err := table.NewLayout(file)
	pool := m.getTransferPool(request.Urgent)
	if err != nil || !layout.ContainsSpan(span) || span.Count > maxRequestSize/file.BlockSize || pool.isFull() {
		return
	}
	var bad []int64
	pool.submit(func() (err error) {
		reply.Extents, bad, err = m.store.ReadExtents(partition, file, span)
		return err
	}, func(err error) {
		// The only corruption that fails the whole read is an absent file.
		if table.AsCorruption(err) != nil {
			reply.Presence = proto.FileAbsent
		} else if err != nil {
			slog.Warn("cannot serve table blocks", "table", table.GetKey(partition, file), "error", err)
			return
		}
		// A file that was deleted during the read is not reported as damaged.
		reply.Presence = min(reply.Presence, m.getPresence(partition, file))
		m.host.SendBulk(from, reply)
		if reply.Presence == proto.FileComplete {
			m.repairNewBlocks(partition, *file, bad)
		}
	})
}
