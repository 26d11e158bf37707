package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// runNodeCommand runs `decommission` or `recommission`.
func (s *scenario) runNodeCommand(command func(*meta.Leader, []string, func(error)), nodes ...*sim.Node) error {
	_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
		command(leader, getNames(nodes...), func(err error) { done(struct{}{}, err) })
	})
	return err
}

// requireLeaseIsWaitedOut requires that no successor serves while the isolated primary a has its lease.
func (s *scenario) requireLeaseIsWaitedOut(minRemaining time.Duration) {
	s.t.Helper()
	start := s.Now()
	s.waitUntil("the lease has ended", func() bool {
		server := s.getServer()
		require.False(s.t, s.a.HasLease() && server != nil && server != s.a, "a successor serves during the former primary's lease")
		return !s.a.HasLease()
	})
	require.Greater(s.t, s.Now()-start, minRemaining)
	s.waitForWriteSet(s.b, s.c)
	s.Heal()
	s.verifyLosslessRecovery()
}

func TestIncident46ShorterLeaseWaitsOutTheLongerOne(t *testing.T) {
	variants := map[string]func(*scenario){
		"edited file and new leader": func(s *scenario) {
			s.Config.Settings.Lease = 500 * time.Millisecond
			s.ElectLeader()
		},
		"stored setting": func(s *scenario) { require.NoError(s.t, s.SetSettings("lease=500ms")) },
		"stored setting and new leader": func(s *scenario) {
			require.NoError(s.t, s.SetSettings("lease=500ms"))
			s.ElectLeader()
		},
	}
	options := sim.Options{Configure: func(settings *config.Settings) { settings.Lease = 5 * time.Second }}
	runVariants(t, options, variants, func(s *scenario, shortenLease func(*scenario)) {
		s.Isolate(s.a.Address())
		s.a.DisconnectFromLeader()
		shortenLease(s)
		s.requireLeaseIsWaitedOut(3 * time.Second)
	})
}

func TestIncident46LongerLeaseAppliesOnlyToLaterRenewals(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		require.NoError(s.t, s.SetSettings("lease=5s"))
		s.Run(2 * time.Second)
		s.Isolate(s.a.Address())
		s.ElectLeader() // Its cluster file still has the short lease.
		s.requireLeaseIsWaitedOut(3 * time.Second)
	})
}

func TestShorterLeaseSpeedsUpFailoverOnceTheLongerOneHasPassed(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		epoch := s.GetRecord(0).Epoch
		require.NoError(s.t, s.SetSettings("lease=500ms"))
		s.waitUntil("the former lease has passed", func() bool { return s.GetState().Definition.FormerLease == 0 })
		s.Run(quietPeriod)
		require.Equal(s.t, epoch, s.GetRecord(0).Epoch, "the change caused a reconfiguration")
		s.Isolate(s.a.Address())
		start := s.Now()
		s.waitForWriteSet(s.b, s.c)
		require.Less(s.t, s.Now()-start, time.Second)
	})
}

func TestInvalidSettingsChangeNothing(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		for assignment, expected := range map[string]string{
			"lease": "expected NAME=VALUE", "lease=1ms": "at least 300ms", "lease=1h": "isolation_timeout", "lease=-1s": "positive",
			"partitions=7": "partitions", "recovery=never": "expected auto or manual", "cache_size=64": "at least 16KiB",
		} {
			stored := s.GetState().Definition
			require.ErrorContains(s.t, s.SetSettings("replace_after=1h", assignment), expected)
			require.Same(s.t, stored, s.GetState().Definition)
		}
	})
}

func TestIncident47IdentityIsTheNameAndNotTheOrder(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Partitions: 8}, func(s *scenario) {
		write := s.writeKey()
		s.stopNodes(s.Nodes...)
		file := *s.Config
		file.Nodes = slices.Clone(s.Config.Nodes[1:])
		slices.Reverse(file.Nodes)
		s.SetMemberFile(&file)
		s.ElectLeader()
		// Each node takes its ID from its position in that file.
		interceptMessages(s, anyAddress, sim.Meta, sim.Deliver, func(request *wire.Register) bool {
			request.Address.Node, _ = file.FindNode(request.Address.Name)
			return true
		})
		s.startNodes(s.Nodes...)
		s.requireValues(write)
		s.verifyLosslessRecovery()
		for _, node := range s.Nodes {
			require.EqualValues(s.t, 1, s.getGeneration(node))
			require.Equal(s.t, getName(node), s.GetState().GetNode(node.ID).Address.Name)
		}
	})
}

func TestIncident48IntactDiskResumesItsGeneration(t *testing.T) {
	shutdowns := map[string]shutdown{
		"clean stop": (*scenario).stopNodes, "process crash": (*scenario).killNodes, "power cut": (*scenario).cutPower,
	}
	runVariants(t, sim.Options{}, shutdowns, func(s *scenario, shutDown shutdown) {
		write := s.writeKey()
		shutDown(s, s.Nodes...)
		var disks []fault.Image
		for _, node := range s.Nodes {
			disks = append(disks, node.Unmount())
		}
		// Each start on another empty directory is one more generation.
		for range 1 + 12*(s.seed%2) {
			s.startNodes(s.Nodes...)
			require.NotNil(s.t, s.diagnosePartition(0).Loss)
			for _, node := range s.Nodes {
				node.Wipe()
			}
		}
		for index, node := range s.Nodes {
			node.Restore(disks[index])
		}
		s.startNodes(s.Nodes...)
		require.EqualValues(s.t, 1, s.getGeneration(s.a))
		s.requireValues(write)
		s.verifyLosslessRecovery()

		// A new disk does not reuse a generation that a write set may name.
		s.a.Wipe()
		s.startNodes(s.a)
		require.Greater(s.t, s.getGeneration(s.a), model.Generation(2))
	})
}

func TestIncident49OnlyBootstrapCreatesPartitions(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		result, err := s.Bootstrap()
		require.NoError(s.t, err)
		require.Equal(s.t, api.Bootstrap{Partitions: 1, Absent: []string{}}, result)

		for _, node := range s.Nodes {
			node.Unmount()
		}
		s.RollBack(0)
		s.ElectLeader()
		for _, node := range s.Nodes {
			node.Start()
		}
		s.requireNever(time.Minute, "the empty service stored an entry", func() bool { return s.GetLogLength() > 0 })
		s.requireRefusal(s.a, s.newKey(0))
		_, err = s.Recover()
		require.ErrorIs(s.t, err, meta.ErrNotBootstrapped)
	})
}

func TestBootstrapCreatesNothingBesideANodeWithData(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForIdleDisks()
		s.a.Unmount()
		s.b.Unmount()
		s.c.Kill()
		s.RollBack(0)
		s.ElectLeader()
		s.a.Start()
		s.b.Start()
		s.After(5*time.Second, s.c.Start)
		_, err := s.Bootstrap()
		require.ErrorIs(s.t, err, meta.ErrRolledBack)
		require.Nil(s.t, s.GetRecord(0))
	})
}

func TestIncident50RunThatRenewsItsLeaseKeepsTheIdentity(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForIdleDisks()
		registered, epoch := s.GetState().GetNode(s.a.ID).Address.Run, s.GetRecord(0).Epoch
		duplicate := s.StartCopy(s.a)
		defer duplicate.Kill()
		write := s.writeKey()
		for range 3 {
			s.waitUntil("the copy is refused", func() bool { return !duplicate.IsRunning() })
			require.ErrorContains(s.t, duplicate.ExitErr, "another process of "+getName(s.a)+" is running")
			require.Len(s.t, s.listAlarms(), 1)
			require.Contains(s.t, s.listAlarms()[0], getName(s.a)+": a second process")
			s.ElectLeader()
			duplicate.Start()
		}
		require.Equal(s.t, registered, s.GetState().GetNode(s.a.ID).Address.Run)
		require.Equal(s.t, epoch, s.GetRecord(0).Epoch)

		// The copy lacks the write, so it is no witness when it finally gets the identity.
		s.killNodes(s.a, s.b, s.c)
		s.waitUntil("the copy has a lease", duplicate.HasLease)
		require.EqualValues(s.t, 2, s.getGeneration(s.a))
		duplicate.Kill()
		s.startNodes(s.a, s.b, s.c)
		require.EqualValues(s.t, 1, s.getGeneration(s.a))
		s.requireValues(write)
		s.verifyLosslessRecovery()
	})
}

func TestIncident50RefusedCopyGivesUpItsContinuity(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForIdleDisks()
		duplicate := s.StartCopy(s.a)
		defer duplicate.Kill()
		s.waitUntil("the copy is refused", func() bool { return !duplicate.IsRunning() })
		s.a.Kill()
		s.startNodes(duplicate)
		require.EqualValues(s.t, 2, s.getGeneration(s.a))
	})
}

func TestIncident52DecommissionLeavesEnoughNodesAndCanBeUndone(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Partitions: 8}, func(s *scenario) {
		decommission, recommission := (*meta.Leader).Decommission, (*meta.Leader).Recommission
		require.ErrorContains(s.t, s.runNodeCommand(decommission, s.Nodes...), "would have 0 nodes")
		require.ErrorContains(s.t, s.runNodeCommand(decommission, s.a, s.b), "would have 2 nodes")
		require.False(s.t, s.GetState().GetNode(s.a.ID).Decommissioned)

		require.NoError(s.t, s.runNodeCommand(decommission, s.a))
		require.NoError(s.t, s.runNodeCommand(decommission, s.a))
		require.ErrorContains(s.t, s.runNodeCommand(decommission, s.b), "would have 2 nodes")
		s.waitUntil("the node has no copy", func() bool { return s.countCopies(s.a) == 0 })

		require.NoError(s.t, s.runNodeCommand(recommission, s.a))
		require.True(s.t, s.RunUntil(5*time.Minute, func() bool { return s.countCopies(s.a) > 0 }))
		s.verifyLosslessRecovery()
	})
}

func TestIncident52ConcurrentDecommissionsCountEachOther(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		s.HoldCommits(true)
		s.GetLeader().Decommission(getNames(s.a), func(error) {})
		s.Run(quietPeriod)
		require.ErrorContains(s.t, s.runNodeCommand((*meta.Leader).Decommission, s.b), "would have 2 nodes")
	})
}

func TestNodeIsRefusedWithBothValuesNamed(t *testing.T) {
	variants := map[string]func(*wire.Register){
		"the cluster has 1 partitions, and the cluster file has 9": func(request *wire.Register) { request.PartitionCount = 9 },
		"program next supports versions 8 to 9": func(request *wire.Register) {
			request.Software = model.Software{Build: "next", Min: 8, Max: 9}
		},
		"program early supports versions 2 to 3": func(request *wire.Register) { request.Software = model.Software{Build: "early", Min: 2, Max: 3} },
	}
	for expected, edit := range variants {
		runScenario(t, sim.Options{}, func(s *scenario) {
			s.c.Kill()
			interceptMessages(s, s.c.Address(), sim.Meta, sim.Deliver, func(request *wire.Register) bool {
				edit(request)
				return true
			})
			s.c.Start()
			s.waitUntil("the node is refused", func() bool { return !s.c.IsRunning() })
			require.ErrorContains(t, s.c.ExitErr, expected)
			s.restoreNetwork()
			s.startNodes(s.c)
			require.EqualValues(t, 1, s.getGeneration(s.c))
		})
	}
}

func TestIncident50CopyLosesToTheRunningNodeUnderANewLeader(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForIdleDisks()
		registered := s.GetState().GetNode(s.a.ID).Address.Run
		s.DeposeLeader(0)
		s.a.Pause()
		s.After(50*time.Millisecond, s.a.Resume) // The copy connects first.
		s.ElectLeader()
		duplicate := s.StartCopy(s.a)
		defer duplicate.Kill()
		s.waitUntil("the copy is refused", func() bool { return !duplicate.IsRunning() })
		require.Equal(s.t, registered, s.GetState().GetNode(s.a.ID).Address.Run)
	})
}

// runSecondBootstrap returns the disks of a cluster with the same ID, in which key has another value.
func runSecondBootstrap(s *scenario, key string) (disks []fault.Image) {
	other := sim.NewCluster(sim.Options{Seed: s.seed + 1000})
	defer other.Close()
	require.True(s.t, other.RunUntil(waitTimeout, other.IsHealthy))
	require.True(s.t, other.Put(key).IsOK())
	other.Run(time.Second)
	for _, node := range other.Nodes {
		disks = append(disks, node.Unmount())
	}
	return disks
}

func TestIncident49DiskOfAnotherBootstrapIsRefused(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeKey()
		intact := s.c.Unmount()
		s.c.Restore(runSecondBootstrap(s, write.Key)[s.c.ID])
		s.c.Start()
		s.waitUntil("the node is refused", func() bool { return !s.c.IsRunning() })
		require.ErrorContains(s.t, s.c.ExitErr, "different bootstraps")
		require.Len(s.t, s.listAlarms(), 1)
		require.Empty(s.t, s.GetState().Rollback)
		s.c.Restore(intact)
		s.startNodes(s.c)
		s.requireValues(write)
		s.verifyLosslessRecovery()
	})
}

func TestRebuildRefusesAnEmptyOrForeignDisk(t *testing.T) {
	variants := map[string]bool{"are empty": false, "different bootstraps": true}
	for expected, isForeign := range variants {
		runScenario(t, sim.Options{}, func(s *scenario) {
			write := s.writeKey()
			s.stopNodes(s.Nodes...)
			intact := s.c.Unmount()
			if isForeign {
				s.c.Restore(runSecondBootstrap(s, write.Key)[s.c.ID])
			}
			s.RollBack(0)
			s.ElectLeader()
			for _, node := range s.Nodes {
				node.Start()
			}
			s.Run(time.Second)
			_, err := s.RebuildMeta()
			require.ErrorContains(t, err, expected)

			s.c.Restore(intact)
			s.c.Start()
			s.Run(time.Second)
			result, err := s.RebuildMeta()
			require.NoError(t, err)
			require.Equal(t, api.MetaRebuild{Proven: true, Complete: 1}, result)
			s.waitUntilHealthy()
			s.requireValues(write)
		})
	}
}

func TestRecoverFollowsNodesThatRestartedWithTheLeader(t *testing.T) {
	runScript(t, sim.Options{Manual: true}, func(s *scenario) {
		s.DeposeLeader(0)
		s.killNodes(s.Nodes...)
		s.ElectLeader()
		s.Run(quietPeriod / 4)
		for _, node := range s.Nodes {
			node.Start()
		}
		result, err := s.Recover()
		require.NoError(s.t, err)
		require.Len(s.t, result.Recovered, 1)
	})
}
