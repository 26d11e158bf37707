package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (s *scenario) removeTable(node *sim.Node, file model.TableFile) {
	s.t.Helper()
	require.NoError(s.t, node.Disk.FS().Remove(getFirstSector(file).File))
}

func TestMissingTableDoesNotPreventARecovery(t *testing.T) {
	variants := map[string]bool{"the other disks are empty": true, "every disk lacks the table": false}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, wipesOthers bool) {
		kept, lost := s.writeTable(200), s.writeTable(10)
		file := s.getManifest().Files[0]
		s.stopNodes(s.a, s.b, s.c)
		for _, node := range s.Nodes {
			if s.removeTable(node, file); wipesOthers && node != s.a {
				node.Wipe()
			}
		}
		s.startNodes(s.a, s.b, s.c)
		s.Run(15 * time.Second)
		require.Len(s.t, s.getWriteSet(), model.ReplicaCount)
		kept = append(kept, s.writeTable(5)...)
		require.Equal(s.t, wire.StatusDamaged, s.Get(lost[0].Key).Response.Status)
		s.waitUntilHealthy()

		s.approveLostBlocks()
		s.requireAbsent(lost...)
		s.requireValues(kept...)
	})
}

func TestFormerCopySalvagesAMissingTable(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.missCheckpoints()
		files := s.getManifest().Files
		s.stopNodes(s.a, s.b)
		s.removeTable(s.a, files[len(files)-1])
		s.removeTable(s.b, files[len(files)-1])
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.startNodes(s.c)
		s.verifySalvage(s.c)
	})
}

// C has every write. It misses only the install entry that precedes the flush of the last ones.
func TestCopyThatMissedOnlyAnInstallEntrySalvages(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		s.writeKeys(200)
		s.dropBlockReplies(s.c)
		s.a.GetReplica(0).RequestCheckpoint()
		last := s.writeKeys(20)[19]
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.restoreNetwork()
		s.waitUntil("the first table is installed", func() bool { return !s.getManifest().IsEmpty() })
		s.writeTable(0)
		require.Equal(s.t, last.Response.Decree+1, s.getManifest().Position.Decree)
		s.damageBlock(s.getManifest().Files[0], 1)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)

		s.startNodes(s.c)
		s.verifySalvage(s.c)
	})
}

// The primary's fetch of the missing table awaits the silence of C, which outlasts a flush.
func TestTableMissingOnBothLiveCopiesStopsNoFlush(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(200)
		file := s.getManifest().Files[0]
		s.dropReplica(s.c)
		s.stopNodes(s.a, s.b)
		s.removeTable(s.a, file)
		s.removeTable(s.b, file)
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		writes = append(writes, s.writeKeys(5)...)
		last, primary := writes[len(writes)-1].Response.Decree, s.getServer().GetReplica(0)
		for start := s.Now(); primary.HasUnflushedWrites(last) && s.Now()-start < waitTimeout; {
			primary.RequestCheckpoint()
			s.Run(100 * time.Millisecond)
		}
		require.False(s.t, primary.HasUnflushedWrites(last))
		require.Equal(s.t, last+1, primary.GetLastDecree(), "the number of install entries is not 1")
		s.startNodes(s.c)
		s.verifySalvage(s.c)
		s.requireValues(writes...)
	})
}
