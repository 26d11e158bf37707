package incident

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// loseSparseBlock loses a block of a table of few updates, whose range spans many keys of the older table. It returns
// the last write of each key.
func (s *scenario) loseSparseBlock() (readable, damaged []*sim.Call) {
	s.t.Helper()
	writes := s.writeTable(400)
	for index := 0; index < len(writes); index += 20 {
		writes[index] = s.putKey(writes[index].Key)
	}
	s.writeTable(0)
	require.Len(s.t, s.getManifest().Files, 2)
	s.damageBlock(s.getManifest().Files[0], 1)
	require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
	for _, write := range writes {
		if s.Get(write.Key).Response.Status == wire.StatusDamaged {
			damaged = append(damaged, write)
		} else {
			readable = append(readable, write)
		}
	}
	require.NotEmpty(s.t, damaged)
	require.Less(s.t, len(damaged), 20)
	return readable, damaged
}

func TestCompactionKeepsTheReadableKeysOfALostRange(t *testing.T) {
	t.Parallel()
	for _, format := range []int{1, 2} {
		t.Run(fmt.Sprint("format=", format), func(t *testing.T) {
			runScript(t, sim.Options{WritesTableFormat1: format == 1, Configure: keepEntriesInLog}, func(s *scenario) {
				readable, damaged := s.loseSparseBlock()
				for range 8 {
					s.writeTable(100)
				}
				s.Run(2 * observationPeriod)
				s.requireValues(readable...)
				s.requireAbsent(&sim.Call{Key: damaged[0].Key + "-unwritten"})
				require.Equal(s.t, wire.StatusDamaged, s.Get(damaged[0].Key).Response.Status)
			})
		})
	}
}

func TestApprovalKeepsTheReadableKeysOfALostRange(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		readable, damaged := s.loseSparseBlock()
		s.dropReplica(s.c)
		s.approveLostBlocks()
		s.requireValues(readable...)
		s.requireAbsent(damaged...)

		s.continueFromC()
		s.requireValues(readable...)
		s.requireAbsent(damaged...)
	})
}

func TestApprovalUsesTheFilterOfTableFormat1(t *testing.T) {
	runScript(t, sim.Options{WritesTableFormat1: true, Configure: keepEntriesInLog}, func(s *scenario) {
		readable, damaged := s.loseSparseBlock()
		s.Run(observationPeriod)
		s.approveLostBlocks()
		s.requireValues(readable...)
		s.requireAbsent(damaged...)
	})
}

// continueFromC destroys A and B, and approves the stale copy C, which then serves alone.
func (s *scenario) continueFromC() {
	s.t.Helper()
	s.a.Wipe()
	s.b.Wipe()
	s.startNodes(s.c)
	s.requireStaysDead()
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.waitForReader(s.c)
}

// storeDeletionsOfVersion2 removes the fields that cluster version 2 lacked from each deletion that a primary requests.
func (s *scenario) storeDeletionsOfVersion2() {
	interceptMessages(s, anyAddress, sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
		for index, change := range heartbeat.Changes {
			if d := change.Deletion; change.Kind == wire.ChangeDeletion && !d.IsRetroactive {
				heartbeat.Changes[index].Deletion = &model.Deletion{Sequence: d.Sequence, Blocks: d.Blocks, Checkpoint: d.Checkpoint, Through: d.Through}
			}
		}
		return false
	})
}

// A deletion of cluster version 2 has made the whole range absent. A copy that applies it later does the same.
func TestStoredDeletionKeepsItsWholeRangeAbsent(t *testing.T) {
	runScript(t, sim.Options{WritesTableFormat1: true, Configure: keepEntriesInLog}, func(s *scenario) {
		s.storeDeletionsOfVersion2()
		readable, _ := s.loseSparseBlock()
		s.dropReplica(s.c)
		s.approveLostBlocks()
		_, absent := s.splitByPresence(readable)
		require.NotEmpty(s.t, absent)

		s.continueFromC()
		s.requireAbsent(absent...)
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.waitUntil("the deletion is applied", func() bool { return s.getManifest().DeletionSequence == 1 })
		s.requireAbsent(absent...)
	})
}

// splitByPresence reads the key of each write.
func (s *scenario) splitByPresence(writes []*sim.Call) (present, absent []*sim.Call) {
	s.t.Helper()
	for _, write := range writes {
		read := s.Get(write.Key)
		if require.True(s.t, read.IsOK(), "read of %s: %+v", write.Key, read.Response); read.Response.Found {
			present = append(present, write)
		} else {
			absent = append(absent, write)
		}
	}
	return present, absent
}

// A table of one block has its filter in that block. The damage spares the filter, which has its own checksum.
func TestApprovalUsesAnIntactFilterInTheLostBlock(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(100)
		readable, damaged := writes[1:99], []*sim.Call{s.putKey(writes[0].Key), s.putKey(writes[99].Key)}
		s.writeTable(0)
		descriptor := s.getManifest().Files[0]
		require.Equal(s.t, descriptor.BlockSize, descriptor.Size)
		s.dropReplica(s.c)
		for _, node := range []*sim.Node{s.a, s.b} {
			file, err := node.Disk.FS().Open(getFirstSector(descriptor).File)
			require.NoError(s.t, err)
			_, err = file.WriteAt(make([]byte, 512), 0)
			require.NoError(s.t, errors.Join(err, file.Sync(), file.Close()))
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.approveLostBlocks()
		s.requireValues(readable...)
		s.requireAbsent(damaged...)
		s.requireDeletionOnC(readable, damaged)
	})
}

// requireDeletionOnC requires that C alone, and then its flush, deletes exactly the keys of deleted.
func (s *scenario) requireDeletionOnC(kept, deleted []*sim.Call) {
	s.t.Helper()
	s.continueFromC()
	s.requireValues(kept...)
	s.requireAbsent(deleted...)
	s.startNodes(s.a, s.b)
	s.waitUntilHealthy()
	s.waitUntil("the deletion is applied", func() bool { return s.getManifest().DeletionSequence == 1 })
	s.requireValues(kept...)
	s.requireAbsent(deleted...)
}

// C has the damaged table, and misses a later checkpoint as well as the deletion.
func TestOlderCheckpointWithTheTableAppliesADeletionExactly(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		readable, damaged := s.loseSparseBlock()
		s.dropReplica(s.c)
		s.writeTable(1)
		s.approveLostBlocks()
		s.requireDeletionOnC(readable, damaged)
	})
}
