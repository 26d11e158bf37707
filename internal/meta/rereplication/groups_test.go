package rereplication

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// layout applies the scheduler's decisions to a placement at once.
type layout struct {
	keyMap    model.KeyMap
	locations []placement.Location
	removed   []model.NodeID
	holders   [][model.ReplicaCount]model.NodeID
	random    *rand.Rand
}

func newLayout(nodeCount, partitionCount int) *layout {
	l := &layout{keyMap: model.KeyMap{Hash: model.KeyHashSlot, PartitionCount: partitionCount}, random: rand.New(rand.NewPCG(1, 2))}
	l.addNodes(nodeCount)
	l.holders = placement.PlaceGroups(l.locations, l.keyMap)
	return l
}

func (l *layout) addNodes(count int) {
	for range count {
		l.locations = append(l.locations, placement.Location{Rack: strconv.Itoa(len(l.locations) % 5)})
	}
}

func (l *layout) newView() Cluster {
	view := make(Cluster, len(l.locations))
	for index, location := range l.locations {
		view[index] = Node{Location: location, Available: !slices.Contains(l.removed, model.NodeID(index)), FreeBytes: 1 << 50}
	}
	for partition, holders := range l.holders {
		for _, holder := range holders {
			view[holder].AddCopy(0, false)
			view[holder].addGroup(findSharedGroup(l.keyMap, model.PartitionID(partition)))
		}
		view.AddPeers(holders[:])
	}
	view.SetShares(len(l.holders))
	return view
}

// removeNode replaces the copies of node. Without hasAffinity, it splits their groups as busy targets can.
func (l *layout) removeNode(node model.NodeID, hasAffinity bool) {
	l.removed = append(l.removed, node)
	view := l.newView()
	for partition, holders := range l.holders {
		if index := slices.Index(holders[:], node); index >= 0 {
			request := newRequest(ThirdCopy, 0, 0, slices.Delete(holders[:], index, index+1)...)
			if hasAffinity {
				request.group = findSharedGroup(l.keyMap, model.PartitionID(partition))
			}
			target, _ := view.PickTarget(request)
			view.AssignTarget(request, target)
			l.holders[partition] = [model.ReplicaCount]model.NodeID(append(request.Holders, target))
		}
	}
}

// balanceNodes repeats the balancing until it plans nothing, and returns the number of copies that moved. A third of each plan's copies wait
// for the next plan, which splits their groups.
func (l *layout) balanceNodes(t *testing.T) (copyCount int) {
	for range 100 {
		groups := make([]Group, l.keyMap.GetGroupCount())
		for partition, holders := range l.holders {
			index := l.keyMap.FindGroup(model.PartitionID(partition))
			groups[index] = groups[index].addPartition(model.PartitionID(partition), holders[:], 0)
		}
		l.random.Shuffle(len(groups), func(a, b int) { groups[a], groups[b] = groups[b], groups[a] })
		view := l.newView()
		moves := view.BalanceCopies(groups)
		if len(moves) == 0 {
			counts := make([]int, len(view))
			for _, unit := range slices.Concat(groups...) {
				counts[unit.Holders[0]] += len(unit.Partitions)
			}
			if moves = view.BalancePrimaries(groups, counts); len(moves) == 0 {
				return copyCount
			}
		}
		for _, move := range moves {
			holders := l.holders[move.Partition][:]
			if from, to := slices.Index(holders, move.From), slices.Index(holders, move.To); to >= 0 {
				holders[from], holders[to] = move.To, move.From
			} else if l.random.IntN(3) > 0 {
				holders[from], copyCount = move.To, copyCount+1
			}
		}
	}
	require.FailNow(t, "the balancing does not end")
	return 0
}

// requireDirectShare checks the share of the points whose primary has the most of their slot, while the nodes in down have failed over.
func (l *layout) requireDirectShare(t *testing.T, event string, down ...model.NodeID) {
	directCount, pointCounts := 0, make([]int, len(l.locations))
	for slot := range model.SlotCount {
		clear(pointCounts)
		for partition, share := range l.keyMap.ListSlotShares(slot) {
			holders := l.holders[partition][:]
			pointCounts[holders[slices.IndexFunc(holders, func(node model.NodeID) bool { return !slices.Contains(down, node) })]] += share
		}
		directCount += slices.Max(pointCounts)
	}
	copyCounts, primaryCounts := make([]int, len(l.locations)), make([]int, len(l.locations))
	for _, holders := range l.holders {
		primaryCounts[holders[0]]++
		for _, holder := range holders {
			copyCounts[holder]++
		}
	}
	copyCounts, primaryCounts = copyCounts[len(l.removed):], primaryCounts[len(l.removed):]
	share := float64(directCount) / (1 << 32)
	t.Logf("%s: %.1f%% direct, %d to %d copies, %d to %d primaries", event, 100*share,
		slices.Min(copyCounts), slices.Max(copyCounts), slices.Min(primaryCounts), slices.Max(primaryCounts))
	require.Greater(t, share, 0.93, event)
	for _, counts := range [][]int{copyCounts, primaryCounts} {
		require.LessOrEqual(t, slices.Max(counts), slices.Min(counts)*16/10+4, event)
	}
}

func TestSlotsKeepLeadingToPrimariesAsNodesComeAndGo(t *testing.T) {
	for partitionCount, nodeCount := range map[int]int{3: 6, 256: 6, 4096: 20, 6000: 100, 16_500: 40, 48_000: 400, 100_000: 60} {
		t.Run(strconv.Itoa(partitionCount), func(t *testing.T) {
			t.Parallel()
			l := newLayout(nodeCount, partitionCount)
			l.requireDirectShare(t, "bootstrap")
			require.Zero(t, l.balanceNodes(t))
			l.requireDirectShare(t, "failover", 0, 1)

			l.addNodes(nodeCount / 3)
			copyCount := l.balanceNodes(t)
			require.LessOrEqual(t, copyCount, partitionCount, "the new nodes' share is three quarters of that")
			l.requireDirectShare(t, "added nodes, which moved "+strconv.Itoa(copyCount))

			removedCount := model.NodeID(1 + nodeCount/10)
			for node := range removedCount {
				l.removeNode(node, true)
			}
			copyCount = l.balanceNodes(t)
			require.LessOrEqual(t, copyCount, partitionCount/20+10)
			l.requireDirectShare(t, "decommission, after which moved "+strconv.Itoa(copyCount))

			for node := range removedCount {
				l.removeNode(removedCount+node, false)
			}
			copyCount = l.balanceNodes(t)
			l.requireDirectShare(t, "split groups, after which moved "+strconv.Itoa(copyCount), 2*removedCount, 2*removedCount+1)
		})
	}
}
