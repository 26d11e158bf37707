package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// testRun is the run of every node, and testBallot the ballot of newOpenRecord.
	testRun    model.RunID  = 7
	testBallot model.Ballot = 10
)

// testHost records the output of one replica on node 0. A method that it lacks panics.
type testHost struct {
	Host
	component.Runtime
	lastLSN    wal.LSN
	outbox     wire.Replication
	responses  []wire.Response
	alarms     []string
	isIsolated bool
	hasLease   bool
	// elapsed advances the clock.
	elapsed      time.Duration
	lastSequence uint64
	// contradiction and finishStore are the arguments of the last StoreContradiction.
	contradiction *model.Contradiction
	finishStore   func()
	// estimatedTime is the estimate of the cluster time, and timeWaiters holds the callbacks of AwaitClusterTime.
	estimatedTime model.ClusterTime
	timeWaiters   []func(bool)
	isOverloaded  bool
}

func (h *testHost) IsLogOutOfSpace() bool { return false }

func (h *testHost) ScheduleCommitReport(*Replica) {}

func (h *testHost) AddPendingBytes(int) bool { return !h.isOverloaded }

func (h *testHost) EstimateClusterTime() (model.ClusterTime, bool) {
	return h.estimatedTime, h.estimatedTime != 0
}

func (h *testHost) IsExpiryDisputed(model.ClusterTime) bool   { return false }
func (h *testHost) GetExpiryStart() (model.ClusterTime, bool) { return h.EstimateClusterTime() }

func (h *testHost) GetTimeToLiveOrigin() model.ClusterTime {
	origin, _ := h.GetExpiryStart()
	return origin
}

func (h *testHost) AwaitClusterTime(_ model.ClusterTime, done func(bool)) {
	h.timeWaiters = append(h.timeWaiters, done)
}

func (h *testHost) Append(*Replica, *model.LogHeader, []byte) wal.LSN {
	h.lastLSN++
	return h.lastLSN
}

func (h *testHost) GetOutbox(model.NodeID, int64) *wire.Replication { return &h.outbox }
func (h *testHost) Respond(_ Caller, response wire.Response) {
	h.responses = append(h.responses, response)
}

func (h *testHost) StoreContradiction(found *model.Contradiction, done func()) {
	h.contradiction, h.finishStore = found, done
}
func (h *testHost) RaiseLastingAlarm(_ model.PartitionID, text string) { h.RaiseAlarm(text) }

func (h *testHost) RaiseAlarm(text string)                          { h.alarms = append(h.alarms, text) }
func (h *testHost) HasLostHolders() bool                            { return false }
func (h *testHost) IsIsolated() bool                                { return h.isIsolated }
func (h *testHost) HasLease() bool                                  { return h.hasLease }
func (*testHost) IsLinkBehind(model.NodeID, time.Duration) bool     { return false }
func (*testHost) WatchPeer(model.NodeID)                            {}
func (*testHost) HasSpace() bool                                    { return true }
func (h *testHost) Now() time.Duration                              { return time.Second + h.elapsed }
func (*testHost) GetDisputedTime() model.ClusterTime                { return 0 }
func (*testHost) GetWallTime() int64                                { return 0 }
func (*testHost) Quarantine(wal.LSN, *model.Quarantined)            {}
func (*testHost) RetainTables(model.PartitionID, []*model.Manifest) {}
func (*testHost) ScheduleFlush(*Replica)                            {}
func (*testHost) ScheduleChanges(*Replica)                          {}
func (*testHost) CountCopied(int64)                                 {}

type testReplica struct {
	*Replica
	host *testHost
}

// newTestReplica returns node 0's replica after a replay of entries. An entry without a value is damaged.
func newTestReplica(t testing.TB, entries ...model.Entry) testReplica {
	store, err := table.Open(vfs.NewMemory(), table.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	host := &testHost{}
	env := &Environment{Host: host}
	env.Runtime, env.Clock, env.Tables, env.Identity = host, host, engine.New(nil, store), &model.Identity{Run: testRun}
	r := New(env, 0)
	for _, entry := range entries {
		host.lastLSN++
		r.Replay(wal.Record{LSN: host.lastLSN, Payload: entry.Value, Damaged: entry.Value == nil},
			&model.LogHeader{Entry: &model.EntryHeader{Entry: entry}})
	}
	r.FinishReplay(host.lastLSN)
	return testReplica{r, host}
}

// syncLog makes every record durable, and sends the messages that are due.
func (r testReplica) syncLog() {
	r.HandleReleased(r.host.lastLSN)
	r.Flush()
}

// newRequest returns the first attempt of a new request under the record's ballot, which expires in a second.
func (r testReplica) newRequest(operation wire.Operation) *wire.Request {
	r.host.lastSequence++
	return &wire.Request{
		Operation: operation, Key: []byte("key"), Value: []byte("value"), Write: model.WriteID{Writer: 1, Sequence: r.host.lastSequence},
		Deadline: model.Deadline{Ballot: r.record.Ballot, Time: int64(r.host.Now() + time.Second)},
	}
}

func (r testReplica) sendRequest(request *wire.Request) {
	r.HandleRequest(Caller{ID: request.ID}, request)
	r.Flush()
}

func (r testReplica) startRequest(operation wire.Operation) { r.sendRequest(r.newRequest(operation)) }

// receiveAck delivers node's Ack of the entries through prepared, under the record's ballot and grant.
func (r testReplica) receiveAck(node model.NodeID, prepared model.Decree) {
	r.HandleAck(node, testRun, &wire.Ack{
		Ballot: r.record.Ballot, Since: r.record.FindCopy(node).Since, Prepared: prepared, Received: prepared, Resend: true,
	})
}

func (r testReplica) listChangeKinds() (kinds []wire.ChangeKind) {
	for _, change := range r.AppendChanges(nil) {
		kinds = append(kinds, change.Kind)
	}
	return kinds
}

// newOpenRecord returns a record of an empty history in which node i has roles[i].
func newOpenRecord(roles ...model.Role) *model.Record {
	record := &model.Record{Epoch: 2, Ballot: testBallot, DecreeLimit: 1 << 20, Seals: []model.Seal{{}}}
	for node, role := range roles {
		record.Copies = append(record.Copies, model.Copy{Node: model.NodeID(node), Role: role, Run: testRun, Since: record.Epoch})
	}
	return record
}

// newSealedRecord returns a record that has the nodes 0 and 1 assemble the history that ends with last.
func newSealedRecord(last model.Entry) *model.Record {
	record := newOpenRecord(model.RoleAssembler, model.RoleAssembler)
	record.Sealed, record.Seals = true, []model.Seal{{Position: last.Position(), Fence: testBallot}}
	return record
}

// newHistory returns a chain of entries from decree 1, one for each of ballots.
func newHistory(ballots ...model.Ballot) (entries []model.Entry) {
	var previous model.Digest
	for index, ballot := range ballots {
		entry := model.Entry{
			Ballot: ballot, Decree: model.Decree(index + 1), Kind: model.EntrySet, Key: fmt.Append(nil, index), Value: []byte("value"),
		}
		entry.Digest = entry.ComputeDigest(0, previous)
		entries, previous = append(entries, entry), entry.Digest
	}
	return entries
}

func damageEntry(entry model.Entry) model.Entry {
	entry.Value = nil
	return entry
}
