package reconstruction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

// n0 has missed that n3 joined before n4, and the cluster file lists n4 first. A repetition needs the node IDs of the log.
func TestRepeatedRebuildProvesNodesThatJoinedInAnotherOrder(t *testing.T) {
	c := newTestCluster(t, 5, 1)
	logged, known, listed := c.first.Definition, *c.first.Definition, *c.first.Definition
	known.NodeNames, listed.NodeNames = logged.NodeNames[:3], []string{"n0", "n1", "n2", "n4", "n3"}
	c.nodes[0].dump.Definition, c.nodes[0].snapshots, c.first.Definition = &known, nil, &listed
	c.connections = map[string]uint64{"n0": 1}
	forced := c.forceRebuild("").Command.Rebuild.Definition
	require.ElementsMatch(t, logged.NodeNames, forced.NodeNames)
	knownbug.ExpectSymptom(t, 2601, !hasSameNodeIDs(forced, logged), "the forced rebuild has other node IDs than the log")
}
