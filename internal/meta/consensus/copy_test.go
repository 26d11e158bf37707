package consensus

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

const copyAddress = "copy:7400"

// copiedGroup runs m0 and m1 in original, and m2 and a copy of m0 in moved. Only the copy dials the other side.
type copiedGroup struct {
	original, moved *testGroup
	copyConfig      Config
}

// prepareCopy starts every process but the copy, whose Config.Address is that of the original.
func prepareCopy(t *testing.T) *copiedGroup {
	c := &copiedGroup{original: startGroup(t, 3), moved: newGroup(t, 3)}
	c.original.waitForRecordedRuns()
	c.original.kill("m2")
	c.moved.disks["m2"], c.moved.history = c.original.disks["m2"], c.original.getHistory()
	c.moved.replaceFiles("m0", c.original.readDirectory("m0"), fileNames...)
	c.moved.start("m2")
	c.copyConfig = c.moved.createConfig("m0")
	c.copyConfig.Dial = func(ctx context.Context, peer, _ string) (net.Conn, error) {
		return map[string]*testGroup{"m1": c.original, "m2": c.moved}[peer].dial(ctx, "copy", peer)
	}
	return c
}

// runCopy starts the copy, and reports whether it joins within waitTimeout.
func (c *copiedGroup) runCopy() bool {
	c.moved.startWithConfig(c.copyConfig)
	time.Sleep(waitTimeout)
	return c.moved.getProcess("m0").hasJoined.Load()
}

func TestCopyAtAnotherAddressDoesNotJoinWhileAPeerIsSilent(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		c := prepareCopy(t)
		c.copyConfig.Address = copyAddress
		c.original.setIsolated("copy", true)
		for range 2 {
			require.False(t, c.runCopy())
			c.moved.requireNoLeader("address has changed from m0:7400 to " + copyAddress)
			c.moved.kill("m0")
			c.copyConfig.Listener = porttest.OpenListener(t)
		}
		c.original.commit("with the vote of the original")
	})
}

func TestRefusedCopyDoesNotJoinWhenThePeerBecomesSilent(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		c := prepareCopy(t)
		require.False(t, c.runCopy())
		c.original.setIsolated("copy", true)
		time.Sleep(waitTimeout)
		require.False(t, c.moved.getProcess("m0").hasJoined.Load())
	})
}

func TestCopyAtTheSameAddressStopsAtALateRefusal(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		c := prepareCopy(t)
		c.original.setIsolated("copy", true)
		require.True(t, c.runCopy(), "while the other peer is silent, a copy at the same address equals a restart")
		c.original.setIsolated("copy", false)
		c.moved.kill("m2") // A follower dials no peer until it campaigns.
		waitUntil(t, "the copy stops", func() bool { return c.moved.getProcess("m0").Err() != nil })
		require.ErrorIs(t, c.moved.getProcess("m0").Err(), errCopy)
		c.original.commit("with the vote of the original")
	})
}

func TestMovedMemberNeedsEveryPeerOnce(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startGroup(t, 3)
		startMoved := func() {
			config := g.createConfig("m0")
			config.Address = "moved:7400"
			g.startWithConfig(config)
		}
		g.kill(g.names...)
		startMoved()
		g.start("m2")
		g.requireNoLeader("address has changed")
		g.disks["m1"].Wipe()
		g.start("m1")
		g.commit("with a replacement of the absent member")
		g.waitForConvergence()

		g.kill(g.names...)
		startMoved()
		g.start("m2")
		g.commit("with a majority")
	})
}
