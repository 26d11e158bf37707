package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

// repeatStart starts and kills the member name until it has run more often than memberState.Runs can hold.
func (g *testGroup) repeatStart(name string) {
	for range 2 * maxRunCount {
		g.start(name)
		time.Sleep(contradictionTimeout / 2)
		g.kill(name)
	}
}

// restoreKnownToAllPeers returns a stopped group in which every peer has recorded a run that the disk of m0 lacks.
func restoreKnownToAllPeers(t *testing.T) *testGroup {
	g := startGroup(t, 3)
	g.kill("m0")
	image := g.disks["m0"].Snapshot()
	g.start("m0")
	g.commit("second")
	g.waitForConvergence()
	g.waitForRecordedRuns()
	g.kill(g.names...)
	g.disks["m0"].Restore(image)
	return g
}

// checkDiskWithPeer starts the members name and peer, and returns the status of name's disk after their handshake.
func (g *testGroup) checkDiskWithPeer(name, peer string) diskStatus {
	g.start(name, peer)
	time.Sleep(pollTimeout)
	return g.getProcess(name).state.getSaved().Disk
}

func TestRestoredDiskIsDetectedAfterACrashLoop(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := restoreKnownToAllPeers(t)
		g.repeatStart("m0")
		require.Equal(t, diskStale, g.checkDiskWithPeer("m0", "m2"))
		require.Less(t, len(g.getProcess("m0").state.getSaved().Runs), maxRunCount, "a run that met no peer is not kept")
		g.requireNoLeader(needsAllPeers)
		g.start("m1")
		g.commit("after the recovery")
		g.waitForConvergence()
	})
}

func TestIntactDiskStaysValidAfterACrashLoop(t *testing.T) {
	t.Parallel()
	for description, runningPeers := range map[string][]string{"no peer": nil, "one peer": {"m1"}} {
		t.Run(description, func(t *testing.T) {
			sockettest.Run(t, func(t *testing.T) {
				g := startGroup(t, 3)
				g.waitForRecordedRuns()
				g.kill(g.names...)
				g.start(runningPeers...)
				g.repeatStart("m0")
				g.kill(runningPeers...)
				g.repeatStart("m0")
				require.Equal(t, diskValid, g.checkDiskWithPeer("m0", "m2"))
				g.kill("m0", "m2")
				require.Equal(t, diskValid, g.checkDiskWithPeer("m0", "m1"))
				g.commit("with the vote of m0")
			})
		})
	}
}

func TestRestoredDiskIsDetectedAfterACrashLoopWithAnOutdatedPeer(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startGroup(t, 5)
		g.waitForRecordedRuns()
		g.kill("m0", "m1")
		image := g.disks["m0"].Snapshot()
		g.start("m0")
		g.commit("second")
		g.waitForConvergence()
		g.waitForRecordedRuns()
		g.kill(g.getOthers("m1")...)
		g.disks["m0"].Restore(image)
		g.start("m1")
		g.repeatStart("m0")
		require.Equal(t, diskStale, g.checkDiskWithPeer("m0", "m2"), "m2 has recorded a run that the disk of m0 lacks")
		require.LessOrEqual(t, len(g.getProcess("m0").state.getSaved().Runs), maxRunCount+1)
	})
}
