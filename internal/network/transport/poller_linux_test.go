package transport

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
)

func newTestPoller(t *testing.T) *Poller {
	poller, err := NewPoller()
	require.NoError(t, err)
	t.Cleanup(poller.Close)
	return poller
}

func startPolling(t *testing.T, poller *Poller, timeout time.Duration) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for poller.WaitForInput() {
			poller.WakeSockets(timeout)
		}
	}()
	t.Cleanup(func() {
		poller.SetInterrupted(true)
		<-done
	})
}

// connectPolledSocket returns both ends of a loopback connection.
func connectPolledSocket(t *testing.T, poller *Poller) (polled, plain net.Conn) {
	listener, err := net.Listen("tcp", porttest.ReserveAddress(t))
	require.NoError(t, err)
	defer listener.Close()
	plain, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = plain.Close() })
	polled, err = NewQuota(1).LimitListener(listener).Accept()
	require.NoError(t, err)
	poller.adoptConn(polled)
	require.IsType(t, &polledSocket{}, polled.(*QuotaConn).Socket)
	return polled, plain
}

func TestPolledSocketsEchoEveryByteAndSeeTheEnd(t *testing.T) {
	poller := newTestPoller(t)
	startPolling(t, poller, time.Millisecond)
	var group errgroup.Group
	for _, chunkSize := range []int{1, 100, 5000, 100_000} {
		polled, plain := connectPolledSocket(t, poller)
		sent := make([]byte, 200*chunkSize)
		_, _ = rand.Read(sent)
		group.Go(func() error {
			defer polled.Close()
			_, err := io.Copy(polled, polled)
			return err
		})
		group.Go(func() error {
			for chunk := range slices.Chunk(sent, chunkSize) {
				if _, err := plain.Write(chunk); err != nil {
					return err
				}
			}
			return plain.(Socket).CloseWrite()
		})
		received, err := io.ReadAll(plain)
		require.NoError(t, err)
		require.True(t, bytes.Equal(sent, received), "chunks of %d bytes", chunkSize)
	}
	require.NoError(t, group.Wait())
	require.Zero(t, poller.activeCount.Load())
}

func TestPolledSocketLosesNoWakeUp(t *testing.T) {
	poller := newTestPoller(t)
	startPolling(t, poller, time.Hour)
	polled, plain := connectPolledSocket(t, poller)
	go func() { _, _ = io.Copy(polled, polled) }()
	for range 3000 {
		_, err := plain.Write([]byte{1})
		require.NoError(t, err)
		_, err = plain.Read([]byte{0})
		require.NoError(t, err)
	}
}

func TestCloseEndsBlockedCallsOfAPolledSocket(t *testing.T) {
	polled, plain := connectPolledSocket(t, newTestPoller(t))
	results := make(chan error)
	for _, call := range []func([]byte) (int, error){polled.Read, polled.Write} {
		go func() {
			_, err := call(make([]byte, 64<<20))
			results <- err
		}()
	}
	_, err := plain.Read([]byte{0})
	require.NoError(t, err)
	require.NoError(t, polled.Close())
	require.ErrorIs(t, <-results, net.ErrClosed)
	require.ErrorIs(t, <-results, net.ErrClosed)
}
