package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// An approved loss of decrees removes the install entry of A's checkpoint, so no backup has its table or a pending
// install. The table then loses a block, and each flush of A keeps that table.
func TestLostBlockOfAnInheritedTableDoesNotBlockFlushes(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		writes := s.writeKeys(60)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.writeTable(0)
		file := s.getManifest().Files[0]
		s.waitForIdleDisks()
		s.cutPower(s.a, s.b)
		s.b.Wipe()
		s.startNodes(s.c)
		s.requireStaysDead()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitForReader(s.c)
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.c.Kill()
		s.waitUntil("a is the primary", func() bool { return getRole(s.a) == model.RolePrimary })
		require.Contains(s.t, s.getManifest().Files, file)
		require.True(s.t, s.b.GetReplica(0).GetManifest().IsEmpty())

		s.dropDonations()
		s.damageSector(s.a, getFirstSector(file), fault.ModeZero)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		write := s.writeKey()
		s.a.GetReplica(0).RequestCheckpoint()
		s.waitUntil("the flush is installed", func() bool { return !s.a.GetReplica(0).HasUnflushedWrites(write.Response.Decree) })

		s.restoreNetwork()
		s.waitForSalvage(s.b) // B has the keys of the lost block in its log.
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.requireValues(append(writes, write)...)
	})
}
