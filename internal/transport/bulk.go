package transport

import (
	"io"

	"github.com/pinecrest-freight/salvor/internal/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// BulkStripeCount connections share the striped replies to one peer. One goroutine encrypts and writes under 1 GB/s.
const BulkStripeCount = 4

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
	}
	return link
}

// Send encodes and queues message, and never blocks. Only a striped *proto.BlockReply leaves the first connection.
func (l *BulkLink) Send(message proto.Message) {
	stripe := 0
	if reply, isReply := message.(*proto.BlockReply); isReply && reply.Striped {
		l.lastStripe = (l.lastStripe + 1) % BulkStripeCount
		stripe = l.lastStripe
	}
	l.stripes[stripe].Send(message)
}

// Close closes the connections, and discards every later message.
func (l *BulkLink) Close() {
	for _, link := range l.stripes {
		link.Close()
	}
}

// ReceiveBulk is Receive for ChannelBulk. It reads a large frame straight into a pooled buffer, which a
// *proto.BlockReply then has as its Buffer.
func (c *Conn) ReceiveBulk() (proto.Message, error) {
	var buffer *[]byte
	c.reader.allocate = func(length int) []byte {
		buffer = bufferpool.Get(length)
		return *buffer
	}
	message, err := c.Receive()
	if reply, isReply := message.(*proto.BlockReply); isReply {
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
