package meta

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// failoverDriver keeps the fences and the proposals of a leader, for its caller to answer.
type failoverDriver struct {
	testDriver
	fences    [3][]wire.FenceItem
	proposals [][]byte
}

func (d *failoverDriver) Propose(_ uint64, encode func() []byte) {
	d.proposals = append(d.proposals, encode())
}

func (d *failoverDriver) SendNode(connection uint64, message wire.Message) {
	if fence, isFence := message.(*wire.Fence); isFence {
		d.fences[connection-1] = append(d.fences[connection-1], fence.Items...)
	}
}

// BenchmarkMassFailover starts a leader of 48,000 partitions, stops their primary, and runs until all are sealed or open again.
func BenchmarkMassFailover(b *testing.B) {
	const partitionCount = 48_000
	original, _ := newTestLeader()
	for partition := model.PartitionID(1); partition < partitionCount; partition++ {
		record := *original.GetState().Partitions[0].Record
		record.Partition, record.Copies = partition, slices.Clone(record.Copies)
		storeRecord(original.GetState(), record)
	}
	snapshot := original.Snapshot()()
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		driver := &failoverDriver{testDriver: testDriver{now: time.Minute}}
		service := NewService(driver, config.NewCluster(partitionCount), slog.New(slog.DiscardHandler))
		require.NoError(b, service.Restore(snapshot))
		b.StartTimer()
		service.BecomeLeader(2, 0)
		l, state := service.GetLeader(), service.GetState()
		receiveHeartbeats(l, nil, 0, 1, 2)
		l.HandleNodeMessage(getTestConnection(0), &wire.Heartbeat{Run: testRun, Leaving: true})
		for range 100 {
			driver.now += time.Millisecond
			service.Tick()
			service.Flush()
			for node, items := range driver.fences {
				reply := &wire.FenceReply{Run: testRun}
				for _, item := range items {
					reply.Evidence = append(reply.Evidence, model.Evidence{
						Partition: item.Partition, Epoch: item.Epoch, Member: model.Member{Node: model.NodeID(node), Generation: 1},
						Run: testRun, Promised: item.Ballot, Tail: model.TailVerified,
					})
				}
				l.HandleNodeMessage(getTestConnection(model.NodeID(node)), reply)
			}
			for _, command := range driver.proposals {
				require.NoError(b, service.Apply(model.Revision{Term: 2, Index: state.Applied.Index + 1}, command))
			}
			driver.fences, driver.proposals = [3][]wire.FenceItem{}, nil
		}
		for index := range state.Partitions {
			if state.Partitions[index].Record.Epoch == 1 {
				b.Fatalf("partition %d has not failed over", index)
			}
		}
	}
}
