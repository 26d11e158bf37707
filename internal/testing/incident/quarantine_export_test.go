package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestQuarantineExportsAFlushedDelete(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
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
		items := s.listQuarantine()
		require.Len(s.t, items, 2)
		for _, item := range items {
			require.Less(s.t, item.GetLastErasedDecree(), loss.FirstDecree)
			require.True(s.t, slices.ContainsFunc(s.exportFirstPage(item).Writes, func(write admin.QuarantinedWrite) bool {
				return string(write.Key) == key && write.Operation == admin.OperationDelete && write.TableDecree >= loss.FirstDecree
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
		request := &admin.Request{TaskID: 1 << 40, Nodes: getNames(s.a), Partition: new(model.PartitionID(0))}
		pollList := func() admin.QuarantineList {
			list, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(admin.QuarantineList, error)) {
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

		request = &admin.Request{TaskID: 2 << 40, Node: items[0].Node, Name: items[0].Name}
		s.a.StallDisk(stallDuration)
		for _, isPending := range []bool{true, false} {
			page, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(admin.QuarantinePage, error)) {
				leader.PollQuarantinePage(request, done)
			})
			require.NoError(s.t, err)
			require.Equal(s.t, isPending, page.IsPending)
			require.Equal(s.t, isPending, len(page.Writes) == 0)
		}
	})
}
