package detector

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// newZonedCluster has 18 nodes. Node i is in the rack i mod 6, and in the zone i mod 3.
func newZonedCluster() *testCluster {
	c := newTestCluster(18)
	c.locations = map[model.NodeID]Location{}
	for node := range c.nodeCount {
		c.locations[node] = Location{Zone: fmt.Sprint("z", node%3), Rack: fmt.Sprint("r", node%6)}
	}
	return c
}

func TestSlowDomainIsBlamedAndCleared(t *testing.T) {
	rack, zone := []model.NodeID{1, 7, 13}, []model.NodeID{1, 4, 7, 10, 13, 16}
	for name, test := range map[string]struct {
		slow     []model.NodeID
		isBlamed bool
	}{
		"a rack":                  {rack, true},
		"a zone":                  {zone, true},
		"a zone and one more":     {append([]model.NodeID{0}, zone...), true},
		"as many scattered nodes": {[]model.NodeID{0, 1, 2, 3, 4, 5}, false},
		"racks of two zones":      {append([]model.NodeID{0, 6, 12}, rack...), false},
	} {
		for _, isDisk := range []bool{true, false} {
			c := newZonedCluster()
			delays := map[bool]map[model.NodeID]time.Duration{true: c.diskDelays, false: c.linkDelays}[isDisk]
			for _, node := range test.slow {
				delays[node] = 100 * time.Millisecond
			}
			expected := map[bool][]model.NodeID{true: test.slow}[test.isBlamed]
			require.ElementsMatch(t, expected, c.runFor(time.Minute), "%s, disk %v", name, isDisk)
			clear(delays)
			require.ElementsMatch(t, expected, c.runFor(time.Minute), "%s, disk %v", name, isDisk)
		}
	}
}

func TestDistantZoneIsNotBlamed(t *testing.T) {
	c := newZonedCluster()
	for node := model.NodeID(0); node < c.nodeCount; node += 3 {
		c.ResetNode(node)
		c.linkDelays[node] = 40 * time.Millisecond
	}
	clear(c.window.roundTrips)
	require.Empty(t, c.runFor(time.Minute))
}
