package transfer

import (
	"log/slog"

	"github.com/pinecrest-freight/salvor/internal/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

func (m *Manager) handleRequest(from proto.NodeID, request *proto.BlockRequest) {
	if request.Priority > 0 {
		m.queueRequest(from, request)
	} else {
		m.serveRequest(from, request)
	}
}

func (m *Manager) newReply(request *proto.BlockRequest) *proto.BlockReply {
	return &proto.BlockReply{
		ID: request.ID, Digest: request.File.Digest, First: request.First, Count: request.Count,
		Presence: m.getPresence(request.Partition, &request.File),
	}
}

// serveRequest serves blocks to another node. It does not answer a request that is invalid, that exceeds
// the queue's bound or that meets a disk failure, because no answer would be evidence about the blocks.
func (m *Manager) serveRequest(from proto.NodeID, request *proto.BlockRequest) {
	partition, file, reply := request.Partition, &request.File, m.newReply(request)
	if key := table.GetKey(partition, file); reply.Presence != proto.FileComplete && m.fileFetches[key] == nil {
		m.findRestoredFile(key)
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
	m.ChargeOutbound(span.Count * file.BlockSize)
	if request.Priority > 0 {
		m.chargeFloor(&m.budget.outbound, span.Count*file.BlockSize)
		// Only a rate of hundreds of megabytes per second has requests of this size.
		reply.Striped = span.Count*file.BlockSize > maxRequestSize/2
		m.stats.RebuildBytesSent += span.Count * file.BlockSize
	}
	var bad []int64
	var buffer *[]byte
	pool.submit(func() (err error) {
		buffer = bufferpool.Get(int(span.Count * file.BlockSize))
		reply.Extents, bad, err = m.store.ReadExtents(partition, file, span, *buffer)
		return err
	}, func(err error) {
		defer bufferpool.Put(buffer)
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
