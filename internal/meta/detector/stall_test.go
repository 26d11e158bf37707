package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func newLoadedCluster() *testCluster {
	c := newTestCluster(9)
	c.logRates = map[model.NodeID]float64{}
	for node := range c.nodeCount {
		c.logRates[node] = 1000
	}
	c.runFor(minLoadedWindowCount * windowLength)
	return c
}

// stallDisks reports a wait for a sync that grows to duration on each of nodes, and returns the nodes whose verdict changed.
func (c *testCluster) stallDisks(duration time.Duration, nodes ...model.NodeID) (changed []model.NodeID) {
	for start := c.clock; c.clock < start+duration; {
		for _, node := range nodes {
			c.diskDelays[node] = c.clock - start
		}
		changed = append(changed, c.runFor(model.GetHeartbeatInterval(testLease))...)
	}
	for _, node := range nodes {
		delete(c.diskDelays, node)
	}
	return changed
}

func TestDiskThatStallsNowAndThenIsBlamedOnceAndStaysImpaired(t *testing.T) {
	for phase := time.Duration(0); phase < windowLength; phase += windowLength / 10 {
		c := newLoadedCluster()
		c.runFor(phase)
		require.Equal(t, []model.NodeID{4}, append(c.stallDisks(2*time.Second, 4), c.runFor(windowLength)...))
		for range 10 {
			require.Empty(t, c.runFor(5*time.Second))
			require.Empty(t, append(c.stallDisks(2*time.Second, 4), c.runFor(windowLength)...))
		}
		require.Equal(t, []model.NodeID{4}, c.runFor(12*time.Second))
	}
}

func TestStallsThatBlameNobody(t *testing.T) {
	for name, inject := range map[string]func(*testCluster) []model.NodeID{
		"short":  func(c *testCluster) []model.NodeID { return c.stallDisks(minStall-100*time.Millisecond, 4) },
		"shared": func(c *testCluster) []model.NodeID { return c.stallDisks(2*time.Second, 4, 5) },
		"in turn, as in an overload": func(c *testCluster) (changed []model.NodeID) {
			changed = c.stallDisks(time.Second, 0)
			for node := range c.nodeCount - 1 {
				changed = append(changed, c.stallDisks(2*time.Second, node+1)...)
			}
			return changed
		},
		"in a mass recovery": func(c *testCluster) []model.NodeID {
			c.conditions.IsRecovering = true
			return c.stallDisks(2*time.Second, 4)
		},
		"of an idle node": func(c *testCluster) []model.NodeID {
			delete(c.logRates, 4)
			return append(c.runFor(8*windowLength), c.stallDisks(2*time.Second, 4)...)
		},
		"among idle nodes": func(c *testCluster) []model.NodeID {
			for node := range c.nodeCount {
				c.diskDelays[node] = -time.Millisecond // Their reports have no delay.
			}
			return c.stallDisks(2*time.Second, 4)
		},
		"of the whole process": func(c *testCluster) []model.NodeID {
			c.frozen = []model.NodeID{4}
			c.runFor(2 * time.Second)
			c.frozen, c.diskDelays[4] = nil, 2*time.Second
			defer clear(c.diskDelays)
			return c.runFor(model.GetHeartbeatInterval(testLease))
		},
	} {
		c := newLoadedCluster()
		require.Empty(t, append(inject(c), c.runFor(2*windowLength)...), name)
	}
}
