package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
	"github.com/pinecrest-freight/salvor/internal/transfer"
	"github.com/pinecrest-freight/salvor/internal/vfs"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

const (
	// testRun is the run of every node, and testBallot the ballot of newOpenRecord.
	testRun    proto.RunID  = 7
	testBallot proto.Ballot = 10
)

// testHost records the output of one replica on node 0. A method that it lacks panics.
type testHost struct {
	Host
	lastLSN    wal.LSN
	outbox     proto.Replication
	responses  []proto.Response
	alarms     []string
	isIsolated bool
	// elapsed advances the clock.
	elapsed      time.Duration
	lastSequence uint64
}

func (h *testHost) Append(*Replica, *proto.LogHeader, []byte) wal.LSN {
	h.lastLSN++
	return h.lastLSN
}

func (h *testHost) GetOutbox(proto.NodeID, int64) *proto.Replication { return &h.outbox }
func (h *testHost) Respond(_ Caller, response proto.Response) {
	h.responses = append(h.responses, response)
}
func (h *testHost) RaiseAlarm(text string)                          { h.alarms = append(h.alarms, text) }
func (h *testHost) IsIsolated() bool                                { return h.isIsolated }
func (*testHost) HasLease() bool                                    { return false }
func (*testHost) HasSpace() bool                                    { return true }
func (h *testHost) Now() time.Duration                              { return time.Second + h.elapsed }
func (*testHost) GetWallTime() int64                                { return 0 }
func (*testHost) Quarantine(wal.LSN, *proto.Quarantined)            {}
func (*testHost) RetainTables(proto.PartitionID, []*proto.Manifest) {}
func (*testHost) ScheduleFlush(*Replica)                            {}
func (*testHost) ScheduleChanges(*Replica)                          {}
func (*testHost) CountCopied(int64)                                 {}

type testReplica struct {
	*Replica
	host *testHost
}

// newTestReplica returns node 0's replica after a replay of entries. An entry without a value is damaged.
func newTestReplica(t *testing.T, entries ...proto.Entry) testReplica {
	store, err := table.Open(vfs.NewMemory(), table.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	host := &testHost{}
	r := New(&Environment{Host: host, Tables: transfer.NewManager(nil, store), Identity: &proto.Identity{Run: testRun}}, 0)
	for _, entry := range entries {
		host.lastLSN++
		r.Replay(wal.Record{LSN: host.lastLSN, Payload: entry.Value, Damaged: entry.Value == nil},
			&proto.LogHeader{Entry: &proto.EntryHeader{Entry: entry}})
	}
	r.FinishReplay(host.lastLSN)
	return testReplica{r, host}
}

// syncLog makes every record durable, and sends the messages that are due.
func (r testReplica) syncLog() {
	r.HandleDurable(r.host.lastLSN)
	r.Flush()
}

// newRequest returns the first attempt of a new request under the record's ballot, which expires in a second.
func (r testReplica) newRequest(operation proto.Operation) *proto.Request {
	r.host.lastSequence++
	return &proto.Request{
		Operation: operation, Key: []byte("key"), Value: []byte("value"), Write: proto.WriteID{Writer: 1, Sequence: r.host.lastSequence},
		Deadline: proto.Deadline{Ballot: r.record.Ballot, Time: int64(r.host.Now() + time.Second)},
	}
}

func (r testReplica) sendRequest(request *proto.Request) {
	r.HandleRequest(Caller{ID: request.ID}, request)
	r.Flush()
}

func (r testReplica) startRequest(operation proto.Operation) { r.sendRequest(r.newRequest(operation)) }

// receiveAck delivers node's Ack of the entries through prepared, under the record's ballot and grant.
func (r testReplica) receiveAck(node proto.NodeID, prepared proto.Decree) {
	r.HandleAck(node, testRun, &proto.Ack{
		Ballot: r.record.Ballot, Since: r.record.FindCopy(node).Since, Prepared: prepared, Received: prepared, Resend: true,
	})
}

func (r testReplica) listChangeKinds() (kinds []proto.ChangeKind) {
	for _, change := range r.AppendChanges(nil) {
		kinds = append(kinds, change.Kind)
	}
	return kinds
}

// newOpenRecord returns a record of an empty history in which node i has roles[i].
func newOpenRecord(roles ...proto.Role) *proto.Record {
	record := &proto.Record{Epoch: 2, Ballot: testBallot, DecreeLimit: 1 << 20, Seals: []proto.Seal{{}}}
	for node, role := range roles {
		record.Copies = append(record.Copies, proto.Copy{Node: proto.NodeID(node), Role: role, Run: testRun, Since: record.Epoch})
	}
	return record
}

// newSealedRecord returns a record that has the nodes 0 and 1 assemble the history that ends with last.
func newSealedRecord(last proto.Entry) *proto.Record {
	record := newOpenRecord(proto.RoleAssembler, proto.RoleAssembler)
	record.Sealed, record.Seals = true, []proto.Seal{{Position: last.Position(), Fence: testBallot}}
	return record
}

// newHistory returns a chain of entries from decree 1, one for each of ballots.
func newHistory(ballots ...proto.Ballot) (entries []proto.Entry) {
	var previous proto.Digest
	for index, ballot := range ballots {
		entry := proto.Entry{
			Ballot: ballot, Decree: proto.Decree(index + 1), Kind: proto.EntrySet, Key: fmt.Append(nil, index), Value: []byte("value"),
		}
		entry.Digest = entry.ComputeDigest(0, previous)
		entries, previous = append(entries, entry), entry.Digest
	}
	return entries
}

func damageEntry(entry proto.Entry) proto.Entry {
	entry.Value = nil
	return entry
}
