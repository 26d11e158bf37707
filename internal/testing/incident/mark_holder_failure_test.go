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
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// stallThreshold is the age at which a write counts as stalled.
const stallThreshold = 20 * time.Millisecond

var stallOptions = sim.Options{Nodes: 12, Racks: 6, Zones: 3, Partitions: 48}

// stall is what a sequential writer of one partition has seen.
type stall struct {
	slowest time.Duration
	// endedAfter is when, since the start of the measurement, the partition last had a stalled write.
	endedAfter time.Duration
}

// stallMeter writes to each partition in sequence, every stallThreshold at most.
type stallMeter struct {
	*scenario
	startedAt time.Duration
	keys      []string
	writes    []*sim.Call
	sentAt    []time.Duration
	stalls    []stall
}

func (s *scenario) newStallMeter() *stallMeter {
	s.HasSteadyLatency = true
	s.waitForHolderCount(min(4, int(s.Config.Settings.MarkHolders)))
	s.Run(s.Config.Settings.Lease - s.Now()%s.Config.Settings.Lease) // The heartbeats have one phase with and without marks.
	count := s.Config.Partitions
	m := &stallMeter{scenario: s, writes: make([]*sim.Call, count), sentAt: make([]time.Duration, count), stalls: make([]stall, count)}
	for partition := range model.PartitionID(count) {
		m.keys = append(m.keys, s.newKey(partition))
	}
	m.runWriters(quietPeriod)
	m.startedAt, m.stalls = s.Now(), make([]stall, count)
	return m
}

func (m *stallMeter) runWriters(duration time.Duration) {
	for end := m.Now() + duration; m.Now() < end; m.Run(time.Millisecond) {
		for partition, write := range m.writes {
			switch age, seen := m.Now()-m.sentAt[partition], &m.stalls[partition]; {
			case write != nil && !write.IsOK():
				if seen.slowest = max(seen.slowest, age); age >= stallThreshold {
					seen.endedAfter = m.Now() - m.startedAt
				}
			case age >= stallThreshold:
				m.writes[partition], m.sentAt[partition] = m.RouteWrite(wire.OperationSet, m.keys[partition], waitTimeout), m.Now()
			}
		}
		require.NoError(m.t, m.Err())
	}
}

// summarizeStalls logs the stalls, and returns the worst of the partitions with a copy on one of failed, and of the others.
func (m *stallMeter) summarizeStalls(failed ...*sim.Node) (own, further stall) {
	counts := make(map[*stall]int)
	for partition, seen := range m.stalls {
		worst, record := &further, m.GetRecord(model.PartitionID(partition))
		if slices.ContainsFunc(failed, func(node *sim.Node) bool { return record.FindCopy(node.ID) != nil }) {
			worst = &own
		}
		if *worst = (stall{max(worst.slowest, seen.slowest), max(worst.endedAfter, seen.endedAfter)}); seen.endedAfter > 0 {
			counts[worst]++
		}
	}
	describe := func(worst *stall) string {
		return fmt.Sprintf("%d stalled, slowest write %v, ended after %v", counts[worst], worst.slowest, worst.endedAfter)
	}
	m.t.Logf("of %d partitions, with a failed copy: %s; further: %s", len(m.stalls), describe(&own), describe(&further))
	return own, further
}

func TestFailedHolderStallsFurtherPartitionsOnlyBriefly(t *testing.T) {
	type failure struct {
		inject func(*scenario, *sim.Node)
		limit  stall
	}
	const ms = time.Millisecond
	variants := map[string]failure{
		"killed":       {func(_ *scenario, node *sim.Node) { node.Kill() }, stall{100 * ms, 100 * ms}},
		"stopped":      {func(_ *scenario, node *sim.Node) { node.Stop() }, stall{stallThreshold, 0}},
		"frozen":       {func(_ *scenario, node *sim.Node) { node.Pause() }, stall{500 * ms, 500 * ms}},
		"stalled disk": {func(_ *scenario, node *sim.Node) { node.StallDisk(time.Minute) }, stall{500 * ms, 500 * ms}},
		"slow disk":    {func(_ *scenario, node *sim.Node) { node.SlowDisk(30 * ms) }, stall{200 * ms, 2000 * ms}},
		"full disk": {func(s *scenario, node *sim.Node) {
			s.SetValueSize(512)
			node.Disk.SetFreeBytes(new(int64(0)))
		}, stall{stallThreshold, 0}},
		"frozen with the metadata leader": {func(s *scenario, node *sim.Node) {
			node.Pause()
			s.ElectLeader()
		}, stall{500 * ms, 500 * ms}},
	}
	runVariants(t, stallOptions, variants, func(s *scenario, variant failure) {
		meter := s.newStallMeter()
		variant.inject(s, s.b)
		meter.runWriters(variant.limit.endedAfter + time.Second)
		_, further := meter.summarizeStalls(s.b)
		require.False(s.t, slices.ContainsFunc(s.Nodes, func(owner *sim.Node) bool { return s.isHolder(s.b, owner) }))
		require.LessOrEqual(s.t, further.slowest, variant.limit.slowest)
		require.LessOrEqual(s.t, further.endedAfter, variant.limit.endedAfter)
	})
}

func TestHoldersDoNotProlongTheOutageOfAZone(t *testing.T) {
	variants := map[string]shutdown{"power cut": (*scenario).cutPower, "process crash": (*scenario).killNodes}
	runVariantsWithAndWithoutMarks(t, stallOptions, variants, func(s *scenario, shutDown shutdown) {
		meter := s.newStallMeter()
		zone := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool { return s.Config.Nodes[node.ID].Zone != s.Config.Nodes[0].Zone })
		shutDown(s, zone...)
		meter.runWriters(time.Second)
		own, _ := meter.summarizeStalls(zone...)
		require.Less(s.t, own.slowest, s.Config.Settings.Lease+60*time.Millisecond)
	})
}

func TestDrainedHolderStallsNoPartition(t *testing.T) {
	runScript(t, stallOptions, func(s *scenario) {
		meter := s.newStallMeter()
		for drain := (api.DrainState{}); !drain.Done; meter.runWriters(time.Millisecond) {
			var err error
			drain, err = sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.DrainState, error)) { leader.Drain(getName(s.b), done) })
			require.NoError(s.t, err)
			require.Less(s.t, s.Now()-meter.startedAt, waitTimeout)
		}
		s.cutPower(s.b)
		meter.runWriters(time.Second)
		s.b.Start()
		meter.runWriters(time.Second)
		_, further := meter.summarizeStalls(s.b)
		require.Zero(s.t, further.endedAfter)
	})
}

func TestFailedHolderStallsOnlyItsOwnersUntilAMetadataLeaderReturns(t *testing.T) {
	runScript(t, stallOptions, func(s *scenario) {
		meter := s.newStallMeter()
		awaiting := slices.DeleteFunc(slices.Clone(s.Nodes), func(owner *sim.Node) bool { return owner != s.b && !s.isHolder(s.b, owner) })
		s.DeposeLeader(0)
		s.b.Kill()
		meter.runWriters(500 * time.Millisecond)
		s.ElectLeader()
		meter.runWriters(time.Second)
		own, further := meter.summarizeStalls(s.b)
		require.LessOrEqual(s.t, further.endedAfter, own.endedAfter)
		_, unrelated := meter.summarizeStalls(awaiting...)
		require.Zero(s.t, unrelated.endedAfter)
	})
}
