package incident

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// emulateLinks limits each direction of each node to linkRate without the leader's knowledge. The leader sees every size and every
// byte counter multiplied by scale.
func (s *scenario) emulateLinks(linkRate, scale int64) {
	interceptMessages(s, sim.Meta, anyAddress, sim.Deliver, func(assignment *wire.Assignment) bool {
		assignment.Budget.FixedRate = linkRate
		return false
	})
	interceptMessages(s, anyAddress, sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
		if report := heartbeat.Rebuild; report != nil {
			for _, list := range [][]wire.PartitionBytes{report.Sizes, report.Copies} {
				for index := range list {
					list[index].Bytes *= scale
				}
			}
			report.BytesSent, report.BytesReceived, report.FreeBytes = report.BytesSent*scale, report.BytesReceived*scale, 1<<50
		}
		return false
	})
}

// commitPeriodically makes each proposal of the leader wait for the next multiple of period, as if its queue were long.
func (s *scenario) commitPeriodically(period time.Duration) {
	s.HoldCommits(false)
	s.After(5*time.Millisecond, func() { s.HoldCommits(true) })
	s.After(period, func() { s.commitPeriodically(period) })
}

// loneSource is the traffic of a node that has the only copy of some partitions.
type loneSource struct {
	sentBytes int
	// openTimes has, for each of those partitions, when it became writable.
	openTimes []time.Duration
}

// Half of the nodes fail. The link of a source counts as idle from when its copies are due, except while it carries their blocks.
func TestLoneSourcesUseTheirLinks(t *testing.T) {
	type variant struct {
		partitionCount, valueSize int
		linkRate, scale           int64
	}
	t.Parallel()
	for name, sizes := range map[string]variant{
		"5 MB at 160 MB/s":  {partitionCount: 400, valueSize: 32 << 10, linkRate: 1 << 20, scale: 150},
		"10 GB at 2.5 GB/s": {partitionCount: 96, valueSize: 128 << 10, linkRate: 32 << 10, scale: 75_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, sim.Options{Nodes: 8, Partitions: sizes.partitionCount, Configure: keepEntriesInLog}, func(s *scenario) {
				s.HasSteadyLatency = true
				s.emulateLinks(sizes.linkRate, sizes.scale)
				s.SetValueSize(sizes.valueSize)
				for partition := range model.PartitionID(sizes.partitionCount) {
					s.RouteWrite(wire.OperationSet, s.newKey(partition), time.Minute)
					s.Run(5 * time.Millisecond)
				}
				s.fillTables(0)
				s.ForceMassRecoveries()
				s.killNodes(s.Nodes[4:]...)
				dueAt := s.Now() + s.Config.Settings.ReplaceLoneAfter
				s.Run(3 * time.Second)
				s.commitPeriodically(100 * time.Millisecond)

				sources, readers := map[model.NodeID]*loneSource{}, map[model.PartitionID]*loneSource{}
				for _, record := range s.listRecords() {
					if reader := record.FindServer(); record.Sealed && reader != nil {
						if sources[reader.Node] == nil {
							sources[reader.Node] = &loneSource{}
						}
						readers[record.Partition] = sources[reader.Node]
					}
				}
				for node, source := range sources {
					interceptMessages(s, s.Nodes[node].Address(), anyAddress, sim.Deliver, func(reply *wire.BlockReply) bool {
						for _, extent := range reply.Extents {
							source.sentBytes += len(extent.Data)
						}
						return false
					})
				}
				require.Greater(s.t, len(readers), sizes.partitionCount/4)
				for ; len(readers) > 0; s.Run(10 * time.Millisecond) {
					require.Less(s.t, s.Now(), dueAt+5*time.Minute)
					maps.DeleteFunc(readers, func(partition model.PartitionID, source *loneSource) bool {
						if !s.GetRecord(partition).Sealed {
							source.openTimes = append(source.openTimes, s.Now())
						}
						return !s.GetRecord(partition).Sealed
					})
				}

				busiest := slices.MaxFunc(slices.Collect(maps.Values(sources)), func(a, b *loneSource) int { return a.sentBytes - b.sentBytes })
				busySeconds := float64(busiest.sentBytes) / float64(sizes.linkRate)
				duration := slices.Max(busiest.openTimes) - dueAt
				median := busiest.openTimes[len(busiest.openTimes)/2] - dueAt
				s.t.Logf("the busiest source needs %.2f s for %d copies and takes %v, half of them %v: idle share %.2f",
					busySeconds, len(busiest.openTimes), duration, median, 1-busySeconds/duration.Seconds())
				// The first admission and the last opening each wait for up to two commits.
				const controlSeconds = 0.4
				for node, source := range sources {
					require.Less(s.t, (slices.Max(source.openTimes) - dueAt).Seconds(), 1.3*busySeconds+controlSeconds, "node %d", node)
				}
				require.Less(s.t, median.Seconds(), 0.8*busySeconds+controlSeconds)
			})
		})
	}
}

func TestWaitForASecondCopyOverlapsTheWaitForASecondWitness(t *testing.T) {
	runMarkScript(t, func(s *scenario, _ *sim.Node) {
		s.writeKey()
		s.cutPower(s.a, s.b, s.c)
		s.Run(10 * time.Second)
		s.startNodes(s.a)
		start := s.Now()
		s.waitForReader(s.a)
		require.Greater(s.t, s.Now()-start, time.Second)
		s.waitUntil("the record has a new copy", func() bool { return len(s.GetRecord(0).Copies) > model.ReplicaCount })
		require.InDelta(s.t, s.Config.Settings.ReplaceLoneAfter, s.Now()-start, float64(200*time.Millisecond))
	})
}

func TestResumedNodeWaitsForTheOthersBeforeItsSecondCopy(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Configure: keepEntriesInLog}, func(s *scenario) {
		s.fillTables(rebuildKeyCount)
		for _, node := range []*sim.Node{s.a, s.b, s.c} {
			node.Pause()
		}
		s.Run(time.Minute)
		s.b.Resume()
		hasNewCopy := func() bool { return len(s.GetRecord(0).Copies) > model.ReplicaCount }
		s.requireNever(s.Config.Settings.ReplaceLoneAfter-quietPeriod, "the record has a new copy", hasNewCopy)
		s.waitUntil("the record has a new copy", hasNewCopy)
	})
}
