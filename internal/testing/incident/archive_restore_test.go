package incident

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// newEmptyCluster returns a healthy cluster with another number of nodes.
func (s *scenario) newEmptyCluster() *scenario {
	return s.newEmptyClusterWithSeed(s.seed + 1000*uint64(len(s.Nodes)))
}

func (s *scenario) newEmptyClusterWithSeed(seed uint64) *scenario {
	options := sim.Options{Seed: seed, Nodes: len(s.Nodes) + 1, Partitions: s.Config.Partitions, Configure: configureArchive}
	target := &scenario{Cluster: sim.NewCluster(options), t: s.t, seed: s.seed, keyCount: s.keyCount}
	s.t.Cleanup(target.Close)
	target.waitUntilHealthy()
	return target
}

func (s *scenario) planRestore(maxTime int64) *api.RestoreRequest {
	request, gaps, err := s.openArchive().PlanRestore(maxTime)
	require.NoError(s.t, err)
	require.Empty(s.t, gaps)
	return request
}

func (s *scenario) restoreToTime(maxTime int64) *scenario {
	target := s.newEmptyCluster()
	require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(maxTime)))
	target.waitUntilHealthy()
	return target
}

func (s *scenario) getArchivedTime(write *sim.Call) int64 {
	entries, err := s.ReadArchiveIndex(write.Partition).ReadEntries(write.Response.Decree-1, write.Response.Decree, 1)
	require.NoError(s.t, err)
	return entries[0].Time
}

func TestRestoreFillsANewClusterToTheLatestPointOrToATime(t *testing.T) {
	runScript(t, sim.Options{Partitions: 3, Configure: configureArchive}, func(s *scenario) {
		early := append(s.writeTable(20), s.putKey(s.newKey(1)))
		require.NoError(s.t, s.SyncArchive())
		s.DeposeLeader(0) // The archived ballots are above those of a new cluster.
		s.SkipTerms(2 * restoreTermLead)
		s.ElectLeader()
		s.dropReplica(s.a)
		early = append(early, s.writeKey())
		late := append(s.writeTable(5), s.putKey(early[0].Key))
		require.NoError(s.t, s.SyncArchive())

		latest := s.restoreToTime(archive.Latest)
		latest.requireValues(append(late, early[1:]...)...)

		earlier := s.restoreToTime(s.getArchivedTime(early[len(early)-1]))
		earlier.requireValues(early...)
		earlier.requireAbsent(late[:5]...)
		earlier.getServer().Kill()
		earlier.Run(observationPeriod)
		write := earlier.writeKey()
		require.NoError(s.t, earlier.SyncArchive())
		earlier.restoreToTime(archive.Latest).requireValues(append(early, write)...)
	})
}

func TestRestoreOmitsAbandonedHistory(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		kept, abandoned := s.abandonWrites()
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		write := s.writeKey()
		s.waitUntilRestorable(write)
		target := s.restoreToTime(archive.Latest)
		target.requireValues(kept, write)
		target.requireAbsent(abandoned...)
	})
}

func TestRestoreRefusesAClusterWithAWrite(t *testing.T) {
	variants := map[string]bool{"before the request": false, "before the fence": true}
	runVariants(t, sim.Options{Configure: configureArchive}, variants, func(s *scenario, isConcurrent bool) {
		require.NoError(s.t, s.SyncArchive())
		target := s.newEmptyCluster()
		var write *sim.Call
		if isConcurrent {
			// The answers of the empty copies arrive after the write.
			target.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
				if _, isEvidence := message.(*wire.FenceReply); isEvidence && write == nil {
					return sim.Hold
				}
				return sim.Deliver
			}
			target.After(50*time.Millisecond, func() { write = target.sendWrite(target.getServer()) })
			target.After(quietPeriod, target.Release)
		} else {
			write = target.writeKey()
		}
		require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)), "needs a new cluster")
		target.waitUntilHealthy()
		target.requireValues(write)
	})
}

func TestRestoreKeepsExpiriesAndTheClusterTime(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		expired, expiring := s.writeExpiringKey(time.Second), s.writeExpiringKey(time.Hour)
		s.runTask(wire.TaskCheckpoint)
		unflushed := s.writeExpiringKey(time.Hour)
		s.Run(observationPeriod)
		s.requireAbsent(expired)
		require.NoError(s.t, s.SyncArchive())

		target := s.newEmptyCluster()
		target.ShiftAllWallClocks(-year)
		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
		target.waitUntilHealthy()
		target.requireAbsent(expired)
		target.requireValues(expiring, unflushed)
		target.ShiftAllWallClocks(year + 2*time.Hour)
		target.Run(4 * observationPeriod)
		target.confirmClockJump(2 * time.Hour)
		target.requireAbsent(expiring, unflushed)
	})
}

func TestWaitingRestoreReportsTheErrorOfTheStore(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeTable(20)
		require.NoError(s.t, s.SyncArchive())
		target := s.newEmptyCluster()
		target.setStoreFate(sim.StoreFails, 0, isTableRead)
		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
		target.Run(5 * time.Second)
		require.Contains(s.t, new(target.GetLeader().GetStatus()).AppendFirstAlarm(""), "the simulated store failed")
		target.Store.Filter = nil
		target.waitUntilHealthy()
		target.requireValues(writes...)
		target.Run(observationPeriod)
		require.Empty(s.t, target.GetLeader().GetStatus().Alarms)
	})
}

func TestRestoreOfAnExpiredPointMovesToALaterOneUnlessItHasAWrite(t *testing.T) {
	variants := map[string]bool{"without a write": false, "with a write": true}
	runVariants(t, sim.Options{Partitions: 2, Configure: configureShortRetention}, variants, func(s *scenario, hasWrite bool) {
		first := s.putKey(s.newKey(1))
		writes := append(s.writeTable(20), first)
		require.NoError(s.t, s.SyncArchive())
		earlier, expiring := s.planRestore(s.getArchivedTime(first)), s.planRestore(s.getArchivedTime(writes[19]))
		target := s.newEmptyCluster()
		target.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return strings.Contains(request.Name, "/partitions/0") })
		require.NoError(s.t, target.RestoreArchive(s.Cluster, expiring))
		target.waitUntil("the other partition is restored", func() bool { return target.GetPartitionState(1) == wire.StateHealthy })
		require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, earlier), "a later --time")
		for round := 0; s.isRestorable(writes[19]); round++ {
			require.Less(s.t, round, 30, "the point does not expire")
			writes = append(append(writes, s.writeTable(20)...), s.putKey(s.newKey(1)))
			s.Run(shortRetention / 2)
		}
		require.NoError(s.t, s.SyncArchive())
		target.deleteArchive(s)
		target.Store.Filter, target.keyCount = nil, s.keyCount
		target.Run(observationPeriod)
		if hasWrite {
			write := target.putKey(target.newKey(1))
			require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)), "has had writes")
			require.Equal(s.t, write.Value, target.Get(write.Key).Value)
			return
		}
		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
		target.waitUntilHealthy()
		target.requireValues(writes...)
	})
}

func TestRepeatedRestoreOfTheLatestPointAdvisesALaterTimeWhileItCanMove(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.writeTable(5)
		require.NoError(s.t, s.SyncArchive())
		target := s.newEmptyCluster()
		target.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)), "pass a later --time")
		target.Store.Filter = nil
		target.waitUntilHealthy()
		require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)), "needs a new cluster")
	})
}
