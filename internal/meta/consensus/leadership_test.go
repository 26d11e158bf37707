package consensus

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

// delayedLinks controls the streams that one member dials.
type delayedLinks struct {
	// responseGate holds responses that have arrived, while it is locked.
	responseGate  channelMutex
	heldCount     atomic.Int64
	dropsRequests atomic.Bool
}

type delayedStream struct {
	net.Conn
	links *delayedLinks
}

func (s delayedStream) Read(buffer []byte) (int, error) {
	length, err := s.Conn.Read(buffer)
	s.links.heldCount.Add(1)
	s.links.responseGate.Lock()
	defer s.links.responseGate.Unlock()
	s.links.heldCount.Add(-1)
	return length, err
}

func (s delayedStream) Write(data []byte) (int, error) {
	if s.links.dropsRequests.Load() {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func TestResponsesInFlightDoNotConfirmLeadership(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testResponsesInFlightDoNotConfirmLeadership)
}

func testResponsesInFlightDoNotConfirmLeadership(t *testing.T) {
	g := newGroup(t, 3)
	linksByName := map[string]*delayedLinks{}
	for _, name := range g.names {
		links, config := &delayedLinks{}, g.createConfig(name)
		config.Dial = func(ctx context.Context, peer, _ string) (net.Conn, error) {
			stream, err := g.dial(ctx, name, peer)
			return delayedStream{stream, links}, err
		}
		linksByName[name] = links
		g.startWithConfig(config)
	}
	g.commit("first")
	g.waitForConvergence()
	leader, term := g.waitForLeader()
	links, active := linksByName[leader.config.Name], leader.Member.machine.active.Load()
	getRequestCount := func() uint64 {
		active.mutex.Lock()
		defer active.mutex.Unlock()
		return active.requestCount
	}

	links.responseGate.Lock()
	go leader.ConfirmLeadership(term)
	waitUntil(t, "responses to both kinds of heartbeat are held", func() bool {
		return links.heldCount.Load() >= 4 || active.ctx.Err() != nil
	})
	links.dropsRequests.Store(true)
	requestCount, results := getRequestCount(), make(chan bool, 1)
	go func() { results <- leader.ConfirmLeadership(term) }()
	waitUntil(t, "the second call has begun", func() bool { return getRequestCount() > requestCount || len(results) > 0 })
	links.responseGate.Unlock()
	require.False(t, <-results)
}

func TestConfirmLeadershipDoesNotWaitForADisk(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startGroup(t, 3)
		leader, term := g.waitForLeader()
		for _, process := range g.getProcesses() {
			process.log.writeMutex.Lock()
			defer process.log.writeMutex.Unlock()
		}
		leader.Propose(term, []byte("blocked"))
		for range 100 {
			require.True(t, leader.ConfirmLeadership(term))
		}
		require.False(t, leader.ConfirmLeadership(term+1))
		require.False(t, g.getProcess(g.getOthers(leader.config.Name)[0]).ConfirmLeadership(term))
	})
}
