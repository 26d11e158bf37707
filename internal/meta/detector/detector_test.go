package detector

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const testLease = 400 * time.Millisecond

// testCluster reports for nodes that each probe every other at each heartbeat.
type testCluster struct {
	Detector
	clock      time.Duration
	nodeCount  model.NodeID
	conditions Conditions
	// cutAt holds the time at which each silent link was cut.
	cutAt                  map[nodePair]time.Duration
	diskDelays, linkDelays map[model.NodeID]time.Duration
	rebuildRates, logRates map[model.NodeID]float64
	frozen                 []model.NodeID
	locations              map[model.NodeID]Location
}

func newTestCluster(nodeCount model.NodeID) *testCluster {
	c := &testCluster{
		nodeCount: nodeCount, cutAt: map[nodePair]time.Duration{},
		diskDelays: map[model.NodeID]time.Duration{}, linkDelays: map[model.NodeID]time.Duration{},
	}
	c.conditions = Conditions{Lease: testLease, GetRebuildRate: func(node model.NodeID) float64 { return c.rebuildRates[node] }}
	c.conditions.GetLocation = func(node model.NodeID) Location { return c.locations[node] }
	c.runFor(time.Second)
	return c
}

// isolateNodes cuts the links between nodes and all others.
func (c *testCluster) isolateNodes(nodes ...model.NodeID) {
	for other := range c.nodeCount {
		for _, node := range nodes {
			if !slices.Contains(nodes, other) {
				c.cutAt[newNodePair(node, other)] = c.clock
			}
		}
	}
}

func (c *testCluster) newReport(node model.NodeID) *wire.HealthReport {
	report := &wire.HealthReport{DiskDelay: time.Millisecond + c.diskDelays[node]}
	report.LoggedBytes = int64(c.logRates[node] * model.GetHeartbeatInterval(testLease).Seconds())
	for peer := range c.nodeCount {
		if cutAt, isCut := c.cutAt[newNodePair(node, peer)]; isCut {
			report.Silences = append(report.Silences, wire.PeerDelay{Node: peer, Delay: c.clock - cutAt})
		} else if peer != node {
			delay := time.Millisecond + c.linkDelays[node] + c.linkDelays[peer]
			report.RoundTrips = append(report.RoundTrips, wire.PeerDelay{Node: peer, Delay: delay})
		}
	}
	return report
}

// runFor returns the nodes whose verdict changed, in order and with repetitions.
func (c *testCluster) runFor(duration time.Duration) (changed []model.NodeID) {
	for end := c.clock + duration; c.clock < end; {
		c.clock += model.GetHeartbeatInterval(testLease)
		for node := range c.nodeCount {
			if !slices.Contains(c.frozen, node) {
				c.AddReport(c.clock, testLease, node, c.newReport(node))
			}
		}
		changed = append(changed, c.Update(c.clock, c.conditions)...)
	}
	return changed
}

func TestBlamedNodes(t *testing.T) {
	busyRates := map[model.NodeID]float64{2: 2 * minBusyRate}
	for name, test := range map[string]struct {
		inject   func(*testCluster)
		expected []model.NodeID
	}{
		"one node is cut off":   {func(c *testCluster) { c.isolateNodes(5) }, []model.NodeID{5}},
		"a minority is cut off": {func(c *testCluster) { c.isolateNodes(1, 4, 7) }, []model.NodeID{1, 4, 7}},
		"halves are cut apart":  {func(c *testCluster) { c.isolateNodes(0, 1, 2, 3) }, nil},
		"two links share a node": {
			func(c *testCluster) { c.cutAt[nodePair{0, 6}], c.cutAt[nodePair{1, 6}] = c.clock, c.clock }, []model.NodeID{6},
		},
		"a frozen node is silent": {func(c *testCluster) { c.isolateNodes(5); c.frozen = []model.NodeID{5} }, nil},
		"one slow disk":           {func(c *testCluster) { c.diskDelays[2] = 100 * time.Millisecond }, []model.NodeID{2}},
		"one slow link":           {func(c *testCluster) { c.linkDelays[2] = 100 * time.Millisecond }, []model.NodeID{2}},
		"a disk is a little slow": {func(c *testCluster) { c.diskDelays[2] = 30 * time.Millisecond }, nil},
		"three slow disks": {func(c *testCluster) {
			c.diskDelays[1], c.diskDelays[2], c.diskDelays[3] = time.Second, time.Second, time.Second
		}, nil},
		"the slowest in an overload": {func(c *testCluster) {
			for node := range c.nodeCount {
				c.diskDelays[node] = 200 * time.Millisecond
			}
			c.diskDelays[2] = time.Second
		}, nil},
		"a slow machine in an overload": {func(c *testCluster) {
			c.diskDelays[2], c.linkDelays[2] = 90*time.Millisecond, 400*time.Millisecond
		}, nil},
		"a machine that has almost stopped": {func(c *testCluster) {
			c.diskDelays[2], c.linkDelays[2] = maxSaturationDelay, maxSaturationDelay
		}, []model.NodeID{2}},
		"a slow disk in a distant machine": {func(c *testCluster) {
			c.diskDelays[2], c.linkDelays[2] = 500*time.Millisecond, 20*time.Millisecond
		}, []model.NodeID{2}},
		"a rebuild loads a link": {func(c *testCluster) { c.linkDelays[2], c.rebuildRates = 100*time.Millisecond, busyRates }, nil},
		"a very slow disk in a rebuild": {
			func(c *testCluster) { c.diskDelays[2], c.rebuildRates = time.Second, busyRates }, []model.NodeID{2},
		},
		"a hot key loads a link": {func(c *testCluster) { c.linkDelays[2], c.logRates = time.Second, busyRates }, nil},
		"a mass recovery": {func(c *testCluster) {
			c.isolateNodes(5)
			c.diskDelays[2], c.conditions.IsRecovering = time.Second, true
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(8)
			test.inject(c)
			require.ElementsMatch(t, test.expected, c.runFor(time.Minute))
		})
	}
}

func TestShortFaultsBlameNobody(t *testing.T) {
	c := newTestCluster(8)
	c.diskDelays[2], c.cutAt[nodePair{0, 1}] = time.Second, c.clock
	require.Empty(t, c.runFor(7*retransmissionTimeout))
	clear(c.diskDelays)
	clear(c.cutAt)
	require.Empty(t, c.runFor(time.Minute))
}

func TestQueuesThatMoveBetweenNodesBlameNobody(t *testing.T) {
	c := newTestCluster(40)
	c.linkDelays[0] = 300 * time.Millisecond
	for node := model.NodeID(1); node < c.nodeCount; node++ {
		c.diskDelays = map[model.NodeID]time.Duration{node: 100 * time.Millisecond, c.nodeCount - node: 100 * time.Millisecond}
		require.Empty(t, c.runFor(windowLength))
	}
	clear(c.diskDelays)
	require.Equal(t, []model.NodeID{0}, c.runFor(historyLength*windowLength))
}

func TestOnePeakAboveTheNoiseBlamesNobody(t *testing.T) {
	c := newTestCluster(8)
	c.diskDelays[1], c.diskDelays[2] = 40*time.Millisecond, 100*time.Millisecond
	require.Empty(t, c.runFor(historyLength*windowLength))
	c.diskDelays[2] = time.Second
	require.Empty(t, c.runFor(2*windowLength))
	require.Equal(t, []model.NodeID{2}, c.runFor(minOutlierCount*windowLength))
}

func TestGracePeriodOutlastsTheHighestLateness(t *testing.T) {
	c := newTestCluster(8)
	delayHeartbeats := func(duration time.Duration, nodes ...model.NodeID) {
		c.frozen = nodes
		c.runFor(duration)
		c.frozen = nil
		c.runFor(4 * latenessPeriod)
	}
	delayHeartbeats(300*time.Millisecond, 1)
	require.Zero(t, c.GetGracePeriod(c.clock, testLease))
	delayHeartbeats(300*time.Millisecond, 1, 2)
	delayHeartbeats(200*time.Millisecond, 0, 3)
	require.Equal(t, 500*time.Millisecond, c.GetGracePeriod(c.clock, testLease))
	c.runFor(latenessPeriodCount * latenessPeriod)
	require.Zero(t, c.GetGracePeriod(c.clock, testLease))
}

func TestRelapseLengthensTheHoldDown(t *testing.T) {
	c := newTestCluster(8)
	for flapCount := range maxFlapCount + 2 {
		c.diskDelays[2] = time.Second
		require.Len(t, c.runFor((minOutlierCount+2)*windowLength), 1)
		clear(c.diskDelays)
		require.Empty(t, c.runFor(baseHoldDown<<min(flapCount, maxFlapCount)-windowLength))
		require.Len(t, c.runFor(3*windowLength), 1)
	}
}

func TestReportAboutUnknownNodesIsIgnored(t *testing.T) {
	c := newTestCluster(3)
	unknown := []wire.PeerDelay{{Node: 900, Delay: time.Hour}}
	c.AddReport(c.clock, testLease, 0, &wire.HealthReport{RoundTrips: unknown, Silences: unknown})
	require.Empty(t, c.Update(c.clock+updateInterval, c.conditions))
	require.Empty(t, c.runFor(2*windowLength))
}

func TestSplitWhoseLinksReturnOneByOneBlamesNobody(t *testing.T) {
	for _, staysCut := range []bool{false, true} {
		c := newTestCluster(6)
		c.isolateNodes(0, 1, 2)
		require.Empty(t, c.runFor(10*time.Second))
		for node := range model.NodeID(2) {
			for peer := range c.nodeCount {
				delete(c.cutAt, newNodePair(node, peer))
			}
			require.Empty(t, c.runFor(time.Second))
		}
		if staysCut {
			require.Equal(t, []model.NodeID{2}, c.runFor(splitHealingDuration))
		} else {
			clear(c.cutAt)
			require.Empty(t, c.runFor(10*time.Second))
		}
	}
}
