package transport

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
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

func newPooledReply(index, size int) *wire.BlockReply {
	buffer := bufferpool.Get(size)
	copy(*buffer, bytes.Repeat([]byte{byte(index)}, size))
	return &wire.BlockReply{ID: uint64(index), Extents: []wire.Extent{{First: int64(index), Data: *buffer}}, Buffer: buffer, Held: 7}
}

// The replies exceed the socket's buffers, so the sender must also wait for the receiver.
func TestBlocksArriveWithAChecksumUnlessTheReceiverIgnoresIt(t *testing.T) {
	for name, variant := range map[string]struct{ usesTLS, checksFrames bool }{
		"plain": {false, true}, "TLS": {true, false}, "TLS to a program of cluster version 5": {true, true},
	} {
		sockettest.RunSubtest(t, name, func(t *testing.T) {
			cluster := credentialstest.NewCluster(t)
			source, target := newSecureEndpoint(t, cluster, "n0", "n0"), newSecureEndpoint(t, cluster, "n1", "n1")
			if !variant.usesTLS {
				source.Credential, target.Credential = nil, nil
			}
			listener, accepted := porttest.OpenListenerAt(t, porttest.ReserveAddress(t)), make(chan net.Conn, 1)
			defer listener.Close()
			go func() { _ = target.Serve(listener, func(conn net.Conn, _ string, _ Channel) { accepted <- conn }) }()
			socket, err := source.Dial(t.Context(), "n1", listener.Addr().String(), ChannelBulk)
			require.NoError(t, err)
			if secured, usesTLS := socket.(batchingConn); usesTLS {
				require.True(t, secured.omitsBlockChecksums)
				secured.omitsBlockChecksums = !variant.checksFrames
				socket = secured
			}
			sender, receiver := NewConn(socket), NewConn(receiveElement(t, accepted))
			defer receiver.Close()
			sizes := slices.Repeat([]int{512 << 10, 10, 16 << 10, 4 << 10, 300 << 10}, 16)
			for index, size := range sizes {
				require.True(t, sender.sendBulk(newPooledReply(index, size)))
			}
			receive := receiver.ReceiveBulk
			if variant.checksFrames {
				receive = receiver.Receive
			}
			for index, size := range sizes {
				message, err := receive()
				require.NoError(t, err)
				actual, expected := message.(*wire.BlockReply), newPooledReply(index, size)
				actual.Buffer, expected.Buffer = nil, nil
				require.Equal(t, expected, actual)
			}
			sender.Close()
			_, err = receive()
			require.ErrorIs(t, err, io.EOF)
		})
	}
}

func TestReceiveBulkChecksFramesOutsideTLS(t *testing.T) {
	frame, err := appendFrame(nil, newPooledReply(1, 64<<10))
	require.NoError(t, err)
	frame[len(frame)/2]++
	_, err = (&Conn{reader: frameReader{source: bytes.NewReader(frame)}}).ReceiveBulk()
	require.ErrorContains(t, err, "has checksum")
}

func TestQueuedBlocksAreCountedAndNotCopied(t *testing.T) {
	conn, reply := &Conn{}, &wire.BlockReply{Extents: []wire.Extent{{Data: make([]byte, 1<<20)}}}
	for range MaxQueuedBytes >> 20 {
		require.True(t, conn.sendBulk(reply))
		require.Empty(t, *conn.queue)
	}
	require.False(t, conn.sendBulk(reply))
	require.Zero(t, conn.QueuedBytes())
}
