package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The processes crash with a pending install, whose table has a bad block on A. A returns alone.
func TestLoneReaderWithADamagedPendingInstall(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		writes := s.writeKeys(20)
		s.a.GetReplica(0).RequestCheckpoint()
		s.waitUntil("the primary has switched", func() bool { return !s.getManifest().IsEmpty() })
		file := s.getManifest().Files[0]
		s.killNodes(s.a, s.b, s.c)
		s.damageSector(s.a, getFirstSector(file), fault.ModeZero)
		s.startNodes(s.a)
		require.True(s.t, s.a.GetReplica(0).GetManifest().IsEmpty(), "the install is pending")
		s.waitForReader(s.a)
		s.requireValues(writes...)
		s.Run(10 * time.Second)
		s.requireValues(writes...)
		s.startNodes(s.b, s.c)
		s.waitUntilHealthy()
		s.Run(10 * time.Second)
		for _, node := range s.Nodes {
			require.False(s.t, node.GetReplica(0).GetManifest().IsEmpty())
		}
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		require.Empty(s.t, s.listQuarantine())
		s.verifyLosslessRecovery()
	})
}
