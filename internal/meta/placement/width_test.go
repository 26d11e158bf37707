package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const outageCount = 200

// outageEffect describes the partitions that keep one copy or none while some nodes are down.
type outageEffect struct {
	// sourceCount nodes hold the loneCount partitions with one copy, and none holds more than maxLoneCount.
	loneCount, sourceCount, maxLoneCount int
	deadCount                            int
}

// sampleOutages returns the effects of outageCount random sets of downCount nodes.
func sampleOutages(partitions [][model.ReplicaCount]model.NodeID, nodeCount, downCount int) []outageEffect {
	random, effects := rand.New(rand.NewPCG(1, 1)), make([]outageEffect, outageCount)
	for index := range effects {
		effect, ranks, loneCounts := &effects[index], random.Perm(nodeCount), map[model.NodeID]int{}
		for _, nodes := range partitions {
			switch live := slices.DeleteFunc(nodes[:], func(node model.NodeID) bool { return ranks[node] < downCount }); len(live) {
			case 0:
				effect.deadCount++
			case 1:
				loneCounts[live[0]]++
				effect.loneCount, effect.maxLoneCount = effect.loneCount+1, max(effect.maxLoneCount, loneCounts[live[0]])
			}
		}
		effect.sourceCount = len(loneCounts)
	}
	return effects
}

func computeMean(effects []outageEffect, getValue func(outageEffect) int) (mean float64) {
	for _, effect := range effects {
		mean += float64(getValue(effect)) / outageCount
	}
	return mean
}

// BenchmarkPlacementWidth calculates the table of journal/placement-width.md.
func BenchmarkPlacementWidth(b *testing.B) {
	const nodeCount = 400
	locations, keyMap := locateRacks(listRacks(nodeCount, 20)), model.KeyMap{Hash: model.KeyHashSlot, PartitionCount: 48_000}
	for _, width := range []int{12, 21, 25, 31, 41, 62, 123} {
		b.Run(fmt.Sprint(width), func(b *testing.B) {
			var partitions [][model.ReplicaCount]model.NodeID
			for b.Loop() {
				partitions = placeGroupsInCopysets(locations, keyMap, width)
			}
			triples, pairs := map[[model.ReplicaCount]model.NodeID]bool{}, map[[2]model.NodeID]bool{}
			for _, nodes := range partitions {
				slices.Sort(nodes[:])
				triples[nodes] = true
				for _, pair := range [][2]model.NodeID{{nodes[0], nodes[1]}, {nodes[0], nodes[2]}, {nodes[1], nodes[2]}} {
					pairs[pair] = true
				}
			}
			late := sampleOutages(partitions, nodeCount, nodeCount/10)
			b.ReportMetric(float64(len(triples)), "triples")
			b.ReportMetric(2*float64(len(pairs))/nodeCount, "peers")
			b.ReportMetric(computeMean(late, func(effect outageEffect) int { return effect.loneCount }), "lone")
			b.ReportMetric(computeMean(late, func(effect outageEffect) int { return effect.sourceCount }), "sources")
			b.ReportMetric(computeMean(late, func(effect outageEffect) int { return effect.maxLoneCount }), "max-lone/source")
			b.ReportMetric(computeMean(late, func(effect outageEffect) int { return effect.deadCount }), "dead")
			b.ReportMetric(computeMean(late, func(effect outageEffect) int { return min(effect.deadCount, 1) }), "any-dead")
		})
	}
}
