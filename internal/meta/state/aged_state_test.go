package state

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	targetPartitionCount = 48_000
	agedFailoverCount    = 1000
)

// failOver stores the seal, the opening and the return of the third copy that one failover of partition 0 causes.
func failOver(state *State) {
	nodes := []model.NodeID{131, 262, 393}
	for _, event := range []Event{
		{Kind: EventSeal, Reason: "the lease of the primary n131 expired; rule verified_tail", Rule: "verified_tail", Dropped: nodes[:1]},
		{Kind: EventOpen, Reason: "the write set holds the sealed position", WriteSet: nodes[1:]},
		{Kind: EventAdd, Reason: "a learner holds every committed write", WriteSet: nodes},
	} {
		record := *state.Partitions[0].Record
		record.Epoch, record.Ballot = record.Epoch+1, record.Ballot+model.BallotsPerLeadership
		event.Epoch, event.Ballot, event.Time = record.Epoch, record.Ballot, 1<<60
		if event.Kind == EventSeal {
			event.Point = model.Position{Ballot: record.Ballot - 1, Decree: model.Decree(record.Epoch) << 24}
			record.Seals = AppendSeal(&record, model.Seal{Position: event.Point, Fence: record.Ballot, Time: event.Time})
			event.Evidence = slices.Repeat([]SurvivorSummary{
				{Node: nodes[1], Ballot: record.Ballot, Committed: event.Point.Decree, Prepared: event.Point.Decree},
			}, 2)
		}
		applyNext(state, Command{Changes: []Change{{Record: &record, Event: &event}}})
	}
}

func newFirstRecord() *model.Record {
	record := &model.Record{Epoch: 1, Seals: []model.Seal{{}}}
	for node := range model.NodeID(model.ReplicaCount) {
		record.WriteSet = append(record.WriteSet, model.Member{Node: 200 + node, Generation: 1})
		record.Copies = append(record.Copies, model.Copy{Node: 200 + node, Run: 1 << 63, Generation: 1, Since: 3000})
	}
	return record
}

// createAgedState returns the state of the target cluster after agedFailoverCount failovers of each partition. It
// applies those of one partition, and copies the result.
func createAgedState() *State {
	state := &State{Partitions: slices.Repeat([]Partition{{Record: newFirstRecord()}}, targetPartitionCount)}
	for range agedFailoverCount {
		failOver(state)
	}
	state.Partitions = slices.Repeat(state.Partitions[:1], targetPartitionCount)
	return state
}

func restoreState(t testing.TB, data []byte) *State {
	state := &State{}
	require.NoError(t, DecodeVersioned(data, state))
	state.Compact()
	return state
}

func TestIncident58StateIsBoundedByThePartitionCount(t *testing.T) {
	partition := &createAgedState().Partitions[0]
	require.Less(t, len(model.Append(nil, partition))*targetPartitionCount, 128<<20)
	events := partition.GetEvents()
	require.GreaterOrEqual(t, len(events), 12)
	for index, event := range events {
		require.Equal(t, partition.Record.Epoch-model.Epoch(len(events)-1-index), event.Epoch)
	}
}

func TestIncident58UnboundedStateShrinksWhenItIsRestored(t *testing.T) {
	state := &State{Partitions: []Partition{{Record: newFirstRecord()}}}
	record := newFirstRecord()
	for decree := range model.Decree(500) {
		record.Seals = append(record.Seals, model.Seal{Position: model.Position{Decree: decree + 1}, Fence: model.Ballot(decree + 1)})
		state.Partitions[0].AppendEvent(&Event{Epoch: model.Epoch(decree), Reason: string(make([]byte, 200))})
	}
	state.Partitions[0].Record = record
	data := EncodeVersioned(state)
	restored := restoreState(t, data)
	expectedEvents := restored.Partitions[0].GetEvents()
	clear(data)
	require.Equal(t, expectedEvents, restored.Partitions[0].GetEvents(), "the state refers to the snapshot")
	require.Less(t, len(EncodeVersioned(restored)), maxHistorySize+1024)
	require.Len(t, restored.Partitions[0].Record.Seals, maxRecentSealCount)
	require.Equal(t, model.PrunedProven, restored.Partitions[0].Record.Seals[0].Pruned)

	record.Epoch++
	applyNext(restored, Command{Changes: []Change{{Record: record}}}) // an entry of format version 1
	require.Len(t, restored.Partitions[0].Record.Seals, maxRecentSealCount)
}

func TestApprovalsOutlastOtherEventsAndOldOnesAreSummarized(t *testing.T) {
	state := &State{Partitions: []Partition{{Record: newFirstRecord()}}}
	for index := range maxApprovalCount + 2 {
		loss := &StoredLoss{Token: fmt.Sprint(index), Last: 9, Keys: [][]byte{make([]byte, maxEarlierDetailSize)}, Blocks: []model.LostBlock{
			{Keys: model.KeyRange{Start: []byte("m"), End: []byte("p")}}, {Keys: model.KeyRange{Start: []byte("c"), End: []byte("d")}},
		}}
		state.Partitions[0].AppendEvent(&Event{Kind: EventApproval, Epoch: state.Partitions[0].Record.Epoch, Operator: "operator", Loss: loss})
		for range 10 {
			failOver(state)
		}
	}
	events := restoreState(t, EncodeVersioned(state)).Partitions[0].GetEvents()
	approvals := slices.DeleteFunc(events, func(event Event) bool { return event.Kind != EventApproval })
	require.Len(t, approvals, maxApprovalCount)
	require.Len(t, approvals[maxApprovalCount-1].Loss.Keys, 1)
	require.Len(t, approvals[maxApprovalCount-1].Loss.Blocks, 2)
	oldest := approvals[0]
	require.Equal(t, "operator", oldest.Operator)
	require.Equal(t, "; the report listed 1 keys and 2 blocks, which the history has since summarized", oldest.Reason)
	require.Equal(t, []any{"2", model.Decree(9), 0}, []any{oldest.Loss.Token, oldest.Loss.Last, len(oldest.Loss.Keys)})
	require.Equal(t, []model.LostBlock{{Keys: model.KeyRange{Start: []byte("c"), End: []byte("p")}}}, oldest.Loss.Blocks)
}

func TestRevisionOfARemovedLeadershipIsNoRollback(t *testing.T) {
	state := &State{}
	for term := uint64(1); term <= maxLeadershipCount+2; term++ {
		state.Apply(model.Revision{Term: term, Index: term}, &Command{Stamp: term})
	}
	require.Len(t, state.Leaderships, maxLeadershipCount)
	require.True(t, state.Contains(model.Revision{Term: 2, Index: 2, Stamp: 2}))
	require.False(t, state.Contains(model.Revision{Term: 3, Index: 3, Stamp: 99}))
}

func FuzzHistory(f *testing.F) {
	var seed Partition
	for _, kind := range []EventKind{EventOpen, EventApproval, EventSeal, EventDrop} {
		seed.AppendEvent(&Event{Kind: kind, Loss: &StoredLoss{}})
	}
	f.Add(model.Append(nil, &seed.History))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Partition
		if model.Decode(data, &first.History) == nil {
			first.History.limitSize(minHistorySize)
			require.NoError(t, model.Decode(model.Append(nil, &first.History), &second.History))
			require.Len(t, second.GetEvents(), len(first.GetEvents()))
		}
	})
}

// BenchmarkRestoreAgedState reports the time to restore createAgedState, the size of its snapshot and its live heap.
func BenchmarkRestoreAgedState(b *testing.B) {
	getHeapSize := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	data := EncodeVersioned(createAgedState())
	heapSize := getHeapSize()
	var state *State
	for b.Loop() {
		state = restoreState(b, data)
	}
	b.ReportMetric((getHeapSize()-heapSize)/1e6, "heap-MB")
	b.ReportMetric(float64(len(data))/1e6, "snapshot-MB")
	runtime.KeepAlive(data)
	b.ReportMetric(float64(len(state.Partitions[0].GetEvents())), "events")
}
