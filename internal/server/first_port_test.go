package server

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
)

func TestUnfinishedHandshakesExcludeNobody(t *testing.T) {
	sockettest.Run(t, testUnfinishedHandshakesExcludeNobody)
}

func testUnfinishedHandshakesExcludeNobody(t *testing.T) {
	c := newTestCluster(t, false)
	address, dialer := c.Nodes[0].Address, &transport.Endpoint{ClusterID: c.ID, Name: "n1"}
	process := &Process{
		Cluster: c.Cluster, Name: "n0", Listener: c.listeners[address], Logger: slog.New(slog.DiscardHandler), Descriptors: DescriptorBudget{InboundPeerCount: 2},
	}
	port := process.openFirstPort(func(error) {})
	t.Cleanup(func() { _ = port.peerListener.Close() })
	for range 2 { // The test answers no hello, and so starts no timeout.
		go func() { _, _ = dialer.Dial(t.Context(), "n0", address, transport.ChannelLive) }()
		stalled, err := port.peerListener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = stalled.Close() })
	}
	go func() {
		_ = process.newEndpoint().Serve(port.peerListener, func(conn net.Conn, _ string, _ transport.Channel) { _ = conn.Close() })
	}()
	require.Eventually(t, func() bool {
		conn, err := dialer.Dial(t.Context(), "n0", address, transport.ChannelLive)
		return err == nil && conn.Close() == nil
	}, testTimeout, 10*time.Millisecond)
}
