package resp

import (
	"slices"
	"testing"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A node does this work once a second while routes change.
func BenchmarkSlotTableOfALargeCluster(b *testing.B) {
	const nodeCount, partitionCount = 400, 48_000
	current := &topology{isLive: slices.Repeat([]bool{true}, nodeCount), keyMap: model.KeyMap{Hash: model.KeyHashSlot, PartitionCount: partitionCount}}
	for partition := range model.PartitionID(partitionCount) {
		current.servers = append(current.servers, current.keyMap.FindGroup(partition)%nodeCount)
	}
	for b.Loop() {
		current.owners = spreadSlots(current.isLive)
		current.owners.assignToServers(current.keyMap, current.servers, current.isLive)
		newSlotTable(nil, current, 0, false)
	}
}
