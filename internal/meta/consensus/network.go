package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	rpcTimeout = 5 * time.Second
	// snapshotBytesPerTimeout extends the timeout of a snapshot transfer by rpcTimeout for each such amount.
	snapshotBytesPerTimeout = 8 << 20
	// progressUnitSize is the amount that a stream must send within rpcTimeout.
	progressUnitSize = 64 << 10
	// pooledStreamCount covers replication, heartbeats, leadership confirmation and the saving of commits.
	pooledStreamCount = 4
	minRetryDelay     = 2 * time.Millisecond
	// urgentRetryDelay bounds the delay of retries that the group's next leader waits for.
	urgentRetryDelay = 40 * time.Millisecond
	// backgroundRetryDelay bounds the delay of a leader's retries to a member that is down.
	backgroundRetryDelay = 200 * time.Millisecond
)

// retryUntil calls attempt until it returns true, and returns false if ctx ends first. The delay grows
// with the elapsed time, so it adds at most an eighth to the wait for a member that is starting.
func retryUntil(ctx context.Context, maxDelay time.Duration, attempt func() bool) bool {
	for start := time.Now(); !attempt(); {
		if sleep.ForDuration(ctx, min(minRetryDelay+time.Since(start)/8, maxDelay)) != nil {
			return false
		}
	}
	return true
}

// newNetwork returns the library's RPC layer over streams that have passed the handshake. It serves the
// streams from accepted, which may be nil. It and its streams are closed when ctx ends.
func (m *Member) newNetwork(ctx context.Context, accepted <-chan net.Conn) *raft.NetworkTransport {
	network := raft.NewNetworkTransport(streamLayer{ctx, m, accepted}, pooledStreamCount, rpcTimeout, m.newLibraryLogWriter())
	network.TimeoutScale = snapshotBytesPerTimeout
	context.AfterFunc(ctx, func() { network.Close() })
	return network
}

// newLibraryLogWriter passes the library's lines on at debug level: it reports every retry as an error.
func (m *Member) newLibraryLogWriter() io.Writer {
	return slog.NewLogLogger(m.config.Logger.Handler(), slog.LevelDebug).Writer()
}

// acceptStreams answers handshakes until the member stops, and passes on the streams that carry RPCs.
func (m *Member) acceptStreams(accepted chan<- net.Conn) {
	for {
		connection, err := m.config.Listener.Accept()
		if err != nil {
			m.cancel(fmt.Errorf("accept a Raft stream: %w", err))
			return
		}
		m.goroutines.Go(func() {
			stream := closeWithContext(m.ctx, connection)
			timer := time.AfterFunc(rpcTimeout, func() { stream.Close() })
			haveAllJoined, err := m.answerGreeting(stream)
			timer.Stop()
			if errors.Is(err, errRefused) {
				m.peerWarnings.Do(func() { m.config.Logger.Warn("Raft handshake failed", "error", err) })
			} else if err != nil {
				m.config.Logger.Debug("Raft handshake failed", "error", err)
			}
			if err != nil || !haveAllJoined {
				stream.Close()
				return
			}
			select {
			case accepted <- stream:
			case <-m.ctx.Done():
			}
		})
	}
}

// streamLayer implements raft.StreamLayer. Addresses are results of getTarget.
type streamLayer struct {
	ctx      context.Context
	member   *Member
	accepted <-chan net.Conn
}

func (l streamLayer) Accept() (net.Conn, error) {
	select {
	case stream := <-l.accepted:
		return stream, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l streamLayer) Close() error { return nil }

func (l streamLayer) Addr() net.Addr { return memberAddress(l.member.getServerID()) }

func (l streamLayer) Dial(target raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	peer, address, _ := strings.Cut(string(target), " ")
	stream, result, err := l.member.dialAddress(l.ctx, peer, address, purposeRaft)
	if err == nil && !result.haveAllJoined {
		stream.Close()
		return nil, fmt.Errorf("member %q has not joined the group", peer)
	} else if err != nil {
		return nil, err
	}
	return &progressStream{Conn: stream}, nil
}

// progressStream extends the deadline of an RPC for as long as its request is being sent, so that neither the size of
// a snapshot or an entry nor a slow link can make every attempt time out.
type progressStream struct {
	net.Conn
	deadline time.Time
}

func (s *progressStream) SetDeadline(deadline time.Time) error {
	s.deadline = deadline
	return s.Conn.SetDeadline(deadline)
}

func (s *progressStream) Write(data []byte) (count int, err error) {
	for count < len(data) && err == nil {
		var length int
		length, err = s.Conn.Write(data[count:min(len(data), count+progressUnitSize)])
		count += length
		if extended := time.Now().Add(rpcTimeout); err == nil && extended.Sub(s.deadline) > rpcTimeout/10 {
			err = s.SetDeadline(extended)
		}
	}
	return count, err
}

type memberAddress string

func (a memberAddress) Network() string { return "member" }

func (a memberAddress) String() string { return string(a) }

// contextStream is a connection that is also closed when a context ends.
type contextStream struct {
	net.Conn
	unregister func() bool
}

func closeWithContext(ctx context.Context, connection net.Conn) net.Conn {
	return contextStream{connection, context.AfterFunc(ctx, func() { connection.Close() })}
}

func (s contextStream) Close() error {
	s.unregister()
	return s.Conn.Close()
}
