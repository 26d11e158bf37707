package rereplication

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const fullPartitionSize = 10_000_000_000

// replaceCopies gives a target in view to each copy of the removed nodes, second copies first.
func (l *layout) replaceCopies(t *testing.T, view Cluster) {
	survivors := make([][]model.NodeID, len(l.holders))
	for partition, holders := range l.holders {
		survivors[partition] = slices.DeleteFunc(holders[:], func(node model.NodeID) bool { return !view[node].Available })
	}
	for index, kind := range []Kind{SecondCopy, ThirdCopy} {
		for partition, holders := range survivors {
			if len(holders) != index+1 {
				continue
			}
			request := newRequest(kind, 0, fullPartitionSize, holders...)
			request.group = findSharedGroup(l.keyMap, model.PartitionID(partition))
			target, obstacle := view.PickTarget(request)
			require.Equal(t, ObstacleNone, obstacle, "copy %d of partition %d", len(holders)+1, partition)
			view.AssignTarget(request, target)
			survivors[partition] = append(holders, target)
		}
	}
}

func TestClusterThatIs75PercentFullAbsorbsTheLossOfATenthOfItsNodes(t *testing.T) {
	for _, nodeCount := range []int{10, 40, 400} {
		// A layout has five racks, so every fifth node is in the same one.
		for name, stride := range map[string]int{"all racks": 1, "one rack": 5} {
			t.Run(fmt.Sprintf("%d nodes, losses in %s", nodeCount, name), func(t *testing.T) {
				t.Parallel()
				l := newLayout(nodeCount, 120*nodeCount)
				for index := range nodeCount / 10 {
					l.removed = append(l.removed, model.NodeID(index*stride))
				}
				const capacity = 360 * fullPartitionSize * 100 / 75
				view := l.newView()
				for index := range view {
					node := &view[index]
					node.StoredBytes, node.largestSize = int64(node.CopyCount)*fullPartitionSize, fullPartitionSize
					node.FreeBytes = capacity - node.StoredBytes
				}
				l.replaceCopies(t, view)
				for index := range view {
					// A node stops refusing values at 5/4 of its reserve, which is 1/8 of its tables.
					require.Greater(t, capacity-view[index].StoredBytes, view[index].StoredBytes*5/32, "free bytes of node %d", index)
				}
			})
		}
	}
}

func TestDenseTargetKeepsMoreThanItsReserve(t *testing.T) {
	const capacity = 480 * fullPartitionSize
	nodes, request := newCluster("a"), newRequest(ThirdCopy, 0, fullPartitionSize)
	for nodes[0].FreeBytes = capacity; nodes[0].hasRoom(fullPartitionSize); {
		nodes.AssignTarget(request, 0)
	}
	require.InDelta(t, 0.855, float64(nodes[0].StoredBytes)/capacity, 0.005)
}

func TestSpareBytesMatchTheAdmittedCopies(t *testing.T) {
	for _, copyCount := range []int{0, 10, 30, 60, 360} {
		for _, freeCount := range []int64{5, 20, 120} {
			nodes, request := newCluster("a"), newRequest(ThirdCopy, 0, fullPartitionSize)
			for range copyCount {
				nodes[0].AddCopy(fullPartitionSize, false)
			}
			nodes[0].FreeBytes = freeCount * fullPartitionSize
			spareBytes := computeSpareBytes(nodes[0].FreeBytes, nodes[0].StoredBytes, fullPartitionSize)
			for nodes[0].hasRoom(fullPartitionSize) {
				nodes.AssignTarget(request, 0)
			}
			require.InDelta(t, nodes[0].IncomingBytes, max(spareBytes, 0), fullPartitionSize, "%d copies, space for %d", copyCount, freeCount)
		}
	}
}
