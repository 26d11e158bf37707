package transport

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"net"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/platform/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// BulkStripeCount is the number of connections of a BulkLink. All but the first carry background replies.
	BulkStripeCount = 4
	// A background reply above minStripedSize may use any of those. One goroutine encrypts and writes under 1 GB/s, and only
	// a rate of that order has replies of this size.
	minStripedSize = 500 << 10
	// Blocks of these sizes are sent from their own buffer. The receiver reads such a frame into a pooled one.
	minUncopiedSize, maxUncopiedSize = 16 << 10, bufferpool.MaxSize - bufferpool.Alignment
)

// BulkLink is an outbound stream on ChannelBulk, which may lose and reorder messages. It is not safe for concurrent use.
type BulkLink struct {
	stripes    [BulkStripeCount]*Link
	lastStripe int
}

// NewBulkLink returns a BulkLink that dials each connection at its first message.
func (e *Endpoint) NewBulkLink(peerName, address string) *BulkLink {
	link := &BulkLink{}
	for index := range link.stripes {
		link.stripes[index] = e.NewLink(peerName, address, ChannelBulk, func() {})
		link.stripes[index].isBackground = index > 0
	}
	return link
}

// Send queues message, which must not change, and never blocks. It releases the Buffer of a *wire.BlockReply.
func (l *BulkLink) Send(message wire.Message) {
	stripe := 0
	if reply, isReply := message.(*wire.BlockReply); isReply && reply.Background {
		if len(*reply.Buffer) > minStripedSize {
			l.lastStripe = (l.lastStripe + 1) % (BulkStripeCount - 1)
		}
		stripe = 1 + l.lastStripe
	}
	l.stripes[stripe].sendWith((*Conn).sendBulk, message)
}

// sendBulk is SendImmutable, but never encodes on the calling goroutine.
func (c *Conn) sendBulk(message wire.Message) bool {
	size := message.Msgsize()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isQueued := c.enqueueMessage(message, math.MaxInt)
	if isQueued {
		c.unencodedBytes += size
		c.addQueuedBytes(size)
	}
	return isQueued
}

// writeFrames writes the frames in buffer, and then those of messages, for which it uses buffer. It releases the Buffer of each
// *wire.BlockReply.
func writeFrames(socket net.Conn, buffer *[]byte, messages []wire.Message) (err error) {
	for _, message := range messages {
		reply, isReply := message.(*wire.BlockReply)
		if isReply && len(reply.Extents) == 1 && len(reply.Extents[0].Data) >= minUncopiedSize && len(reply.Extents[0].Data) <= maxUncopiedSize {
			err = writeBlockFrame(socket, buffer, reply)
		} else {
			*buffer, err = appendFrame(*buffer, message)
		}
		if err != nil {
			return err
		}
		if isReply {
			bufferpool.Put(reply.Buffer)
		}
	}
	if len(*buffer) > 0 {
		_, err = socket.Write(*buffer)
	}
	return err
}

// writeBlockFrame writes and empties buffer, and then writes the frame of reply without a copy of its one extent.
func writeBlockFrame(socket net.Conn, buffer *[]byte, reply *wire.BlockReply) (err error) {
	start, blocks := len(*buffer), reply.Extents[0].Data
	encoded, blocksOffset := reply.AppendWithoutBlocks(append(*buffer, make([]byte, frameHeaderSize)...))
	*buffer = encoded[:0]
	binary.LittleEndian.PutUint32(encoded[start:], uint32(len(encoded)-start-frameHeaderSize+len(blocks)))
	secured, usesTLS := socket.(batchingConn)
	if !secured.omitsBlockChecksums {
		var checksum uint32
		for _, part := range [...][]byte{encoded[start+frameHeaderSize : blocksOffset], blocks, encoded[blocksOffset:]} {
			checksum = crc32.Update(checksum, castagnoli, part)
		}
		binary.LittleEndian.PutUint32(encoded[start+4:], checksum)
	}
	parts := net.Buffers{encoded[:blocksOffset], blocks, encoded[blocksOffset:]}
	if usesTLS {
		return secured.writeParts(parts...)
	}
	_, err = parts.WriteTo(socket)
	return err
}

// Close closes the connections, and discards every later message.
func (l *BulkLink) Close() {
	for _, link := range l.stripes {
		link.Close()
	}
}

// ReceiveBulk is Receive for ChannelBulk. It reads a large frame straight into a pooled buffer, which a
// *wire.BlockReply then has as its Buffer. Inside TLS it ignores the checksum of that frame: TLS covers the connection, and
// digests cover the blocks from disk to disk.
func (c *Conn) ReceiveBulk() (wire.Message, error) {
	var buffer *[]byte
	_, c.reader.isAuthenticated = c.reader.source.(credentials.Conn)
	c.reader.allocate = func(length int) []byte {
		// The blocks start at an aligned address, so direct I/O needs no copy.
		start := -wire.FindBlockDataOffset(c.reader.unread) & (bufferpool.Alignment - 1)
		buffer = bufferpool.Get(start + length)
		return (*buffer)[start:]
	}
	message, err := c.Receive()
	if reply, isReply := message.(*wire.BlockReply); isReply {
		reply.Buffer = buffer
	}
	return message, err
}

func (r *frameReader) usesAllocation(length int) bool {
	return r.allocate != nil && length >= bufferpool.MinSize && length <= bufferpool.MaxSize
}

// readAllocatedPayload reads length bytes into the result of r.allocate.
func (r *frameReader) readAllocatedPayload(length int) ([]byte, error) {
	payload := r.allocate(length)
	count := copy(payload, r.unread)
	r.unread = r.unread[count:]
	_, err := io.ReadFull(r.source, payload[count:])
	return payload, err
}
