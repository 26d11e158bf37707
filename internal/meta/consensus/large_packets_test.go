package consensus

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

// smallPacketStream stalls like a TCP connection at its first write above an MTU, while isLimited returns true.
type smallPacketStream struct {
	net.Conn
	isLimited func() bool
	isStalled bool
}

func (s *smallPacketStream) Write(data []byte) (int, error) {
	if s.isStalled = s.isStalled || len(data) > 1500 && s.isLimited(); s.isStalled {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

// startGroupWithMTUFault returns a group, and the name of the member whose links lose large packets.
func startGroupWithMTUFault(t *testing.T) (*testGroup, *atomic.Value) {
	g, limited := newGroup(t, 3), new(atomic.Value)
	for _, name := range g.names {
		config := g.createConfig(name)
		dial := config.Dial
		config.Dial = func(ctx context.Context, peer, address string) (net.Conn, error) {
			stream, err := dial(ctx, peer, address)
			if err != nil {
				return nil, err
			}
			return &smallPacketStream{Conn: stream, isLimited: func() bool { return limited.Load() == name || limited.Load() == peer }}, nil
		}
		g.startWithConfig(config)
	}
	g.commit("first")
	g.waitForConvergence()
	return g, limited
}

func TestLeaderThatLosesLargePacketsHandsOver(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g, limited := startGroupWithMTUFault(t)
		leader, term := g.waitForLeader()
		limited.Store(leader.config.Name)
		leader.Propose(term, make([]byte, 4000))
		g.waitForTermAfter(term)
		require.NotEqual(t, leader.config.Name, g.commit(strings.Repeat("x", 4000)))
		require.Contains(t, g.getLogText(), "check the MTU")
	})
}

func TestFollowerThatLosesLargePacketsEndsNoLeadership(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g, limited := startGroupWithMTUFault(t)
		leader, term := g.waitForLeader()
		limited.Store(g.getOthers(leader.config.Name)[0])
		time.Sleep(time.Minute)
		require.Equal(t, term, leader.machine.getLeaderTerm())
	})
}
