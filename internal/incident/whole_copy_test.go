package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/fault"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/sim"
)

// C has the writes in its log and misses their checkpoint, whose first block then goes bad on A and B.
func TestReturningCopyRebuildsABlockThatIsLostOnTheOthers(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(1024)
		s.writeKeys(20)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.runTask(proto.TaskCheckpoint)
		s.waitForIdleDisks()
		for _, node := range []*sim.Node{s.a, s.b} {
			s.damageSector(node, s.listSectors(node, "tables/")[0], fault.ModeFlip)
		}
		require.Positive(s.t, s.runTask(proto.TaskScrub).BlocksUnrepairable)

		s.startNodes(s.c)
		s.waitUntil("c is the primary", func() bool { return s.c.GetReplica(0).GetRole() == proto.RolePrimary })
		s.Run(s.Config.Settings.Lease)
		require.Zero(s.t, s.runTask(proto.TaskScrub).BlocksUnrepairable)
		s.verifyLosslessRecovery()
	})
}
