package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// newPrimary returns a primary whose backup is node 1, and whose learner is node 2.
func newPrimary(t *testing.T) testReplica {
	r := newTestReplica(t)
	r.ApplyRecord(newOpenRecord(model.RolePrimary, model.RoleBackup, model.RoleLearner))
	r.syncLog()
	return r
}

// newBackup returns a backup whose primary is node 1.
func newBackup(t *testing.T, entries ...model.Entry) testReplica {
	r := newTestReplica(t, entries...)
	r.ApplyRecord(newOpenRecord(model.RoleBackup, model.RolePrimary))
	return r
}

func TestPrimaryCommitsOnlyItsDurableEntries(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(wire.OperationSet)
	r.receiveAck(1, 1)
	r.HandleReleased(r.host.lastLSN - 1)
	require.Empty(t, r.host.responses)
	r.syncLog()
	require.Equal(t, []wire.Response{{Ballot: testBallot, Decree: 1}}, r.host.responses)
}

func TestBackupAcknowledgesOnlyItsDurableEntries(t *testing.T) {
	r := newBackup(t)
	r.HandlePrepare(1, testRun, &wire.Prepare{Ballot: testBallot, Entries: newHistory(testBallot, testBallot)})
	r.HandleReleased(r.host.lastLSN - 1)
	r.Flush()
	require.Equal(t, []model.Decree{1, 2}, []model.Decree{r.host.outbox.Acks[0].Prepared, r.host.outbox.Acks[0].Received})
}

func TestAckOfAnotherBallotRunOrGrantIsIgnored(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(wire.OperationSet)
	r.syncLog()
	since := r.record.Epoch
	r.HandleAck(1, testRun, &wire.Ack{Ballot: testBallot - 1, Since: since, Prepared: 1, Received: 1})
	r.HandleAck(1, testRun+1, &wire.Ack{Ballot: testBallot, Since: since, Prepared: 1, Received: 1})
	r.HandleAck(1, testRun, &wire.Ack{Ballot: testBallot, Since: since - 1, Prepared: 1, Received: 1})
	require.Empty(t, r.host.responses)
	r.receiveAck(1, 1)
	require.Len(t, r.host.responses, 1)
}

func TestPrepareOfAnotherBallotRunOrNodeIsIgnored(t *testing.T) {
	r, entries := newBackup(t), newHistory(testBallot)
	r.HandlePrepare(1, testRun, &wire.Prepare{Ballot: testBallot - 1, Entries: entries})
	r.HandlePrepare(1, testRun+1, &wire.Prepare{Ballot: testBallot, Entries: entries})
	r.HandlePrepare(2, testRun, &wire.Prepare{Ballot: testBallot, Entries: entries})
	require.Zero(t, r.GetLastDecree())
	r.HandlePrepare(1, testRun, &wire.Prepare{Ballot: testBallot, Entries: entries})
	require.EqualValues(t, 1, r.GetLastDecree())
}

func TestFencedReplicaTakesNoRoleOfALowerBallot(t *testing.T) {
	r := newBackup(t)
	r.Fence(testBallot + 1)
	r.ApplyRecord(newOpenRecord(model.RoleBackup, model.RolePrimary))
	require.Equal(t, model.RoleNone, r.GetRole())
	require.Equal(t, []wire.ChangeKind{wire.ChangeNoRole}, r.listChangeKinds())
}

func TestLearnerIsPromotedOnlyWhileAwaitedAndCurrent(t *testing.T) {
	r := newPrimary(t)
	require.Empty(t, r.listChangeKinds(), "the learner is current and not awaited")
	r.startRequest(wire.OperationSet)
	r.syncLog()
	r.receiveAck(1, 1)
	r.receiveAck(2, 0)
	require.Empty(t, r.listChangeKinds(), "the learner is awaited and lacks decree 1")
	r.receiveAck(2, 1)
	require.Equal(t, []wire.ChangeKind{wire.ChangePromote}, r.listChangeKinds())
}

func TestSuspectedFollowerIsAwaitedUntilTheRecordExcludesIt(t *testing.T) {
	for _, suspected := range []model.NodeID{1, 2} {
		r := newPrimary(t)
		r.receiveAck(2, 0)
		r.HandlePeerFailure(suspected)
		r.startRequest(wire.OperationSet)
		r.syncLog()
		r.receiveAck(3-suspected, 1)
		require.Empty(t, r.host.responses, "suspected node %d", suspected)
		record := newOpenRecord(model.RolePrimary, model.RoleBackup, model.RoleBackup)
		record.Copies[suspected].Role = model.RoleNone
		r.ApplyRecord(record)
		require.Len(t, r.host.responses, 1, "suspected node %d", suspected)
	}
}

func TestIsolatedPrimaryCompletesNoRequest(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(wire.OperationGet)
	r.startRequest(wire.OperationSet)
	r.syncLog()
	r.host.isIsolated = true
	r.HandleAck(1, testRun, &wire.Ack{Ballot: testBallot, Since: r.record.Epoch, Prepared: 1, Received: 1, Check: 1})
	require.Len(t, r.host.responses, 1)
	require.Equal(t, wire.StatusUnknown, r.host.responses[0].Status)
}

func TestReadSeesNoUncommittedWrite(t *testing.T) {
	r := newPrimary(t)
	r.host.hasLease = true
	r.startRequest(wire.OperationSet)
	r.startRequest(wire.OperationGet)
	require.Equal(t, []wire.Response{{}}, r.host.responses)
}

func TestScanThatBeganWithoutALeaseAwaitsItsBarrier(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(wire.OperationSet)
	barrier := r.machine.FindLastWrite(r.newRequest(wire.OperationScan))
	require.True(t, r.needsReadBarrier())
	r.host.hasLease = true
	r.finishRead(Caller{}, testBallot, barrier, wire.Response{}, nil)
	require.Empty(t, r.host.responses)
}

func TestReadWithoutLeaseFollowsTheEarlierWriteOfItsKey(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(wire.OperationSet)
	r.startRequest(wire.OperationGet)
	r.HandleAck(1, testRun, &wire.Ack{Ballot: testBallot, Since: r.record.Epoch, Check: 1})
	require.Empty(t, r.host.responses, "without a lease, the read awaits the earlier write of its key")
	r.receiveAck(1, 1)
	r.syncLog()
	require.Equal(t, []wire.Response{{Ballot: testBallot, Decree: 1}, {Found: true, Value: []byte("value")}}, r.host.responses)
}

func TestReadWithoutLeaseAwaitsEveryBackup(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(wire.OperationGet)
	r.receiveAck(1, 0) // This Ack precedes the read's check.
	require.Empty(t, r.host.responses)
	r.HandleAck(1, testRun, &wire.Ack{Ballot: testBallot, Since: r.record.Epoch, Check: 1})
	require.Len(t, r.host.responses, 1)
}

func TestWriteAboveTheDecreeLimitAwaitsAHigherLimit(t *testing.T) {
	r, record := newTestReplica(t), newOpenRecord(model.RolePrimary, model.RoleBackup)
	record.DecreeLimit = 1
	r.ApplyRecord(record)
	r.startRequest(wire.OperationSet)
	r.startRequest(wire.OperationSet)
	require.EqualValues(t, 1, r.GetLastDecree())
	r.ApplyRecord(newOpenRecord(model.RolePrimary, model.RoleBackup))
	require.EqualValues(t, 2, r.GetLastDecree())
}

func TestManifestIsInstalledOnlyOnceItsEntryIsCommitted(t *testing.T) {
	r, write := newBackup(t), newHistory(testBallot)[0]
	install := model.Entry{
		Ballot: testBallot, Decree: 2, Kind: model.EntryInstall, Key: model.Append(nil, &model.Manifest{Position: write.Position()}),
	}
	install.Digest = install.ComputeDigest(0, write.Digest)
	r.HandlePrepare(1, testRun, &wire.Prepare{Ballot: testBallot, Entries: []model.Entry{write, install}, Committed: 1})
	require.Zero(t, r.GetManifest().Position)
	r.HandlePrepare(1, testRun, &wire.Prepare{Ballot: testBallot, Committed: 2})
	require.Equal(t, write.Position(), r.GetManifest().Position)
}
