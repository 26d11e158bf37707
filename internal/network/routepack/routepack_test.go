package routepack

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const testPartitionCount = 200

func drawRoute(t *rapid.T, partition model.PartitionID) wire.Route {
	route := wire.Route{Partition: partition, State: wire.RouteState(rapid.IntRange(0, int(wire.RouteWritable)).Draw(t, "state"))}
	if hasServer(route.State) {
		route.Node = model.NodeID(rapid.SampledFrom([]int{0, 1, 2, 3, 3839}).Draw(t, "node"))
		route.Ballot = rapid.SampledFrom([]model.Ballot{1, 1 << 52}).Draw(t, "base") + model.Ballot(rapid.IntRange(0, 9).Draw(t, "step"))
	}
	return route
}

func TestEveryReceiverGetsThePublishedRoutes(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var encoder Encoder
		table, decoders := []wire.Route{}, []*Decoder{NewDecoder(testPartitionCount)}
		getCopies := func(model.PartitionID) (copies []model.Copy) {
			for _, node := range rapid.SliceOfN(rapid.IntRange(0, 4), 0, 5).Draw(t, "copies") {
				copies = append(copies, model.Copy{Node: model.NodeID(node), Role: model.Role(node % 3)})
			}
			return copies
		}
		for range rapid.IntRange(1, 6).Draw(t, "update count") {
			update := wire.RoutingReply{PartitionCount: testPartitionCount, Nodes: []wire.NodeAddress{{Node: 7, Name: "n7", Run: 1 << 60}}, Routes: []wire.Route{}}
			for partition := range model.PartitionID(rapid.IntRange(len(table), testPartitionCount).Draw(t, "partition count")) {
				if int(partition) == len(table) {
					table = append(table, wire.Route{})
				} else if rapid.Bool().Draw(t, "is unchanged") {
					continue
				}
				table[partition] = drawRoute(t, partition)
				update.Routes = append(update.Routes, table[partition])
			}
			reversed := update
			reversed.Routes = slices.Clone(update.Routes)
			slices.Reverse(reversed.Routes)
			packed := encoder.PackUpdate(&reversed, getCopies)
			for _, decoder := range decoders {
				received := *packed
				require.NoError(t, decoder.Unpack(&received))
				require.Equal(t, update, received)
			}
			decoders = append(decoders, NewDecoder(testPartitionCount))
			for _, decoder := range []*Decoder{decoders[0], decoders[len(decoders)-1]} { // The first has repeated its request.
				snapshot := encoder.PackSnapshot(&wire.RoutingReply{})
				require.NoError(t, decoder.Unpack(snapshot))
				require.Equal(t, table, snapshot.Routes)
			}
		}
	})
}

// newRandomCluster returns an encoder with random copies on 400 nodes, and its first update.
func newRandomCluster(partitionCount int) (*Encoder, *wire.RoutingReply) {
	random, encoder, reply := rand.New(rand.NewPCG(1, 1)), &Encoder{}, &wire.RoutingReply{}
	for partition := range model.PartitionID(partitionCount) {
		reply.Routes = append(reply.Routes, wire.Route{Partition: partition, State: wire.RouteWritable, Node: model.NodeID(random.IntN(400)), Ballot: 1 << 40})
	}
	return encoder, encoder.PackUpdate(reply, func(model.PartitionID) []model.Copy {
		return []model.Copy{{Node: model.NodeID(random.IntN(400))}, {Node: model.NodeID(random.IntN(400))}}
	})
}

func TestFailoverToACopyTakesLessThanAByte(t *testing.T) {
	const partitionCount = 48_000
	encoder, _ := newRandomCluster(partitionCount)
	random, update := rand.New(rand.NewPCG(2, 2)), &wire.RoutingReply{}
	for partition, current := range encoder.entries {
		if random.IntN(10) == 0 {
			update.Routes = append(update.Routes, wire.Route{
				Partition: model.PartitionID(partition), State: wire.RouteWritable, Node: current.nodes[1+random.IntN(2)], Ballot: 1 << 41,
			})
		}
	}
	require.Less(t, len(encoder.PackUpdate(update, nil).Packed), len(update.Routes))
}

func TestMalformedRoutesAreRefused(t *testing.T) {
	for cause, packed := range map[string][]byte{
		"unknown flag 2":             {2},
		"column 1 exceeds":           {0, 0, 4, 0},
		"column 0:":                  {0, 3, 9, 0, 0, 0, 0},
		"the gap after 0 routes":     {0, 0, 0, 2, 0, 0, 0},
		"exceeds the table of 1":     {0, 0, 2, 1, 2, 0, 0, 0},
		"exceeds the table of 2":     {0, 0, 6, 0, 0, 0, 6, 0, 0, 0, 0, 0},
		"the nodes or the ballot":    {0, 0, 2, 0, 2, hasNodesBit, 2, 0, 0},
		"has the server index 3":     {0, 0, 2, 0, 2, serverMask << serverShift, 0, 0},
		"or the ballot of partition": {0, 0, 2, 0, 2, explicitBallotStep << ballotShift, 0, 0},
	} {
		require.ErrorContains(t, NewDecoder(2).Unpack(&wire.RoutingReply{Packed: packed}), cause)
	}
}

func FuzzUnpack(f *testing.F) {
	for _, partitionCount := range []int{3, testPartitionCount} {
		_, first := newRandomCluster(partitionCount)
		f.Add(first.Packed)
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		if reply := (&wire.RoutingReply{Packed: packed}); NewDecoder(testPartitionCount).Unpack(reply) == nil {
			for _, route := range reply.Routes {
				require.Less(t, int(route.Partition), testPartitionCount)
			}
		}
	})
}
