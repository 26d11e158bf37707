package incident

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/server"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// quarantineFlushedDelete approves the loss of a delete that a and b have flushed, and returns its key.
func (s *scenario) quarantineFlushedDelete() (string, *api.Loss) {
	key := s.writeTable(2)[0].Key
	s.dropReplica(s.c)
	s.deleteKey(key)
	s.writeTable(20) // It is merged with the first table.
	s.cutPower(s.a, s.b)
	s.startNodes(s.c)
	loss := s.requireUnproven(s.a, s.b).Loss
	s.approveLoss(0, loss)
	s.startNodes(s.a, s.b)
	s.waitUntilHealthy()
	return key, loss
}

func TestQuarantineExportsAFlushedDelete(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		key, loss := s.quarantineFlushedDelete()
		items := s.listQuarantine()
		require.Len(s.t, items, 2)
		for _, item := range items {
			require.Less(s.t, item.GetLastErasedDecree(), loss.FirstDecree)
			require.True(s.t, slices.ContainsFunc(s.exportFirstPage(item).Writes, func(write api.QuarantinedWrite) bool {
				return string(write.Key) == key && write.Operation == api.OperationDelete && write.TableDecree >= loss.FirstDecree
			}))
		}
	})
}

func TestMergesEraseDeletesOnceEveryCopyHasThem(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		key := s.writeKey().Key
		s.dropReplica(s.c)
		s.deleteKey(key)
		s.writeTable(2)
		require.EqualValues(s.t, 1, s.getManifest().ErasedBelow)
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.writeTable(20)
		require.Greater(s.t, s.getManifest().ErasedBelow, model.Decree(1))
	})
}

func TestQuarantineOfASlowDiskIsPolledUntilItIsRead(t *testing.T) {
	const stallDuration = 4 * time.Second
	runScript(t, sim.Options{}, func(s *scenario) {
		s.quarantineCheckpoint()
		request := &api.Request{TaskID: 1 << 40, Nodes: getNames(s.a), Partition: new(model.PartitionID(0))}
		pollList := func() api.QuarantineList {
			list, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.QuarantineList, error)) {
				leader.PollQuarantineList(request, done)
			})
			require.NoError(s.t, err)
			return list
		}
		s.a.StallDisk(stallDuration)
		require.Equal(s.t, request.Nodes, pollList().Pending)
		items := pollList().Items
		require.Len(s.t, items, 1)
		*request.Partition = 1
		require.Empty(s.t, pollList().Items)

		request = &api.Request{TaskID: 2 << 40, Node: items[0].Node, Name: items[0].Name}
		s.a.StallDisk(stallDuration)
		for _, isPending := range []bool{true, false} {
			page, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.QuarantinePage, error)) {
				leader.PollQuarantinePage(request, done)
			})
			require.NoError(s.t, err)
			require.Equal(s.t, isPending, page.IsPending)
			require.Equal(s.t, isPending, len(page.Writes) == 0)
		}
	})
}

// exportDisk returns the error of an offline export of stopped.
func (s *scenario) exportDisk(stopped *sim.Node) error {
	_, err := node.Inspect(stopped.Disk.FS(), node.InspectOptions{
		OpenHighWaterMark: func(model.Identity) (node.HighWaterMark, error) { return server.OpenHighWaterMark(s.t.TempDir(), true) },
		Exporter:          &node.Exporter{Visit: func(*node.ExportPage) error { return nil }},
	})
	return err
}

func TestOfflineExportFailsOnceAMergeHasErasedADelete(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		key := s.writeTable(2)[0].Key
		s.dropReplica(s.c)
		s.deleteKey(key)
		s.writeTable(20)
		s.stopNodes(s.b)
		require.NoError(s.t, s.exportDisk(s.b), "the tables keep the delete")
		s.startNodes(s.b, s.c)
		s.waitUntilHealthy()
		s.writeTable(40)
		s.waitUntil("B has the merged table", func() bool { return s.b.GetReplica(0).GetManifest().ErasedBelow > 1 })
		s.stopNodes(s.b)
		require.ErrorContains(s.t, s.exportDisk(s.b), "erased deletes from the tables of partition 0 through decree")
	})
}

func TestOfflineExportOfTableFormat1NamesErasedDeletes(t *testing.T) {
	runScript(t, sim.Options{WritesTableFormat1: true}, func(s *scenario) {
		s.quarantineFlushedDelete()
		s.stopNodes(s.a)
		require.ErrorContains(s.t, s.exportDisk(s.a), "erased deletes from the tables of quarantine item")
	})
}

func TestDeletesForAnAbsentCopyAreBoundedAcrossPrimaries(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.dropReplica(s.c)
		for round := range 4 { // Each has 300 kB of keys.
			for index := range 75 {
				s.deleteKey(fmt.Sprintf("%d-%-4000d", round, index))
			}
			s.runTask(wire.TaskCheckpoint)
			require.Equal(s.t, round < 3, s.getManifest().KeepsDeletes, "round %d", round)
			s.stopNodes(s.a, s.b)
			s.startNodes(s.a, s.b)
			s.writeKey()
		}
	})
}

func TestDeletesAreNotKeptWhileABackupLacksSpace(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.SetValueSize(20_000)
		writes := s.writeKeys(30)
		s.runTask(wire.TaskCheckpoint)
		s.dropReplica(s.c)
		s.waitForIdleDisks()
		freeBytes := s.getManifest().GetSize() / 8
		var limitSpace func() // It also takes the space of the log that the backup reclaims.
		limitSpace = func() {
			s.b.Disk.SetFreeBytes(&freeBytes)
			s.After(time.Millisecond, limitSpace)
		}
		limitSpace()
		s.Run(time.Second)
		for _, write := range writes[:2] { // A backup reports its space with each checkpoint.
			s.deleteKey(write.Key)
			s.runTask(wire.TaskCheckpoint)
		}
		require.False(s.t, s.getManifest().KeepsDeletes)
	})
}
