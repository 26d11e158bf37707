package confirmation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// fixture implements Host for nodes that answer only when they are told to.
type fixture struct {
	*Tracker
	tail Tail
	now  time.Duration
	runs map[string]model.RunID
	// requests holds each node's unanswered requests.
	requests map[string][]*wire.HoldRequest
	// onRequest may be nil.
	onRequest func(*wire.HoldRequest)
}

// newFixture puts node i in rack i mod rackCount. Its log is confirmed.
func newFixture(nodeCount, rackCount int) *fixture {
	start := model.Revision{Term: 1, Index: 1, Epoch: model.ServiceEpoch{Number: 1}}
	f := &fixture{tail: NewTail(start, start), now: time.Hour, runs: map[string]model.RunID{}, requests: map[string][]*wire.HoldRequest{}}
	var nodes []model.RosterNode
	for index := range nodeCount {
		nodes = append(nodes, model.RosterNode{Name: fmt.Sprint("n", index), Rack: fmt.Sprint("r", index%rackCount)})
		f.runs[nodes[index].Name] = 1
	}
	f.Tracker = NewTracker(f, &f.tail)
	f.SetRoster(&model.Roster{Current: model.NewQuorumSet(nodes, 0)})
	return f
}

func (f *fixture) GetLiveRun(name string) model.RunID { return f.runs[name] }
func (f *fixture) IsDiskUnusable(string) bool         { return false }

func (f *fixture) SendRequest(name string, request *wire.HoldRequest) {
	if f.requests[name] = append(f.requests[name], request); f.onRequest != nil {
		f.onRequest(request)
	}
}

func (f *fixture) EncodeSnapshot(_ model.Revision, done func(model.HeldSnapshot, []byte)) {
	done(model.HeldSnapshot{Revision: f.tail.committed, Size: 5 * chunkSize}, make([]byte, 5*chunkSize))
}

func (f *fixture) commitEntry() model.Revision {
	revision := f.tail.committed
	revision.Index++
	f.tail.AppendEntry(model.HeldEntry{Previous: f.tail.committed, Revision: revision})
	f.Advance(f.now)
	return revision
}

func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.Advance(f.now) {
		f.now += 10 * time.Millisecond
	}
}

// answerRequests has each named node sync its requests, and those that its answers cause.
func (f *fixture) answerRequests(names ...string) {
	for _, name := range names {
		for len(f.requests[name]) > 0 {
			request := f.requests[name][0]
			reply := &wire.HoldReply{Run: request.Run, Base: request.Base}
			if count := len(request.Entries); count > 0 {
				reply.After, reply.Through = request.Entries[0].Previous, request.Entries[count-1].Revision
			}
			if chunk := request.Chunk; chunk != nil {
				reply.Snapshot, reply.ChunkOffset, reply.ChunkEnd = chunk.Snapshot, chunk.Offset, chunk.Offset+uint64(len(chunk.Data))
			}
			f.requests[name] = f.requests[name][1:]
			f.HandleReply(f.now, name, reply)
			f.Advance(f.now)
		}
		delete(f.requests, name)
	}
}

func (f *fixture) listAwaitedNodes() []string { return slices.Sorted(maps.Keys(f.requests)) }

func TestEntryGoesToOneAndAHalfQuorumsInAllRacks(t *testing.T) {
	f := newFixture(400, 8)
	revision, rackSizes := f.commitEntry(), map[string]int{}
	holders := f.listAwaitedNodes()
	for _, name := range holders {
		rack, _ := f.roster.Current.FindRack(name)
		rackSizes[rack]++
	}
	require.Equal(t, slices.Repeat([]int{3}, 8), slices.Collect(maps.Values(rackSizes)))
	f.answerRequests(holders[:15]...)
	require.False(t, f.IsReleased(revision))
	f.answerRequests(holders[15])
	require.True(t, f.tail.IsConfirmed(revision))
}

func TestSlowHoldersAreReplaced(t *testing.T) {
	f := newFixture(8, 8)
	revision := f.commitEntry()
	f.answerRequests("n0")
	f.advanceTime(2 * slowTimeout)
	f.answerRequests("n3")
	require.True(t, f.tail.IsConfirmed(revision))
}

func TestEquallySlowHoldersAreKept(t *testing.T) {
	f, addedCount := newFixture(400, 8), 0
	for round := range 10 {
		f.commitEntry()
		f.advanceTime(4 * slowTimeout)
		if round > 0 {
			addedCount += len(f.requests) - 24
		}
		f.answerRequests(f.listAwaitedNodes()...)
	}
	require.Zero(t, addedCount)
}

func TestHolderThatMissedAnEntryConfirmsNoLaterOne(t *testing.T) {
	f := newFixture(3, 3)
	first := f.commitEntry()
	delete(f.requests, "n1")
	second := f.commitEntry()
	f.answerRequests("n0", "n1")
	require.False(t, f.IsReleased(first))
	f.advanceTime(slowTimeout)
	f.answerRequests("n1")
	require.True(t, f.tail.IsConfirmed(second))
}

func TestAnswerOfAReplacedRunConfirmsNothing(t *testing.T) {
	f := newFixture(3, 3)
	revision := f.commitEntry()
	f.runs["n1"] = 0
	f.ForgetRun("n1")
	f.answerRequests("n0", "n1")
	require.False(t, f.IsReleased(revision))
}

func TestWithoutAQuorumEveryUsableNodeIsAwaited(t *testing.T) {
	f := newFixture(9, 3)
	f.runs = map[string]model.RunID{"n0": 1}
	revision := f.commitEntry()
	require.False(t, f.IsReleased(revision))
	f.answerRequests("n0")
	require.True(t, f.MayAssign("n0", revision))
	require.Equal(t, []string{"n1", "n2"}, f.ListRequiredNodes())

	f.runs["n5"] = 1
	f.Advance(f.now)
	require.False(t, f.MayAssign("n5", revision))
	f.answerRequests("n5")
	require.True(t, f.MayAssign("n5", revision))
	require.False(t, f.tail.IsConfirmed(revision))
}

func TestStalledDiskDelaysAnEntryOnlyUntilTheTimeout(t *testing.T) {
	f := newFixture(3, 3)
	revision := f.commitEntry()
	f.answerRequests("n0")
	f.advanceTime(stallTimeout - slowTimeout)
	require.False(t, f.IsReleased(revision))
	f.advanceTime(slowTimeout)
	require.True(t, f.IsReleased(revision))
	require.Equal(t, "no answer for 6s", f.GetFailure("n1"))
	f.answerRequests("n1")
	require.True(t, f.tail.IsConfirmed(revision))
}

func TestLoneNodeStoresABoundedNumberOfEntries(t *testing.T) {
	f, sentCount := newFixture(3, 3), 0
	f.runs = map[string]model.RunID{"n0": 1}
	for range 2 * maxDegradedEntryCount {
		revision := f.commitEntry()
		sentCount += len(f.requests["n0"])
		f.answerRequests("n0")
		require.True(t, f.MayAssign("n0", revision))
	}
	require.Equal(t, maxDegradedEntryCount, sentCount)
	f.runs["n1"] = 1
	revision := f.commitEntry()
	f.answerRequests("n0", "n1")
	require.True(t, f.tail.IsConfirmed(revision))
}

func TestOnlyASnapshotConfirmsEntriesThatTheLeaderLacks(t *testing.T) {
	f := newFixture(3, 3)
	f.tail = NewTail(model.Revision{}, f.tail.committed)
	revision := f.commitEntry()
	for name, requests := range f.requests {
		f.requests[name] = slices.DeleteFunc(requests, func(request *wire.HoldRequest) bool { return request.Chunk != nil && request.Chunk.Offset == 0 })
	}
	f.answerRequests("n0", "n1", "n2")
	require.False(t, f.IsReleased(revision))
	f.advanceTime(slowTimeout)
	f.answerRequests("n0")
	require.Zero(t, f.snapshot.base)
	f.answerRequests("n1")
	require.True(t, f.tail.IsConfirmed(revision))
	require.Equal(t, revision, f.snapshot.base)
}

func TestSnapshotThatNoEntryAwaitsIsPaced(t *testing.T) {
	f := newFixture(120, 40)
	f.StartSnapshotIfDue(f.now, f.tail.committed, false)
	startedAt, sentSize := f.now, 0
	f.onRequest = func(request *wire.HoldRequest) {
		sentSize += len(request.Chunk.Data)
		require.LessOrEqual(t, float64(sentSize), 2*chunkSize+backgroundSnapshotRate*(f.now-startedAt).Seconds())
	}
	for f.snapshot.phase != snapshotIdle {
		require.Less(t, f.now-startedAt, 2*time.Second)
		f.advanceTime(10 * time.Millisecond)
		f.answerRequests(f.listAwaitedNodes()...)
	}
	require.Equal(t, f.tail.committed, f.snapshot.base)
}
