package placement

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// partitionsPerNode is the ratio of the target cluster.
const partitionsPerNode = 120

func listRacks(nodeCount, rackCount int) []string {
	racks := make([]string, nodeCount)
	for node := range racks {
		racks[node] = fmt.Sprint("r", node%rackCount)
	}
	return racks
}

func locateRacks(racks []string) (locations []Location) {
	for _, rack := range racks {
		locations = append(locations, Location{Rack: rack})
	}
	return locations
}

// nodeLoads holds one count of each kind for each node.
type nodeLoads struct {
	copies, primaries, peers []int
}

// measureLoads requires that each partition has distinct nodes in as many racks as possible.
func measureLoads(t *testing.T, racks []string, partitionCount int) nodeLoads {
	partitions := Place(locateRacks(racks), partitionCount)
	require.Len(t, partitions, partitionCount)
	expectedRackCount := min(model.ReplicaCount, countDistinct(racks))
	loads := nodeLoads{make([]int, len(racks)), make([]int, len(racks)), make([]int, len(racks))}
	connected := make(map[[2]model.NodeID]bool)
	for _, nodes := range partitions {
		if countDistinct(nodes[:]) != model.ReplicaCount ||
			countDistinct([]string{racks[nodes[0]], racks[nodes[1]], racks[nodes[2]]}) != expectedRackCount {
			t.Fatalf("the nodes %v are not distinct, or not in %d racks", nodes, expectedRackCount)
		}
		loads.primaries[nodes[0]]++
		for _, node := range nodes {
			loads.copies[node]++
			for _, peer := range nodes {
				if pair := [2]model.NodeID{node, peer}; peer != node && !connected[pair] {
					connected[pair] = true
					loads.peers[node]++
				}
			}
		}
	}
	return loads
}

func countDistinct[Value cmp.Ordered](values []Value) int {
	return len(slices.Compact(slices.Sorted(slices.Values(values))))
}

// requireBalance requires that every count is within the share tolerance of expected.
func requireBalance(t *testing.T, counts []int, expected int, tolerance float64, kind string) {
	require.InEpsilon(t, expected, slices.Min(counts), tolerance, kind)
	require.InEpsilon(t, expected, slices.Max(counts), tolerance, kind)
}

func TestPlaceSpreadsAndBalancesCopies(t *testing.T) {
	for _, nodeCount := range []int{3, 40, 400, 1000} {
		for _, rackCount := range []int{1, 2, 8} {
			t.Run(fmt.Sprintf("%d nodes in %d racks", nodeCount, rackCount), func(t *testing.T) {
				loads := measureLoads(t, listRacks(nodeCount, rackCount), partitionsPerNode*nodeCount)
				// The rack constraint can put a node in one copyset more or fewer.
				requireBalance(t, loads.copies, partitionsPerNode*model.ReplicaCount, 1.01/copysetsPerNode, "copies")
				requireBalance(t, loads.primaries, partitionsPerNode, 0.05, "primaries")
				require.LessOrEqual(t, slices.Max(loads.peers), 2*(copysetsPerNode+1))
				require.GreaterOrEqual(t, slices.Min(loads.peers), min(nodeCount-1, copysetsPerNode), "a rebuild needs many sources")
			})
		}
	}
}

func TestPlaceSpreadsFewPartitions(t *testing.T) {
	for _, partitionCount := range []int{1, 13, 40, 159} {
		loads := measureLoads(t, listRacks(40, 8), partitionCount)
		require.LessOrEqual(t, slices.Max(loads.copies)-slices.Min(loads.copies), 2, "%d partitions", partitionCount)
	}
}

func TestPlacePrefersDistinctRacksToBalance(t *testing.T) {
	loads := measureLoads(t, []string{"small", "medium", "medium", "large", "large", "large", "large"}, 700)
	require.Equal(t, 700, loads.copies[0])
}

func TestPlaceIsDeterministic(t *testing.T) {
	require.Equal(t, Place(locateRacks(listRacks(40, 8)), 1000), Place(locateRacks(listRacks(40, 8)), 1000))
}

func TestPickTarget(t *testing.T) {
	holders := []candidateNode{{Node: 0, Location: Location{Rack: "a"}}, {Node: 1, Location: Location{Rack: "a"}}, {Node: 2, Location: Location{Rack: "b"}}}
	for name, test := range map[string]struct {
		candidates    []candidateNode
		expectedIndex int
	}{
		"no candidate":                  {nil, -1},
		"only holders":                  {holders, -1},
		"holder with a lower load":      {[]candidateNode{{2, Location{Rack: "b"}, 0, nil}, {3, Location{Rack: "a"}, 9, nil}}, 1},
		"unused rack before load":       {[]candidateNode{{3, Location{Rack: "b"}, 0, nil}, {4, Location{Rack: "c"}, 9, nil}, {5, Location{Rack: "a"}, 0, nil}}, 1},
		"least used rack before load":   {[]candidateNode{{3, Location{Rack: "a"}, 0, nil}, {4, Location{Rack: "b"}, 9, nil}}, 1},
		"lowest load in an unused rack": {[]candidateNode{{3, Location{Rack: "c"}, 5, nil}, {4, Location{Rack: "d"}, 4, nil}, {5, Location{Rack: "c"}, 6, nil}}, 1},
		"lowest load in a used rack":    {[]candidateNode{{3, Location{Rack: "b"}, 5, nil}, {4, Location{Rack: "b"}, 4, nil}}, 1},
		"first of equal candidates":     {[]candidateNode{{3, Location{Rack: "c"}, 5, nil}, {4, Location{Rack: "d"}, 5, nil}}, 0},
	} {
		require.Equal(t, test.expectedIndex, pickTarget(test.candidates, holders), name)
	}
}

func TestPlaceGivesEachOfThreeZonesOneCopy(t *testing.T) {
	locations := locateRacks(listRacks(40, 8))
	for node := range locations {
		locations[node].Zone = fmt.Sprint("z", node%8%3)
	}
	for _, nodes := range Place(locations, 1000) {
		require.Equal(t, 3, countDistinct([]string{locations[nodes[0]].Zone, locations[nodes[1]].Zone, locations[nodes[2]].Zone}))
	}
}
