package state

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestApplyInParallelEqualsApply(t *testing.T) {
	// The first command creates the partitions. The second removes a copy from every tenth, which expels its run.
	newCommand := func(epoch model.Epoch) *Command {
		command := &Command{}
		for partition := range model.PartitionID(5*changeChunkLength + 1) {
			record := &model.Record{Partition: partition, Epoch: epoch, Seals: []model.Seal{{}}, Copies: []model.Copy{{Node: 1}, {Node: 0}}}
			if epoch == 2 && partition%10 == 0 {
				record.Copies = record.Copies[:1]
			}
			command.Changes = append(command.Changes, Change{Record: record, Event: &Event{Epoch: epoch}})
		}
		return command
	}
	serial := &State{Nodes: []NodeRecord{{Address: wire.NodeAddress{Run: 7}}}}
	parallel := serial.Clone()
	for epoch := model.Epoch(1); epoch <= 2; epoch++ {
		revision := model.Revision{Term: 1, Index: uint64(epoch)}
		serial.Apply(revision, newCommand(epoch))
		parallel.ApplyInParallel(revision, newCommand(epoch), func(count int, work func(int)) {
			var running sync.WaitGroup
			for index := range count {
				running.Go(func() { work(index) })
			}
			running.Wait()
		})
	}
	require.EqualValues(t, 7, parallel.Nodes[0].ExpelledRun)
	require.Equal(t, EncodeVersioned(serial), EncodeVersioned(parallel))
}
