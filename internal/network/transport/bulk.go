package transport

import (
	"io"

	"github.com/pinecrest-freight/salvor/internal/platform/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// BulkStripeCount is the number of connections of a BulkLink. All but the first carry background replies.
	BulkStripeCount = 4
	// A background reply above minStripedSize may use any of those. One goroutine encrypts and writes under 1 GB/s, and only
	// a rate of that order has replies of this size.
	minStripedSize = 500 << 10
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
	l.stripes[stripe].sendWith((*Conn).SendImmutable, message)
}

// releaseBlocks is called once message is encoded.
func releaseBlocks(message wire.Message) {
	if reply, isReply := message.(*wire.BlockReply); isReply {
		bufferpool.Put(reply.Buffer)
	}
}

// Close closes the connections, and discards every later message.
func (l *BulkLink) Close() {
	for _, link := range l.stripes {
		link.Close()
	}
}

// ReceiveBulk is Receive for ChannelBulk. It reads a large frame straight into a pooled buffer, which a
// *wire.BlockReply then has as its Buffer.
func (c *Conn) ReceiveBulk() (wire.Message, error) {
	var buffer *[]byte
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

// readAllocatedPayload reads length bytes into the result of r.allocate.
func (r *frameReader) readAllocatedPayload(length int) ([]byte, error) {
	payload := r.allocate(length)
	count := copy(payload, r.unread)
	r.unread = r.unread[count:]
	_, err := io.ReadFull(r.source, payload[count:])
	return payload, err
}
