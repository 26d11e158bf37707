package resp

import (
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

// A TLS client can close with a close_notify alert alone, which any input that has not been decrypted may hide.
//
// Invariant: the inputQueue holds plaintext, so a read-ahead finds that alert as it finds a FIN.

// maxTailBytes bounds one call of decryptTail. It exceeds openWindowBytes and the buffers of a tls.Conn together.
const maxTailBytes = 128 << 10

// tlsInput is the TLS layer between a socket and its inputQueue.
type tlsInput struct {
	conn *tls.Conn
	// isReady is set once the handshake has ended, and isPolling while a read of conn must not block. inputQueue.mutex guards both.
	isReady, isPolling bool
	// drainedAt is the reading of clock.Now at which conn last had no further input.
	drainedAt atomic.Int64
}

// ciphertextSocket is a clientSocket as its tls.Conn reads it.
type ciphertextSocket struct{ *clientSocket }

func (s ciphertextSocket) Read(buffer []byte) (int, error) {
	if s.tls.isPolling {
		return s.pollSocket(buffer) // unix.EAGAIN is a temporary error, after which a tls.Conn stays usable.
	}
	return s.readSocket(buffer)
}

// plaintextSocket is a TLS connection that is read through its inputQueue.
type plaintextSocket struct {
	credentials.Conn
	client *clientSocket
}

func (s plaintextSocket) Read(buffer []byte) (int, error) { return s.client.Read(buffer) }

// startTLS returns the connection to use instead of s.
func (s *clientSocket) startTLS(config *tls.Config) net.Conn {
	s.tls = &tlsInput{conn: tls.Server(ciphertextSocket{s}, config)}
	return plaintextSocket{credentials.Conn{Conn: s.tls.conn}, s}
}

// pollTLS decrypts input without waiting for any. The caller holds inputQueue.mutex.
func (s *clientSocket) pollTLS(buffer []byte) int {
	now := clock.Now()
	s.tls.isPolling = true
	count, err := s.tls.conn.Read(buffer)
	s.tls.isPolling = false
	if errors.Is(err, unix.EAGAIN) {
		s.tls.drainedAt.Store(int64(now))
	} else if err != nil {
		s.presence.hasInputEnded.Store(true) // conn returns err again when Read gets there.
	}
	return count
}

// decryptTail reads ahead over input that is too short to hide a FIN. Beyond openWindowBytes, it leaves reservedBytes of memory free.
func (s *clientSocket) decryptTail(reservedBytes int64) {
	buffer := make([]byte, 512)
	for total := 0; total < maxTailBytes && (s.input.byteCount.Load() < openWindowBytes || s.canReadAhead(reservedBytes)); {
		count := s.queueInput(buffer)
		if count == 0 {
			return
		}
		total += count
	}
}

// mayHideAlert reports whether a close_notify may have been waiting for longer than confirmationLifetime.
func (s *clientSocket) mayHideAlert(now time.Duration) bool {
	return s.tls != nil && !s.watch.isAwaitingInput.Load() && now-time.Duration(s.tls.drainedAt.Load()) > confirmationLifetime
}
