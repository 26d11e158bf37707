package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// overwriteUntil overwrites keys open loop at 1.1 MB/s, and requests a flush once in each flushInterval, until condition holds.
func (s *scenario) overwriteUntil(keys []string, flushInterval, timeout time.Duration, condition func() bool) {
	s.t.Helper()
	const writeInterval = 15 * time.Millisecond
	for index, deadline := 1, s.Now()+timeout; !condition(); index++ {
		require.Less(s.t, s.Now(), deadline, "timeout under overwrites")
		s.RouteWrite(wire.OperationSet, keys[index%len(keys)], 5*time.Second)
		if index%int(flushInterval/writeInterval) == 0 {
			s.getServer().GetReplica(0).RequestCheckpoint()
		}
		s.Run(writeInterval)
	}
}

// Each fetch of a checkpoint outlasts the flush interval, and each acknowledgement takes longer than the writes need to
// fill the catch-up window.
func TestCopyJoinsUnderWritesDespiteDiskLatency(t *testing.T) {
	t.Parallel()
	const flushInterval = 75 * time.Millisecond
	// Each variant has one seed, and they run in turn, since the written data makes each run large.
	for name, latency := range map[string]struct{ source, target time.Duration }{
		"all disks":         {30 * time.Millisecond, 30 * time.Millisecond},
		"the target's disk": {0, 20 * time.Millisecond},
	} {
		runScenario(t, filledOptions, func(s *scenario) {
			s.description = name
			keys := s.fillWithRuns()
			s.setRebuild(api.RebuildChange{FixedRate: new(int64(3e6))})
			s.dropReplica(s.c)
			s.c.Wipe()
			s.startNodes(s.c)
			s.a.SlowDisk(latency.source)
			s.b.SlowDisk(latency.source)
			s.c.SlowDisk(latency.target)
			s.overwriteUntil(keys, flushInterval, waitTimeout, func() bool { return getRole(s.c) == model.RoleBackup })
			for _, node := range s.Nodes {
				node.EndSlowness()
			}
			s.setRebuild(api.RebuildChange{FixedRate: new(int64(1 << 30))})
			s.Run(time.Second)
			s.verifySoleCopy(s.c)
		})
	}
}

// The node receives blocks whenever it is up, but needs a hundred such periods for its copy.
func TestWipedNodeInACrashLoopIsReplaced(t *testing.T) {
	variants := map[string]func(*sim.Node){"wiped once": (*sim.Node).Kill, "wiped by each crash": (*sim.Node).Wipe}
	runVariants(t, sim.Options{Nodes: 4, Configure: keepEntriesInLog}, variants, func(s *scenario, crash func(*sim.Node)) {
		s.fillTables(16 * rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate / 8))})
		s.b.Wipe()
		for deadline := s.Now() + 2*s.Config.Settings.ReplaceLoneAfter; len(s.GetRecord(0).Copies) == model.ReplicaCount; {
			require.Less(s.t, s.Now(), deadline, "no replacement has started")
			s.b.Start()
			s.Run(700 * time.Millisecond)
			crash(s.b)
			s.Run(6300 * time.Millisecond)
		}
		s.pollUntil(3*time.Minute, "the replacement has joined", s.IsHealthy)
	})
}

func TestPauseSparesAReturningCopyThatIsFarBehind(t *testing.T) {
	t.Parallel()
	const valueSize, missedSize, rate = 512 << 10, 66 << 20, 16 << 20
	runScenario(t, sim.Options{Configure: func(settings *config.Settings) {
		settings.LogSize, settings.MemoryTableSize = 256<<20, 128<<20
	}}, func(s *scenario) {
		s.dropReplica(s.c)
		s.SetValueSize(valueSize)
		s.writeKeys(missedSize / valueSize)
		s.runTask(wire.TaskCheckpoint)
		s.setRebuild(api.RebuildChange{Paused: new(true), FixedRate: new(int64(rate))})
		inbound := s.measureBlocks(anyAddress, s.c.Address())
		s.startNodes(s.c)
		s.waitUntilHealthy()
		require.GreaterOrEqual(s.t, inbound.total, missedSize)
		for _, size := range inbound.bySecond {
			require.Less(s.t, size, rate*5/4)
		}
	})
}

// The partition has no table. More is written during each sync of the learner than a rebuild's request holds.
func TestCopyOnASlowerDiskJoinsUnderWrites(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(rebuildValueSize)
		key := s.writeKeys(rebuildKeyCount)[0].Key
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
		s.Run(2 * time.Second)
		s.dropReplica(s.c)
		s.c.Wipe()
		s.c.SlowDisk(100 * time.Millisecond)
		s.c.Start()
		for deadline := s.Now() + 5*time.Second; getRole(s.c) != model.RoleBackup; s.Run(4 * time.Millisecond) {
			require.Less(s.t, s.Now(), deadline, "the copy has not joined")
			s.RouteWrite(wire.OperationSet, key, 5*time.Second)
		}
	})
}

// startDivergingCopy rebuilds c at a rate below that of overwriteUntil, so that each fetch is larger than the one before.
func (s *scenario) startDivergingCopy() (keys []string) {
	keys = s.fillWithRuns()
	s.setRebuild(api.RebuildChange{FixedRate: new(int64(800e3))})
	s.dropReplica(s.c)
	s.c.Wipe()
	s.startNodes(s.c)
	return keys
}

func TestIncident71DivergingCopyRaisesAnAlarmAlthoughMergesWait(t *testing.T) {
	t.Parallel()
	runScenario(t, filledOptions, func(s *scenario) {
		s.overwriteUntil(s.startDivergingCopy(), 500*time.Millisecond, 2*waitTimeout, func() bool {
			return strings.Contains(strings.Join(s.GetLeader().GetStatus().Alarms, "\n"), "a copy is slower than the writes")
		})
	})
}

func TestDivergingCopyLeavesTheSpaceToFinish(t *testing.T) {
	t.Parallel()
	runScenario(t, filledOptions, func(s *scenario) {
		keys := s.startDivergingCopy()
		end := s.Now() + 3*waitTimeout
		s.c.Disk.SetFreeBytes(new(int64(7 * filledSize / 2)))
		s.overwriteUntil(keys, 500*time.Millisecond, time.Minute, func() bool { return s.Now() >= end })
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(1 << 30))})
		s.pollUntil(time.Minute, "the copy has joined", s.IsHealthy)
	})
}

func TestRecommissionedNodeDeletesItsReplacedCopy(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		writes := s.writeTable(100)
		s.removeWhileDown()
		_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
			leader.Recommission(getNames(s.b), func(err error) { done(struct{}{}, err) })
		})
		require.NoError(s.t, err)
		s.startNodes(s.b)
		s.pollUntil(time.Minute, "only the three members have tables", func() bool {
			return s.IsHealthy() && !slices.ContainsFunc(s.Nodes, func(node *sim.Node) bool {
				return s.measureTables(node) > 0 && !getRole(node).IsMember()
			})
		})
		s.requireValues(writes...)
	})
}

// The other nodes restart on empty disks, so the replaced copy is the only one.
func TestApprovalKeepsTheReplacedCopyOfADecommissionedNode(t *testing.T) {
	variants := map[string]bool{"recommissioned": true, "still decommissioned": false}
	runVariants(t, sim.Options{Nodes: 4}, variants, func(s *scenario, isRecommissioned bool) {
		writes := s.writeTable(10)
		s.removeWhileDown()
		others := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool { return node == s.b })
		s.cutPower(others...)
		if isRecommissioned {
			_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
				leader.Recommission(getNames(s.b), func(err error) { done(struct{}{}, err) })
			})
			require.NoError(s.t, err)
		}
		for _, node := range others {
			node.Wipe()
		}
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		diagnosis := s.diagnosePartition(0)
		require.GreaterOrEqual(s.t, diagnosis.Loss.BestCopy.Decree, writes[len(writes)-1].Response.Decree, diagnosis.Reason)
		s.approveLoss(0, diagnosis.Loss)
		s.waitUntilHealthy()
		s.requireValues(writes...)
	})
}

// The disk holds the grown partition once, but not beside the tables that the copy has fetched first.
func TestCopyOfAGrowingPartitionAsksForNoMerge(t *testing.T) {
	t.Parallel()
	runScenario(t, filledOptions, func(s *scenario) {
		s.fillWithRuns()
		s.setRebuild(api.RebuildChange{Paused: new(true), FixedRate: new(int64(1 << 30))})
		s.dropReplica(s.c)
		s.c.Wipe()
		s.startNodes(s.c)
		s.Run(time.Second)
		var newKeys []string
		for range filledKeyCount * 3 / 2 {
			newKeys = append(newKeys, s.newKey(0))
		}
		s.writeAndFlush(newKeys)
		s.c.Disk.SetFreeBytes(new(int64(filledSize * 13 / 4)))
		s.setRebuild(api.RebuildChange{Paused: new(false)})
		s.waitUntilHealthy()
	})
}

func TestPauseStopsANewCopyAfterItsRestart(t *testing.T) {
	variants := map[string]bool{"unfinished": false, "it has been a member": true}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, hasJoined bool) {
		s.fillTables(rebuildKeyCount)
		s.dropReplica(s.c)
		s.c.Wipe()
		interceptMessages(s, s.a.Address(), s.c.Address(), sim.Drop, func(*wire.Replication) bool {
			return !hasJoined && !s.GetState().Policy.Paused && s.c.GetReplica(0) != nil && s.c.GetReplica(0).GetLastDecree() > 0
		})
		s.startNodes(s.c)
		s.waitUntil("C has fetched a checkpoint", func() bool { return s.c.GetReplica(0) != nil && s.c.GetReplica(0).GetLastDecree() > 0 })
		s.waitForIdleDisks()
		require.Equal(s.t, hasJoined, getRole(s.c).IsMember())
		s.stopNodes(s.c)
		s.waitForWriteSet(s.a, s.b)
		s.setRebuild(api.RebuildChange{Paused: new(true)})
		s.fillTables(rebuildKeyCount)
		traffic := s.measureBlocks(anyAddress, s.c.Address())
		s.startNodes(s.c)
		s.Run(2 * observationPeriod)
		require.Equal(s.t, hasJoined, traffic.total > 0)
		s.restoreNetwork()
		s.setRebuild(api.RebuildChange{Paused: new(false)})
		s.verifyLosslessRecovery()
	})
}
