package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestCutIsFoundInTimeDuringAnOverload(t *testing.T) {
	c := newTestCluster(8)
	for node := range c.nodeCount {
		c.diskDelays[node], c.linkDelays[node] = 800*time.Millisecond, 200*time.Millisecond
	}
	require.Empty(t, c.runFor(historyLength*windowLength))
	c.isolateNodes(5)
	require.Equal(t, []model.NodeID{5}, c.runFor(2500*time.Millisecond))
}

func TestSilenceOfTwoUsualRoundTripsBlamesNobody(t *testing.T) {
	c := newTestCluster(8)
	for node := range c.nodeCount {
		c.linkDelays[node] = time.Second
	}
	require.Empty(t, c.runFor(historyLength*windowLength))
	c.isolateNodes(5)
	require.Empty(t, c.runFor(4*time.Second))
}

func TestHealedNodeReturnsDespiteTheQueuesOfAnOverload(t *testing.T) {
	c := newTestCluster(8)
	c.isolateNodes(0)
	require.Equal(t, []model.NodeID{0}, c.runFor(2*time.Second))
	for index := range 2 * c.nodeCount {
		if index == c.nodeCount {
			clear(c.cutAt)
		}
		c.diskDelays = map[model.NodeID]time.Duration{1 + index%7: 300 * time.Millisecond}
		if index >= c.nodeCount {
			c.diskDelays[0] = 300 * time.Millisecond
		}
		c.runFor(windowLength)
	}
	require.False(t, c.IsImpaired(0))
}
