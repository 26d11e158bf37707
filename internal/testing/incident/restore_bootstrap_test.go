package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestNoPartitionServesBetweenTheRequestsOfARestore(t *testing.T) {
	variants := map[string]func(*scenario){
		"no fault":  func(*scenario) {},
		"election":  func(s *scenario) { s.DeposeLeader(0); s.ElectLeader() },
		"power cut": func(s *scenario) { s.cutPower(s.Nodes...); s.startNodes(s.Nodes...) },
	}
	runVariants(t, sim.Options{Partitions: 2, Configure: configureArchive}, variants, func(s *scenario, inject func(*scenario)) {
		writes := s.writeTable(5)
		require.NoError(s.t, s.SyncArchive())
		options := sim.Options{Seed: s.seed + 1000, Partitions: 2, AwaitsRestore: true}
		target := &scenario{Cluster: sim.NewCluster(options), t: s.t, seed: s.seed, keyCount: s.keyCount}
		defer target.Close()
		_, err := target.BootstrapWithOptions(api.BootstrapOptions{AwaitsRestore: true})
		require.NoError(s.t, err)
		inject(target)
		target.requireNever(time.Minute, "an empty partition serves", func() bool {
			return target.GetPartitionState(0) != wire.StateDead || target.GetPartitionState(1) != wire.StateDead
		})
		_, err = target.Recover()
		require.NoError(s.t, err)
		require.False(s.t, target.Get(writes[0].Key).IsOK())
		require.Equal(s.t, api.ConditionRestorePending, target.GetLeader().GetStatus().Conditions[0].Kind)
		require.True(s.t, target.requireOnlyCause("awaits_restore").NeedsRestore())
		_, err = target.Bootstrap()
		require.ErrorIs(s.t, err, api.ErrRestorePending)

		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
		target.waitUntilHealthy()
		target.requireValues(writes...)
	})
}

// restartOnEmptyDirectories keeps only the archive.
func (s *scenario) restartOnEmptyDirectories() {
	s.cutPower(s.Nodes...)
	s.RollBack(0)
	s.ElectLeader()
	for _, node := range s.Nodes {
		node.Unmount()
		node.Start()
	}
}

func TestBootstrapRefusesAClusterThatTheArchiveMayHave(t *testing.T) {
	type variant struct {
		prepare func(*scenario)
		cause   string
	}
	variants := map[string]variant{
		"readable store": {func(*scenario) {}, "has its archive"},
		"one mount":      {func(s *scenario) { s.unmountStore(s.a, s.b) }, "has its archive"},
		"failing store":  {func(s *scenario) { s.setStoreFate(sim.StoreFails, 0, selectAllRequests) }, "the simulated store failed"},
		"hung store":     {func(s *scenario) { s.setStoreFate(sim.StoreIsSlow, time.Minute, selectAllRequests) }, "no answer"},
		"the only mount fails": {func(s *scenario) {
			s.unmountStore(s.a, s.b)
			s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		}, "the simulated store failed"},
	}
	runVariants(t, directoryStoreOptions, variants, func(s *scenario, v variant) {
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		v.prepare(s)
		s.restartOnEmptyDirectories()
		_, err := s.Bootstrap()
		require.ErrorContains(s.t, err, v.cause)
		require.ErrorContains(s.t, err, "salvor restore")
		require.Nil(s.t, s.GetState().Definition)
	})
}

// The descriptor of the bootstrap has the key hash of the cluster file.
func TestRestoreRefusesAnArchiveThatHasLostItsKeyHash(t *testing.T) {
	runScript(t, sim.Options{Partitions: 4, KeyHash: model.KeyHashCRC32, Configure: configureArchive}, func(s *scenario) {
		s.writeKeys(20)
		require.NoError(s.t, s.SyncArchive())
		options := sim.Options{Seed: s.seed + 1000, Partitions: 4, KeyHash: model.KeyHashSlot, Configure: configureArchive}
		target := &scenario{Cluster: sim.NewCluster(options), t: s.t, seed: s.seed}
		defer target.Close()
		target.waitUntilHealthy()
		require.NoError(s.t, target.SyncArchive())
		bootstrapped := target.GetState().Definition
		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
		target.waitUntilHealthy()
		require.NoError(s.t, target.SyncArchive())

		restored := slices.DeleteFunc(target.Store.ListNames(), func(name string) bool { return !strings.Contains(name, "_restored_") })
		require.Len(s.t, restored, 1)
		require.NoError(s.t, target.Store.Delete(restored))
		_, err := target.OpenArchive()
		require.ErrorContains(s.t, err, restored[0]+" for the key hash crc32", "the cluster stays listed")
		require.False(s.t, slices.ContainsFunc(target.Store.ListNames(), func(name string) bool { return strings.Contains(name, "_slot_") }),
			"no descriptor has the other key hash, so a lost lineage does no harm")

		// A store that refuses deletions keeps that descriptor.
		require.NoError(s.t, archive.New(target.Store, target.GetArchiveName(), 1).PutDescriptor(bootstrapped))
		_, err = target.OpenArchive()
		require.ErrorContains(s.t, err, restored[0]+" for the key hash crc32")

		require.NoError(s.t, target.SyncArchive())
		source, err := target.OpenArchive()
		require.NoError(s.t, err)
		require.Equal(s.t, model.KeyHashCRC32, source.KeyHash)

		lost := slices.DeleteFunc(target.Store.ListNames(), func(name string) bool {
			return !strings.Contains(name, "_restored_") && !strings.Contains(name, "lineage")
		})
		require.NoError(s.t, target.Store.Delete(lost))
		require.NoError(s.t, archive.New(target.Store, target.GetArchiveName(), 1).PutDescriptor(bootstrapped))
		source, err = target.OpenArchive()
		require.NoError(s.t, err)
		_, _, err = source.PlanRestore(archive.Latest)
		require.ErrorContains(s.t, err, restored[0]+" for the key hash crc32", "without the lineage, the keys show the wrong hash")
	})
}

func TestRestoreNeedsTheVersionOfTheArchive(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		require.NoError(s.t, s.SyncArchive())
		target := &scenario{Cluster: sim.NewCluster(sim.Options{Seed: s.seed + 1000, Version: model.MinClusterVersion}), t: s.t, seed: s.seed}
		defer target.Close()
		target.waitUntilHealthy()
		request := s.planRestore(archive.Latest)
		request.ClusterVersion = model.MinClusterVersion + 1
		require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, request), "upgrade finalize")
		require.Nil(s.t, target.GetState().Definition.RestoreSource)
	})
}
