package sockettest_test

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

func openPair(t *testing.T) (dialed *sockettest.Conn, accepted net.Conn) {
	listener := porttest.OpenListener(t)
	conn, err := sockettest.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	return conn.(*sockettest.Conn), accepted
}

func TestFullBufferBlocksUntilTheDeadlineAndHalfCloseKeepsTheBytes(t *testing.T) {
	sockettest.Run(t, func(t *testing.T) {
		dialed, accepted := openPair(t)
		stopwatch := clock.Start()
		require.NoError(t, dialed.SetWriteDeadline(time.Now().Add(time.Hour)))
		writtenCount, err := dialed.Write(make([]byte, 8<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Positive(t, writtenCount)

		require.NoError(t, dialed.CloseWrite())
		received, err := io.ReadAll(accepted)
		require.NoError(t, err)
		require.Len(t, received, writtenCount)

		go func() {
			_, err := accepted.Write(make([]byte, 8<<20))
			assert.NoError(t, err)
			assert.NoError(t, accepted.Close())
		}()
		received, err = io.ReadAll(dialed)
		require.NoError(t, err)
		require.Len(t, received, 8<<20)
		require.Equal(t, time.Hour, stopwatch.Now())
	})
}

func TestDeadlineAndCloseEndAPendingRead(t *testing.T) {
	sockettest.Run(t, func(t *testing.T) {
		dialed, accepted := openPair(t)
		results := make(chan error, 2)
		for _, conn := range []net.Conn{dialed, accepted} {
			go func() { _, err := conn.Read(make([]byte, 1)); results <- err }()
		}
		synctest.Wait()
		require.Empty(t, results)
		require.NoError(t, dialed.SetReadDeadline(time.Now()))
		require.ErrorIs(t, <-results, os.ErrDeadlineExceeded)
		require.NoError(t, accepted.Close())
		require.ErrorIs(t, <-results, net.ErrClosed)
	})
}

func TestDialIsRefusedWithoutAListener(t *testing.T) {
	sockettest.Run(t, func(t *testing.T) {
		address := porttest.ReserveAddress(t)
		for range 2 {
			_, err := sockettest.Dial(t.Context(), address)
			require.ErrorIs(t, err, syscall.ECONNREFUSED)
			listener := porttest.OpenListenerAt(t, address)
			_, err = sockettest.Dial(t.Context(), address)
			require.NoError(t, err)
			require.NoError(t, listener.Close())
			_, err = listener.Accept()
			require.ErrorIs(t, err, net.ErrClosed)
		}
	})
}
