package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func newTestLink(t *testing.T, endpoint *Endpoint, address string) (*Link, chan struct{}) {
	failures := make(chan struct{}, 16)
	link := endpoint.NewLink("n1", address, ChannelLive, func() { failures <- struct{}{} })
	t.Cleanup(link.Close)
	return link, failures
}

func TestLinkReportsCrashWhileIdleAndRedials(t *testing.T) {
	sockettest.Run(t, testLinkReportsCrashWhileIdleAndRedials)
}

func testLinkReportsCrashWhileIdleAndRedials(t *testing.T) {
	server := startServer(t, porttest.ReserveAddress(t))
	link, failures := newTestLink(t, dialingEndpoint, server.address)
	for id := range uint64(100) {
		link.Send(newMessage(id, 10))
	}
	receiver := NewConn(receiveElement(t, server.accepted))
	for id := range uint64(100) {
		require.Equal(t, id, receiveRequest(t, receiver).ID)
	}
	require.NoError(t, server.listener.Close())
	receiver.Close()
	receiveElement(t, failures)

	link.Send(newMessage(100, 10))
	receiveElement(t, failures)

	server = startServer(t, server.address)
	link.Send(newMessage(101, 10))
	require.EqualValues(t, 101, receiveRequest(t, NewConn(receiveElement(t, server.accepted))).ID)
	require.Empty(t, failures)
}

func TestLinkResetAndCloseAreSilent(t *testing.T) {
	sockettest.Run(t, testLinkResetAndCloseAreSilent)
}

func testLinkResetAndCloseAreSilent(t *testing.T) {
	server := startServer(t, porttest.ReserveAddress(t))
	link, failures := newTestLink(t, dialingEndpoint, server.address)
	for id, disconnect := range []func(){link.Reset, link.Close} {
		link.Send(newMessage(uint64(id), 10))
		receiver := NewConn(receiveElement(t, server.accepted))
		require.EqualValues(t, id, receiveRequest(t, receiver).ID)
		disconnect()
		_, err := receiver.Receive()
		require.Error(t, err)
	}
	link.Send(newMessage(2, 10))
	require.Nil(t, link.conn)
	require.Empty(t, failures)
}

func TestLinkReportsPeerThatNeverAnswersHandshake(t *testing.T) {
	sockettest.Run(t, testLinkReportsPeerThatNeverAnswersHandshake)
}

func testLinkReportsPeerThatNeverAnswersHandshake(t *testing.T) {
	listener := porttest.OpenListener(t)
	defer listener.Close()
	link, failures := newTestLink(t, dialingEndpoint, listener.Addr().String())
	link.Send(newMessage(0, 10))
	receiveElement(t, failures)
}

func TestLinkReportsPeerThatNeverReads(t *testing.T) {
	t.Parallel()
	server := startServer(t, porttest.ReserveAddress(t))
	link, failures := newTestLink(t, dialingEndpoint, server.address)
	link.Send(newMessage(0, MaxQueuedBytes/2))
	receiveElement(t, failures)
}
