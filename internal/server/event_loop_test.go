package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A contended eventLoop flushes once in maxBatchLength events. If one batch has the confirmation of an entry and the commit of the
// next, the holders learn of a confirmation that the leader has not applied, and report it. The leader runs in a simulated cluster.
func TestContendedEventLoopDoesNotHaltTheLeader(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(sim.Options{Nodes: 4})
	defer cluster.Close()
	require.True(t, cluster.RunUntil(time.Minute, cluster.IsHealthy))
	leader := cluster.GetLeader()
	loop := &eventLoop{flush: leader.Flush}
	loop.waitingCount.Add(1) // Another event is always waiting.
	cluster.SetLeaderEventLoop(loop.run)
	proposeEntry := func(minutes int) {
		loop.run(func() {
			leader.SetSettings([]string{fmt.Sprintf("replace_after=%dm", minutes)}, func(api.Settings, error) {})
		})
		for loop.batchLength > 0 {
			loop.run(func() {})
		}
	}

	unappliedReportCount := 0
	cluster.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
		if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && heartbeat.Disk.Confirmed.IsAfter(leader.GetState().Applied) {
			unappliedReportCount++
		}
		return sim.Deliver
	}
	for round := range 20 {
		cluster.HoldCommits(true)
		proposeEntry(10 + 2*round)
		proposeEntry(11 + 2*round)
		cluster.CommitProposal()
		cluster.Run(20 * time.Millisecond)
		cluster.HoldCommits(false)
		cluster.Run(time.Second)
		require.Empty(t, cluster.GetState().Rollback)
	}
	require.NoError(t, cluster.Err())
	require.Positive(t, unappliedReportCount)
}

func TestEventsThatHaveWaitedForAFlushShareTheNext(t *testing.T) {
	const waitingCount = 10 * maxBatchLength
	flushCount := 0
	loop := &eventLoop{flush: func() { flushCount++ }}
	loop.waitingCount.Add(waitingCount)
	for range maxBatchLength + waitingCount {
		loop.run(func() {})
	}
	require.Equal(t, 2, flushCount)
}
