package transport

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/platform/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestReceiveBulkPoolsOnlyTheBuffersThatFit(t *testing.T) {
	left, right := net.Pipe()
	sender, receiver := NewConn(left), NewConn(right)
	defer sender.Close()
	defer receiver.Close()
	sizes := []int{10, 16 << 10, 1, 1 << 20, 512 << 10, 4 << 10, 3000, 16 << 10}
	for index, size := range sizes {
		require.True(t, sender.Send(&wire.BlockReply{Extents: []wire.Extent{{Data: bytes.Repeat([]byte{byte(index)}, size)}}}))
	}
	for index, size := range sizes {
		message, err := receiver.ReceiveBulk()
		require.NoError(t, err)
		reply := message.(*wire.BlockReply)
		require.Equal(t, bytes.Repeat([]byte{byte(index)}, size), reply.Extents[0].Data)
		require.Equal(t, size >= bufferpool.MinSize && size < bufferpool.MaxSize, reply.Buffer != nil, "size %d", size)
		bufferpool.Put(reply.Buffer)
	}
}
