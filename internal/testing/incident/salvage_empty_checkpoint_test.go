package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The checkpoint of c has no table, because every key was deleted. Its log has the writes of the lost block.
func TestCopyWithAnEmptyCheckpointSalvages(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		entries, _ := s.a.GetReplica(0).GetEntries()
		for _, entry := range entries[:initialWriteCount] {
			require.True(s.t, s.RouteRequest(wire.OperationDelete, string(entry.Key)).IsOK())
		}
		s.runTask(wire.TaskCheckpoint)
		require.True(s.t, s.c.GetReplica(0).GetManifest().IsEmpty())
		require.NotZero(s.t, s.c.GetReplica(0).GetManifest().Position.Decree)
		writes := s.writeKeys(3)
		s.dropReplica(s.c)
		s.runTask(wire.TaskCheckpoint)
		for _, member := range []*sim.Node{s.a, s.b} {
			s.damageSector(member, getFirstSector(s.getManifest().Files[0]), fault.ModeZero)
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.startNodes(s.c)
		s.waitUntil("the block is salvaged", func() bool { return len(s.a.GetReplica(0).GetEvidence(0, model.Member{}).LostBlocks) == 0 })
		s.requireValues(writes...)
	})
}
