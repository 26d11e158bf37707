package rereplication

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// newCluster returns available nodes in racks, which have no data and no limit on their shares.
func newCluster(racks ...string) (nodes Cluster) {
	for _, rack := range racks {
		nodes = append(nodes, Node{Location: placement.Location{Rack: rack}, Available: true, FreeBytes: 1 << 40, maxCopyCount: math.MaxInt})
	}
	return nodes
}

func newRequest(kind Kind, writeRate float64, size int64, holders ...model.NodeID) *Request {
	return &Request{Rank: NewRank(kind, writeRate, size), Size: size, Sources: holders, Holders: holders, Excluded: holders}
}

func TestTargetIsAvailableHasRoomAndAvoidsUsedRacks(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		const size = 100 << 20
		nodes := newCluster(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c", "d"}), 3, 12).Draw(t, "racks")...)
		for index := range nodes {
			node := &nodes[index]
			node.Available, node.StoredBytes = rapid.Bool().Draw(t, "available"), rapid.Int64Range(0, 1<<30).Draw(t, "stored")
			node.FreeBytes = rapid.SampledFrom([]int64{size, 1 << 40}).Draw(t, "free")
		}
		request := newRequest(ThirdCopy, 0, size, 0, 1)
		target, obstacle := nodes.PickTarget(request)
		require.True(t, obstacle != ObstacleNone || target >= 2 && nodes[target].Available && nodes[target].FreeBytes > size)
		for index, other := range nodes {
			if id := model.NodeID(index); id >= 2 && other.Available && other.FreeBytes > size {
				require.Equal(t, ObstacleNone, obstacle)
				difference := nodes.measureOverlap(id, request.Holders, id) - nodes.measureOverlap(target, request.Holders, target)
				require.True(t, difference > 0 || difference == 0 && other.StoredBytes >= nodes[target].StoredBytes)
			}
		}
	})
}

func TestAssignedCopiesLeaveRoomForLiveWrites(t *testing.T) {
	nodes, request := newCluster("a"), newRequest(ThirdCopy, 0, 10<<30)
	nodes[0].FreeBytes = 100 << 30
	target, obstacle := nodes.PickTarget(request)
	for ; obstacle == ObstacleNone; target, obstacle = nodes.PickTarget(request) {
		nodes.AssignTarget(request, target)
	}
	require.Equal(t, ObstacleNoRoom, obstacle)
	require.Equal(t, 5, nodes[0].CopyCount)
}

func TestHeadroomDelaysNoSecondCopy(t *testing.T) {
	nodes, second := newCluster("a", "b"), newRequest(SecondCopy, 0, 10<<30)
	nodes[0].StoredBytes, nodes[0].FreeBytes = 70<<30, 30<<30
	nodes[1].StoredBytes, nodes[1].FreeBytes = 90<<30, 10<<30
	nodes[0].largestSize, nodes[1].largestSize = 10<<30, 10<<30
	_, obstacle := nodes.PickTarget(newRequest(ThirdCopy, 0, 100))
	require.Equal(t, ObstacleNoRoom, obstacle)
	target, obstacle := nodes.PickTarget(second)
	require.Equal(t, ObstacleNone, obstacle)
	require.EqualValues(t, 0, target)
	_, obstacle = nodes.PickTarget(newRequest(SecondCopy, 0, 29<<30))
	require.Equal(t, ObstacleNoRoom, obstacle, "a copy that would fill the disk")

	nodes[1].FreeBytes = 100 << 30
	target, _ = nodes.PickTarget(second)
	require.EqualValues(t, 1, target, "a node with headroom comes first")
}

func TestTargetIsAPeerUnlessThatIsFarMoreLoaded(t *testing.T) {
	for extraCount, expected := range map[int]model.NodeID{5: 2, 20: 1} {
		nodes := newCluster("a", "b", "b")
		nodes.AddPeers([]model.NodeID{0, 2})
		for node, count := range []int{100, 100, 100 + extraCount} {
			for range count {
				nodes[node].AddCopy(1<<30, false)
			}
		}
		target, _ := nodes.PickTarget(newRequest(SecondCopy, 0, 1<<30, 0))
		require.Equal(t, expected, target)
	}
}

func listAdmitted(nodes Cluster, requests ...*Request) (admitted []*Request) {
	SortRequests(requests)
	admissions, _ := nodes.AdmitCopies(requests, 0)
	for _, admission := range admissions {
		admitted = append(admitted, admission.Request)
	}
	return admitted
}

func TestSourceAdmitsItsMostRefusedWritesPerByte(t *testing.T) {
	nodes := newCluster("a", "b", "c")
	third, idle := newRequest(ThirdCopy, 0, 1<<20, 0), newRequest(SecondCopy, 0, 1<<30, 0)
	large, busy, small := newRequest(SecondCopy, 300, 4<<30, 0), newRequest(SecondCopy, 100, 1<<30, 0), newRequest(SecondCopy, 1, 1<<20, 0)
	require.Equal(t, []*Request{small, busy, large}, listAdmitted(nodes, third, idle, large, busy, small))

	hot := newRequest(SecondCopy, 10_000, 1<<30, 0)
	require.Equal(t, []*Request{hot}, listAdmitted(nodes, third, idle, hot), "a far better copy overtakes the running ones")
}

func TestSmallCopiesFillOneSecondOfTheLink(t *testing.T) {
	nodes := newCluster("a", "b", "c")
	for index := range nodes {
		nodes[index].Inbound.Rate, nodes[index].Outbound.Rate = 40<<20, 40<<20
	}
	require.Len(t, listAdmitted(nodes, slices.Repeat([]*Request{newRequest(SecondCopy, 1, 2<<20-copyOverhead, 0)}, 100)...), 20)
}

func TestBalancingKeepsRacksApart(t *testing.T) {
	nodes, partitions := newCluster("a", "b", "c", "a", "c"), slices.Repeat([]Group{Group{}.addPartition(0, []model.NodeID{0, 1, 2}, 0)}, 30)
	for _, partition := range partitions {
		for _, holder := range partition[0].Holders {
			nodes[holder].AddCopy(0, false)
		}
	}
	moves := nodes.BalanceCopies(partitions)
	require.NotEmpty(t, moves)
	for _, move := range moves {
		require.Equal(t, nodes[move.From].Rack, nodes[move.To].Rack)
	}
}

func TestModelledControllerBeatsTheFixedRateAndTheDeadline(t *testing.T) {
	model := Model{
		NodeCount: 8, RackCount: 4, PartitionCount: 120, SingleCopy: true, PartitionSize: 10e9, Bandwidth: 1.25e9,
		WriteRate: 18_000, WriteSize: 400, Deadline: time.Hour,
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

func TestModelledRebuildIsLimitedByTheDiskOrTheProcessors(t *testing.T) {
	// Each node sends 10 GB and receives as much, at 200 MB/s together.
	for _, model := range []Model{{DiskRate: 200e6, CoreCount: 8, CPUSecondsPerGB: 2}, {DiskRate: 2e9, CoreCount: 0.4, CPUSecondsPerGB: 4}} {
		model.NodeCount, model.RackCount, model.PartitionCount, model.SingleCopy, model.PartitionSize = 4, 4, 100, true, 200e6
		model.Bandwidth, model.Deadline = 1.25e9, time.Hour
		result, err := model.Run()
		require.NoError(t, err)
		require.InDelta(t, 110, result.Seconds, 10)
	}
}

// BenchmarkSchedulerAtTheLargestSize measures the longest calls that hold the leader's event loop.
func BenchmarkSchedulerAtTheLargestSize(b *testing.B) {
	outage := Model{NodeCount: 1000, RackCount: 20, LostCount: 100, PartitionCount: 120_000, PartitionSize: 1 << 10}
	b.Run("admission", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			queue, _ := outage.queueCopies()
			b.StartTimer()
			queue.view.AdmitCopies(queue.requests, 0)
		}
	})
	b.Run("move to zones", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			nodes, partitions := newCluster(make([]string, outage.NodeCount)...), make([]Group, outage.PartitionCount)
			for index := range nodes {
				nodes[index].Location = placement.Location{Zone: strconv.Itoa(index % 20 % 3), Rack: strconv.Itoa(index % 20)}
			}
			for index, holders := range placement.Place(make([]placement.Location, len(nodes)), len(partitions)) {
				partitions[index] = Group{}.addPartition(model.PartitionID(index), holders[:], 0)
			}
			b.StartTimer()
			nodes.BalanceCopies(partitions)
		}
	})
}

func TestSecondCopiesOfOneSourceShareATargetOnlyIfTheyAreSmall(t *testing.T) {
	for size, expected := range map[int64][]model.NodeID{10 << 30: {1, 2, 3}, 5 << 20: {1, 1, 1}} {
		nodes := newCluster("a", "b", "b", "b")
		nodes.AddPeers([]model.NodeID{0, 1})
		for index := range nodes {
			nodes[index].FreeBytes, nodes[index].Inbound.SecondCopyRate = 1<<50, assumedRate
			for range 360 {
				nodes[index].AddCopy(size, false)
			}
		}
		admissions, _ := nodes.AdmitCopies(slices.Repeat([]*Request{newRequest(SecondCopy, 1, size, 0)}, 3), 0)
		var targets []model.NodeID
		for _, admission := range admissions {
			targets = append(targets, admission.Target)
		}
		require.Equal(t, expected, targets, "size %d", size)
	}
}

func TestSecondCopyLeavesTheBestZoneWhenItsLinksAreFull(t *testing.T) {
	nodes := newCluster("a", "b", "c", "d")
	var requests []*Request
	for source := range model.NodeID(3) {
		nodes[source].Zone = "large"
		requests = append(requests, slices.Repeat([]*Request{newRequest(SecondCopy, 1, 1<<30, source)}, sourceCopyCount)...)
	}
	require.Len(t, listAdmitted(nodes, requests...), len(requests))
	require.Len(t, nodes[3].Inbound.copies, sourceCopyCount+1)
}

func TestLoneSourceTakesNoPartInOtherCopies(t *testing.T) {
	nodes := newCluster("a", "b", "c", "d", "e", "f")
	for index := range nodes[1:] {
		nodes[1+index].AddCopy(100<<30, false) // Node 0 would otherwise be the best target.
	}
	requests := slices.Repeat([]*Request{newRequest(SecondCopy, 1, 1<<30, 0)}, 10)
	requests = append(requests, newRequest(SecondCopy, 2, 1<<30, 1), newRequest(ThirdCopy, 0, 1<<30, 2, 3), newRequest(ThirdCopy, 0, 1<<30, 1, 2))
	SortRequests(requests)
	admissions, _ := nodes.AdmitCopies(requests, 0)
	require.Len(t, admissions, sourceCopyCount+3)
	for _, admission := range admissions {
		require.NotZero(t, admission.Target)
		require.True(t, admission.Kind == SecondCopy || admission.Source > 1 && admission.Target > 1, "%+v", admission)
	}
}
