package rebuild

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

func TestTargetIsAvailableHasRoomAndAvoidsUsedRacks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const size = 100 << 20
		nodes := make([]Node, rapid.IntRange(3, 12).Draw(t, "nodes"))
		for index := range nodes {
			nodes[index] = Node{
				Rack: strconv.Itoa(rapid.IntRange(0, 3).Draw(t, "rack")), Available: rapid.Bool().Draw(t, "available"),
				StoredBytes: rapid.Int64Range(0, 1<<30).Draw(t, "stored"),
				FreeBytes:   rapid.SampledFrom([]int64{size, 1 << 40}).Draw(t, "free"),
			}
		}
		holders, before := []proto.NodeID{0, 1}, slices.Clone(nodes)
		target, found := PickTarget(nodes, holders, size, func(node proto.NodeID) bool { return node < 2 })
		require.True(t, !found || target >= 2 && before[target].Available && before[target].FreeBytes > size)
		for _, other := range before[2:] {
			if other.Available && other.FreeBytes > size {
				require.True(t, found)
				difference := countInRack(nodes, holders, other.Rack) - countInRack(nodes, holders, nodes[target].Rack)
				require.True(t, difference > 0 || difference == 0 && other.StoredBytes >= before[target].StoredBytes)
			}
		}
	})
}

func TestAssignedCopiesDoNotOverfillADisk(t *testing.T) {
	nodes, count := []Node{{Available: true, FreeBytes: 100 << 30}}, 0
	for found := true; found; count++ {
		_, found = PickTarget(nodes, nil, 10<<30, func(proto.NodeID) bool { return false })
	}
	require.Equal(t, 8, count-1)
}

func TestBalancingKeepsRacksApart(t *testing.T) {
	nodes := []Node{{Rack: "a"}, {Rack: "b"}, {Rack: "c"}, {Rack: "a"}, {Rack: "c"}}
	for index := range nodes {
		nodes[index].Available, nodes[index].FreeBytes = true, 1<<40
	}
	moves := BalanceCopies(nodes, slices.Repeat([]Partition{{Holders: []proto.NodeID{0, 1, 2}}}, 30))
	require.NotEmpty(t, moves)
	for _, move := range moves {
		require.Equal(t, nodes[move.From].Rack, nodes[move.To].Rack)
	}
}

func TestModelledControllerBeatsTheFixedRateAndTheDeadline(t *testing.T) {
	model := Model{
		NodeCount: 8, RackCount: 4, PartitionCount: 120, SingleCopy: true, PartitionSize: 10e9, Bandwidth: 1.25e9,
		WriteRate: 18_000, WriteSize: 400, WriteLatency: 2 * time.Millisecond, Deadline: time.Hour,
	}
	controlled, err := model.Run()
	require.NoError(t, err)
	require.EqualValues(t, 2.4e12, controlled.BytesMoved)
	require.Less(t, controlled.Seconds, (15 * time.Minute).Seconds())
	require.Less(t, controlled.TwoCopiesSeconds, controlled.Seconds)
	model.FixedRate = 40e6
	fixed, err := model.Run()
	require.NoError(t, err)
	require.Greater(t, fixed.Seconds, time.Hour.Seconds())
	model.LostCount = model.NodeCount
	_, err = model.Run()
	require.ErrorContains(t, err, "survive")
}
