package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// startNoise pauses one of the first twentieth of the nodes for 250 ms, about every 3 s each, and returns the count of those.
func (c *trafficCluster) startNoise() (noisyCount int) {
	random := rand.New(rand.NewPCG(3, 3))
	noisyCount = len(c.Nodes) / 20
	for _, node := range c.Nodes[:noisyCount] {
		var pauseNode func()
		pauseNode = func() {
			node.Pause()
			c.After(250*time.Millisecond, node.Resume)
			c.After(2*time.Second+time.Duration(random.Int64N(int64(2*time.Second))), pauseNode)
		}
		c.After(time.Duration(random.Int64N(int64(2*time.Second))), pauseNode)
	}
	return noisyCount
}

func TestNoisyHostsNeitherDelayTheVerdictOnARackNorGetOne(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{120, 400} {
		for name, isFrozen := range map[string]func(node model.NodeID) bool{
			"one rack":                   func(node model.NodeID) bool { return node%trafficRackCount == trafficRackCount-1 },
			"half of the nodes of racks": func(node model.NodeID) bool { return node/trafficRackCount%2 == 1 },
		} {
			t.Run(fmt.Sprint(name, " of ", nodeCount), func(t *testing.T) {
				t.Parallel()
				c := newTrafficCluster(t, nodeCount, nodeCount)
				noisyCount := c.startNoise()
				c.runPhase("noise", 4*time.Second)
				// The first long pause of another node is no failure either.
				c.Nodes[noisyCount].Pause()
				c.runPhase("long pause", 600*time.Millisecond)
				c.Nodes[noisyCount].Resume()
				c.runPhase("noise", time.Second)
				require.Zero(t, c.GetLeader().GetFailureCounts().Down)

				frozenCount := 0
				for _, node := range c.Nodes {
					if isFrozen(node.ID) {
						node.Pause()
						frozenCount++
					}
				}
				c.runPhase("silence", c.Config.Settings.Lease+50*time.Millisecond)
				require.Equal(t, frozenCount, c.GetLeader().GetFailureCounts().Down)
				c.runPhase("noise", 2*time.Second)
				require.Equal(t, frozenCount, c.GetLeader().GetFailureCounts().Down)
			})
		}
	}
}
