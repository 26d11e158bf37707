package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	rebuildRate = 256 << 10
	// rebuildKeyCount values of rebuildValueSize make a partition take about half a second at rebuildRate.
	rebuildKeyCount, rebuildValueSize = 16, 8 << 10
)

func (s *scenario) setRebuild(change api.RebuildChange) {
	s.t.Helper()
	_, err := s.SetRebuild(change)
	require.NoError(s.t, err)
}

// fillTables writes keyCount keys to the tables of each partition, and lets the leader learn their sizes.
func (s *scenario) fillTables(keyCount int) (writes []*sim.Call) {
	s.SetValueSize(rebuildValueSize)
	for partition := range model.PartitionID(s.Config.Partitions) {
		for range keyCount {
			writes = append(writes, s.putKey(s.newKey(partition)))
		}
	}
	s.runTask(wire.TaskCheckpoint)
	s.Run(2 * time.Second)
	return writes
}

// trafficMeter records the table bytes between two addresses.
type trafficMeter struct {
	total    int
	bySecond map[time.Duration]int
}

func (s *scenario) measureBlocks(from, to sim.Address) *trafficMeter {
	meter := &trafficMeter{bySecond: map[time.Duration]int{}}
	interceptMessages(s, from, to, sim.Deliver, func(reply *wire.BlockReply) bool {
		for _, extent := range reply.Extents {
			meter.total += len(extent.Data)
			meter.bySecond[s.Now().Truncate(time.Second)] += len(extent.Data)
		}
		return false
	})
	return meter
}

// requireRate requires that the traffic reached about rebuildRate, and exceeded it by at most two requests.
func (m *trafficMeter) requireRate(t *testing.T) {
	peak := 0
	for _, size := range m.bySecond {
		peak = max(peak, size)
	}
	require.LessOrEqual(t, peak, rebuildRate+32<<10)
	require.Greater(t, peak, rebuildRate*3/4)
}

func (s *scenario) countCopies(node *sim.Node) (count int) {
	for partition := range model.PartitionID(s.Config.Partitions) {
		if s.GetRecord(partition).FindCopy(node.ID) != nil {
			count++
		}
	}
	return count
}

func (s *scenario) getRebuildStatus() api.RebuildStatus { return s.GetLeader().GetStatus().Rebuild }

func TestIncident12ManySourcesKeepOneTargetWithinItsBudget(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Partitions: 12, Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.fillTables(rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
		inbound := s.measureBlocks(anyAddress, s.b.Address())
		var bySource []*trafficMeter
		for _, node := range s.Nodes {
			bySource = append(bySource, s.measureBlocks(node.Address(), s.b.Address()))
		}
		s.b.Wipe()
		s.startNodes(s.b)
		s.waitUntil("the wiped node limits the rebuild", func() bool { return s.getRebuildStatus().LimitingNode == getName(s.b) })
		s.waitUntilHealthy()
		inbound.requireRate(s.t)
		require.GreaterOrEqual(s.t, len(slices.DeleteFunc(bySource, func(meter *trafficMeter) bool { return meter.total == 0 })), 3)
		s.requireValues(writes...)
	})
}

func TestOneSourceKeepsItsBudgetAndServesTheSecondCopyFirst(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5, Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.fillTables(6 * rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate)), Paused: new(true)})
		s.killNodes(s.b, s.c)
		s.waitForReader(s.a)
		s.decommissionNode(s.b)
		s.decommissionNode(s.c)
		outbound, size := s.measureBlocks(s.a.Address(), anyAddress), int(s.a.GetReplica(0).GetManifest().GetSize())
		s.setRebuild(api.RebuildChange{Paused: new(false)})
		s.waitUntil("the partition is writable", func() bool { return !s.GetRecord(0).Sealed })
		require.Less(s.t, outbound.total, size*13/10)
		s.waitUntil("the partition has three members", func() bool { return len(s.GetRecord(0).WriteSet) == model.ReplicaCount })
		outbound.requireRate(s.t)
		require.Less(s.t, outbound.total, size*17/10, "the second copy must become a source")
		s.requireValues(writes...)
	})
}

func TestRebuildSurvivesAFailureWithoutCopyingBlocksAgain(t *testing.T) {
	variants := map[string]func(s *scenario, target *sim.Node){
		"leader":  func(s *scenario, _ *sim.Node) { s.DeposeLeader(0); s.ElectLeader() },
		"source":  func(s *scenario, _ *sim.Node) { s.killNodes(s.b); s.Run(2 * time.Second); s.startNodes(s.b) },
		"primary": func(s *scenario, _ *sim.Node) { s.killNodes(s.a); s.Run(2 * time.Second); s.startNodes(s.a) },
		"target":  func(s *scenario, target *sim.Node) { s.killNodes(target); s.startNodes(target) },
	}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, injectFailure func(*scenario, *sim.Node)) {
		s.fillTables(8 * rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
		inbound, size := s.measureBlocks(anyAddress, s.c.Address()), int(s.a.GetReplica(0).GetManifest().GetSize())
		s.c.Wipe()
		s.startNodes(s.c)
		s.waitUntil("half is copied", func() bool { return inbound.total > size/2 })
		injectFailure(s, s.c)
		s.waitUntilHealthy()
		require.Less(s.t, inbound.total, size*11/10)
		s.verifySoleCopy(s.c)
	})
}

func TestPauseOutlivesTheLeaderAndSparesAReturningCopy(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.fillTables(rebuildKeyCount)
		s.setRebuild(api.RebuildChange{Paused: new(true), Deadline: new(2 * time.Minute)})
		s.DeposeLeader(0)
		s.ElectLeader()
		s.dropReplica(s.b)
		s.fillTables(rebuildKeyCount)
		s.c.Wipe()
		s.waitForReader(s.a)
		inbound := s.measureBlocks(anyAddress, s.c.Address())
		s.startNodes(s.b, s.c)
		s.waitForWriteSet(s.a, s.b)
		s.requireNever(3*time.Second, "a paused rebuild copies", func() bool { return inbound.total > 0 })
		status := s.getRebuildStatus()
		require.True(s.t, status.Paused && status.BytesRemaining > 0 && status.DeadlineSeconds == 120, "%+v", status)
		s.setRebuild(api.RebuildChange{Paused: new(false)})
		s.waitUntilHealthy()
	})
}

func TestReturningCopyCancelsItsReplacement(t *testing.T) {
	options := sim.Options{
		Nodes: 4, Configure: func(settings *config.Settings) { keepEntriesInLog(settings); settings.ReplaceAfter = time.Second },
	}
	runScript(t, options, func(s *scenario) {
		s.fillTables(8 * rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
		traffic, size := s.measureBlocks(anyAddress, anyAddress), int(s.a.GetReplica(0).GetManifest().GetSize())
		s.dropReplica(s.b)
		s.waitUntil("the replacement has begun", func() bool { return traffic.total > 0 })
		s.startNodes(s.b)
		s.waitForWriteSet(s.a, s.b, s.c)
		s.waitUntil("the replacement is deleted", func() bool { return len(s.GetRecord(0).Copies) == model.ReplicaCount })
		require.Less(s.t, traffic.total, size/2)
	})
}

func TestEmptyNodeReceivesItsShareOfCopiesAndPrimaries(t *testing.T) {
	options := sim.Options{Nodes: 4, Partitions: 16, Configure: func(settings *config.Settings) { settings.ReplaceAfter = time.Second }}
	runVariants(t, options, map[string]bool{"wiped": true, "replaced while down": false}, func(s *scenario, isWiped bool) {
		writes := s.fillTables(2)
		estimate, err := s.GetLeader().EstimateRebuild([]string{getName(s.b)})
		require.NoError(s.t, err)
		require.Equal(s.t, s.countCopies(s.b), estimate.CopyCount)
		require.InEpsilon(s.t, int64(estimate.CopyCount)*s.a.GetReplica(0).GetManifest().GetSize(), estimate.Bytes, 0.2)

		s.b.Kill()
		if isWiped {
			s.b.Wipe()
		}
		s.Run(5 * time.Second)
		s.waitUntilHealthy()
		s.startNodes(s.b)
		if isWiped {
			s.waitUntil("the node is empty", func() bool { return s.countCopies(s.b) == 0 })
		}
		require.True(s.t, s.RunUntil(5*time.Minute, func() bool {
			primaryCount := 0
			for partition := range model.PartitionID(s.Config.Partitions) {
				if server := s.GetRecord(partition).FindServer(); server != nil && server.Node == s.b.ID {
					primaryCount++
				}
			}
			return primaryCount >= 3 && s.countCopies(s.b) >= 10 && s.IsHealthy()
		}), "the node has %d copies", s.countCopies(s.b))
		s.requireValues(writes...)
	})
}
