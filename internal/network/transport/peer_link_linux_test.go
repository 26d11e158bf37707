package transport

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/platform/poller"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// linkedNode is one end of two PeerLinks. Only its loop uses the fields after events.
type linkedNode struct {
	endpoint *Endpoint
	address  string
	listener net.Listener
	run      model.RunID
	// isSendBlocked stalls the polled output of all connections, and isDialedSendBlocked that of the dialed ones.
	isSendBlocked, isDialedSendBlocked atomic.Bool
	events                             *poller.Poller

	link *PeerLink
	linkCounts
	inbound []*Conn
}

type linkCounts struct {
	sentCount, inboundCount, failureCount int
	receivedIDs                           []uint64
}

// blockedConn is a Shaper that refuses writes while isBlocked returns true.
type blockedConn struct {
	net.Conn
	isBlocked func() bool
}

func (c blockedConn) ReserveWrite(byteCount int) (int, time.Duration, error) {
	if c.isBlocked() {
		return 0, time.Millisecond, nil
	}
	return byteCount, 0, nil
}

func (blockedConn) LimitRead(byteCount int) int           { return byteCount }
func (blockedConn) ChargeRead(int) (time.Duration, error) { return 0, nil }

func startLinkedNode(t *testing.T, name string, run model.RunID) *linkedNode {
	n := &linkedNode{address: porttest.ReserveAddress(t), run: run}
	n.endpoint = &Endpoint{ClusterID: "cluster", Name: name, Logger: slog.New(slog.DiscardHandler), WrapConn: func(conn net.Conn, _ string) net.Conn {
		isDialed := conn.LocalAddr().String() != n.address
		return blockedConn{conn, func() bool { return n.isSendBlocked.Load() || isDialed && n.isDialedSendBlocked.Load() }}
	}}
	n.events = startLoop(t, n.endpoint)
	n.listener = porttest.OpenListenerAt(t, n.address)
	t.Cleanup(func() { _ = n.listener.Close() })
	go func() {
		_ = n.endpoint.Serve(n.listener, func(socket net.Conn, _ string, _ Channel) { n.events.Post(func() { n.serveConn(NewConn(socket)) }) })
	}()
	return n
}

func (n *linkedNode) serveConn(conn *Conn) {
	n.inboundCount, n.inbound = n.inboundCount+1, append(n.inbound, conn)
	n.endpoint.Loop.ServeConn(conn, func(message wire.Message) {
		if control, isControl := message.(*wire.LinkControl); isControl {
			HandleLinkControl(n.link, conn, control)
		} else {
			n.handleMessage(message)
		}
	}, func() {
		n.inboundCount--
		n.link.HandleClose(conn)
	})
}

func (n *linkedNode) handleMessage(message wire.Message) {
	n.receivedIDs = append(n.receivedIDs, message.(*wire.RequestBatch).Requests[0].ID)
}

func (n *linkedNode) setPeer(peer *linkedNode, peerRun model.RunID) {
	n.events.Call(func() {
		n.link = n.endpoint.NewPeerLink(PeerLinkOptions{
			PeerName: peer.endpoint.Name, PeerAddress: peer.address, PeerRun: peerRun, OwnRun: n.run,
			HandleMessage: n.handleMessage, OnFailure: func() { n.failureCount++ },
		})
	})
}

func (n *linkedNode) enableDuplex() { n.events.Call(func() { n.link.EnableDuplex() }) }

// sendNext sends the next ID, and lets both nodes handle all that follows from it.
func (n *linkedNode) sendNext() {
	n.events.Call(n.queueNext)
	time.Sleep(time.Second)
}

func (n *linkedNode) queueNext() {
	n.link.Send(newMessage(uint64(n.sentCount), 10))
	n.sentCount++
}

func (n *linkedNode) getCounts() (counts linkCounts) {
	n.events.Call(func() { counts = n.linkCounts })
	return counts
}

func startLinkedPair(t *testing.T) (lower, higher *linkedNode) {
	lower, higher = startLinkedNode(t, "n0", 1), startLinkedNode(t, "n1", 2)
	lower.setPeer(higher, higher.run)
	higher.setPeer(lower, lower.run)
	return lower, higher
}

// requireDelivery checks that each node has all of the other's messages in order, and has seen no failure.
func requireDelivery(t *testing.T, first, second *linkedNode, expectedConnCount int) {
	t.Helper()
	time.Sleep(time.Second)
	counts := [2]linkCounts{first.getCounts(), second.getCounts()}
	for index, own := range counts {
		require.Zero(t, own.failureCount)
		require.Len(t, own.receivedIDs, counts[1-index].sentCount)
		require.IsIncreasing(t, own.receivedIDs)
	}
	require.Equal(t, expectedConnCount, counts[0].inboundCount+counts[1].inboundCount)
}

func TestPeersShareOneConnectionWhoeverDials(t *testing.T) {
	for name, sendFirst := range map[string]func(lower, higher *linkedNode){
		"lower":  func(lower, _ *linkedNode) { lower.sendNext() },
		"higher": func(_, higher *linkedNode) { higher.sendNext() },
		"both": func(lower, higher *linkedNode) {
			lower.events.Post(lower.queueNext)
			higher.sendNext()
		},
	} {
		sockettest.RunSubtest(t, name, func(t *testing.T) {
			lower, higher := startLinkedPair(t)
			lower.enableDuplex()
			higher.enableDuplex()
			sendFirst(lower, higher)
			lower.sendNext()
			higher.sendNext()
			requireDelivery(t, lower, higher, 1)
		})
	}
}

func TestSwitchToOneConnectionKeepsTheOrder(t *testing.T) {
	sockettest.Run(t, func(t *testing.T) {
		lower, higher := startLinkedPair(t)
		lower.sendNext()
		higher.sendNext()
		requireDelivery(t, lower, higher, 2)

		higher.isDialedSendBlocked.Store(true)
		higher.sendNext()
		lower.enableDuplex()
		lower.sendNext()
		higher.sendNext()
		require.Len(t, lower.getCounts().receivedIDs, 1, "no message passes the one on the stalled connection")
		higher.isDialedSendBlocked.Store(false)
		requireDelivery(t, lower, higher, 1)
	})
}

func TestOfferHoldsOnlyBetweenItsRuns(t *testing.T) {
	for name, makeStale := range map[string]func(dialer, listener *linkedNode){
		"dialer":   func(dialer, listener *linkedNode) { dialer.setPeer(listener, 9) },
		"listener": func(dialer, listener *linkedNode) { listener.setPeer(dialer, 9) },
	} {
		sockettest.RunSubtest(t, name, func(t *testing.T) {
			lower, higher := startLinkedPair(t)
			makeStale(lower, higher)
			lower.enableDuplex()
			higher.sendNext()
			lower.sendNext()
			requireDelivery(t, lower, higher, 2)
		})
	}
}

func TestPeerThatAcceptsNoConnectionIsUnreachable(t *testing.T) {
	sockettest.Run(t, func(t *testing.T) {
		lower, higher := startLinkedPair(t)
		lower.enableDuplex()
		higher.enableDuplex()
		require.NoError(t, lower.listener.Close())
		lower.sendNext()
		higher.sendNext()
		require.Equal(t, 1, higher.getCounts().failureCount)
		require.Empty(t, lower.getCounts().receivedIDs)
	})
}

func TestStalledDirectionDoesNotStopTheOther(t *testing.T) {
	sockettest.Run(t, func(t *testing.T) {
		lower, higher := startLinkedPair(t)
		lower.enableDuplex()
		higher.sendNext()
		lower.sendNext()
		higher.isSendBlocked.Store(true)
		higher.sendNext()
		lower.sendNext()
		require.Len(t, lower.getCounts().receivedIDs, 1)
		require.Len(t, higher.getCounts().receivedIDs, 2)
		higher.isSendBlocked.Store(false)
		requireDelivery(t, lower, higher, 1)
	})
}

func TestBothEndsReportTheLossOfTheSharedConnection(t *testing.T) {
	sockettest.Run(t, func(t *testing.T) {
		lower, higher := startLinkedPair(t)
		lower.enableDuplex()
		higher.enableDuplex()
		lower.sendNext()
		higher.sendNext()
		higher.events.Call(func() { higher.inbound[0].Close() })
		time.Sleep(time.Second)
		for _, n := range []*linkedNode{higher, lower} {
			n.events.Call(func() { n.failureCount-- })
			n.sendNext()
		}
		requireDelivery(t, lower, higher, 1)
	})
}
