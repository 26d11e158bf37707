package markholders

import (
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const siteRackCount = 10

// site is a cluster whose node i is in rack i mod its rack count, and whose rack i is in zone i mod its zone count.
type site struct {
	locations  []placement.Location
	partitions [][model.ReplicaCount]model.NodeID
	holders    [][]model.NodeID
}

func newSite(nodeCount, rackCount, zoneCount int) *site {
	s := &site{locations: make([]placement.Location, nodeCount)}
	for node := range s.locations {
		if s.locations[node].Rack = fmt.Sprint(node % rackCount); zoneCount > 0 {
			s.locations[node].Zone = fmt.Sprint(node % rackCount % zoneCount)
		}
	}
	return s
}

func (s *site) getHolderCount(node int) int {
	return min(countNeededHolders(s.locations[node], s.locations), model.DefaultHolderCount)
}

// assignHolders lets the nodes choose in order, and returns the number of nodes whose marks each holds.
func (s *site) assignHolders(order []int) (ranks []int) {
	ranks, s.holders = make([]int, len(order)), make([][]model.NodeID, len(order))
	peerPairs := make([][][2]model.NodeID, len(order))
	for _, nodes := range s.partitions {
		for index, node := range nodes {
			peerPairs[node] = append(peerPairs[node], [2]model.NodeID{nodes[(index+1)%len(nodes)], nodes[(index+2)%len(nodes)]})
		}
	}
	for _, owner := range order {
		peers, partitionCounts := make(map[model.NodeID]candidate), make(map[rackPair]int)
		for _, pair := range peerPairs[owner] {
			partitionCounts[rackPair{s.locations[pair[0]].Rack, s.locations[pair[1]].Rack}]++
			for _, peer := range pair {
				peers[peer] = candidate{s.locations[peer], peer, ranks[peer], false}
			}
		}
		self := candidate{Location: s.locations[owner], node: model.NodeID(owner)}
		for _, holder := range selectHolders(self, slices.Collect(maps.Values(peers)), partitionCounts, s.getHolderCount(owner)) {
			s.holders[owner] = append(s.holders[owner], holder.node)
			ranks[holder.node]++
		}
	}
	return ranks
}

// measureProvenShare returns, of the partitions with a copy in the racks of the bit set upRacks, the share that has a proof.
func (s *site) measureProvenShare(upRacks uint) float64 {
	isUp := func(node model.NodeID) bool { return upRacks>>(node%siteRackCount)&1 != 0 }
	var copyCount, provenCount float64
	for _, nodes := range s.partitions {
		survivors := slices.DeleteFunc(nodes[:], func(node model.NodeID) bool { return !isUp(node) })
		if len(survivors) > 0 {
			copyCount++
		}
		if len(survivors) > 1 || len(survivors) == 1 && slices.ContainsFunc(s.holders[survivors[0]], isUp) {
			provenCount++
		}
	}
	return provenCount / copyCount
}

func TestAnyFiveOfTenRacksProve95PercentOfTheirPartitions(t *testing.T) {
	for _, size := range []struct{ nodeCount, zoneCount, orderCount int }{{40, 0, 20}, {40, 3, 20}, {400, 0, 2}, {400, 3, 2}} {
		t.Run(fmt.Sprintf("%d nodes in %d zones", size.nodeCount, size.zoneCount), func(t *testing.T) {
			t.Parallel()
			s := newSite(size.nodeCount, siteRackCount, size.zoneCount)
			s.partitions = placement.PlaceGroups(s.locations, model.KeyMap{Hash: model.KeyHashSlot, PartitionCount: 120 * size.nodeCount})
			worstShare, maxRank := 1.0, 0
			for seed := range uint64(size.orderCount) {
				maxRank = max(maxRank, slices.Max(s.assignHolders(rand.New(rand.NewPCG(seed, 0)).Perm(size.nodeCount))))
				for upRacks := range uint(1 << siteRackCount) {
					if bits.OnesCount(upRacks) == siteRackCount/2 {
						worstShare = min(worstShare, s.measureProvenShare(upRacks))
					}
				}
			}
			t.Logf("the worst five racks prove %.1f%%, and a node holds the marks of up to %d", 100*worstShare, maxRank)
			require.GreaterOrEqual(t, worstShare, 0.95)
		})
	}
}

func TestHolderCountFollowsTheRacksAndZones(t *testing.T) {
	for _, row := range []struct{ nodeCount, rackCount, zoneCount, node, expected int }{
		{6, 1, 0, 0, 3}, {24, 3, 0, 0, 3}, {24, 3, 3, 0, 3}, {24, 5, 0, 0, 3}, {24, 8, 0, 0, 4}, {40, 10, 0, 0, 5}, {400, 10, 0, 0, 4}, {400, 100, 0, 0, 4},
		{400, 10, 1, 0, 4}, {24, 6, 3, 0, 4}, {400, 9, 3, 0, 4}, {400, 10, 3, 0, 6}, {400, 10, 3, 1, 5}, {40, 10, 3, 1, 6},
	} {
		require.Equal(t, row.expected, newSite(row.nodeCount, row.rackCount, row.zoneCount).getHolderCount(row.node), "%+v", row)
	}
}
