package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// newPrimary returns a primary whose backup is node 1, and whose learner is node 2.
func newPrimary(t *testing.T) testReplica {
	r := newTestReplica(t)
	r.ApplyRecord(newOpenRecord(proto.RolePrimary, proto.RoleBackup, proto.RoleLearner))
	r.syncLog()
	return r
}

// newBackup returns a backup whose primary is node 1.
func newBackup(t *testing.T, entries ...proto.Entry) testReplica {
	r := newTestReplica(t, entries...)
	r.ApplyRecord(newOpenRecord(proto.RoleBackup, proto.RolePrimary))
	return r
}

func TestPrimaryCommitsOnlyItsDurableEntries(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(proto.OperationSet)
	r.receiveAck(1, 1)
	r.HandleDurable(r.host.lastLSN - 1)
	require.Empty(t, r.host.responses)
	r.syncLog()
	require.Equal(t, []proto.Response{{Ballot: testBallot, Decree: 1}}, r.host.responses)
}

func TestBackupAcknowledgesOnlyItsDurableEntries(t *testing.T) {
	r := newBackup(t)
	r.HandlePrepare(1, testRun, &proto.Prepare{Ballot: testBallot, Entries: newHistory(testBallot, testBallot)})
	r.HandleDurable(r.host.lastLSN - 1)
	r.Flush()
	require.Equal(t, []proto.Decree{1, 2}, []proto.Decree{r.host.outbox.Acks[0].Prepared, r.host.outbox.Acks[0].Received})
}

func TestAckOfAnotherBallotRunOrGrantIsIgnored(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(proto.OperationSet)
	r.syncLog()
	since := r.record.Epoch
	r.HandleAck(1, testRun, &proto.Ack{Ballot: testBallot - 1, Since: since, Prepared: 1, Received: 1})
	r.HandleAck(1, testRun+1, &proto.Ack{Ballot: testBallot, Since: since, Prepared: 1, Received: 1})
	r.HandleAck(1, testRun, &proto.Ack{Ballot: testBallot, Since: since - 1, Prepared: 1, Received: 1})
	require.Empty(t, r.host.responses)
	r.receiveAck(1, 1)
	require.Len(t, r.host.responses, 1)
}

func TestPrepareOfAnotherBallotRunOrNodeIsIgnored(t *testing.T) {
	r, entries := newBackup(t), newHistory(testBallot)
	r.HandlePrepare(1, testRun, &proto.Prepare{Ballot: testBallot - 1, Entries: entries})
	r.HandlePrepare(1, testRun+1, &proto.Prepare{Ballot: testBallot, Entries: entries})
	r.HandlePrepare(2, testRun, &proto.Prepare{Ballot: testBallot, Entries: entries})
	require.Zero(t, r.GetLastDecree())
	r.HandlePrepare(1, testRun, &proto.Prepare{Ballot: testBallot, Entries: entries})
	require.EqualValues(t, 1, r.GetLastDecree())
}

func TestFencedReplicaTakesNoRoleOfALowerBallot(t *testing.T) {
	r := newBackup(t)
	r.Fence(testBallot + 1)
	r.ApplyRecord(newOpenRecord(proto.RoleBackup, proto.RolePrimary))
	require.Equal(t, proto.RoleNone, r.GetRole())
	require.Equal(t, []proto.ChangeKind{proto.ChangeNoRole}, r.listChangeKinds())
}

func TestLearnerIsPromotedOnlyWhileAwaitedAndCurrent(t *testing.T) {
	r := newPrimary(t)
	require.Empty(t, r.listChangeKinds(), "the learner is current and not awaited")
	r.startRequest(proto.OperationSet)
	r.syncLog()
	r.receiveAck(1, 1)
	r.receiveAck(2, 0)
	require.Empty(t, r.listChangeKinds(), "the learner is awaited and lacks decree 1")
	r.receiveAck(2, 1)
	require.Equal(t, []proto.ChangeKind{proto.ChangePromote}, r.listChangeKinds())
}

func TestSuspectedFollowerIsAwaitedUntilTheRecordExcludesIt(t *testing.T) {
	for _, suspected := range []proto.NodeID{1, 2} {
		r := newPrimary(t)
		r.receiveAck(2, 0)
		r.HandlePeerFailure(suspected)
		r.startRequest(proto.OperationSet)
		r.syncLog()
		r.receiveAck(3-suspected, 1)
		require.Empty(t, r.host.responses, "suspected node %d", suspected)
		record := newOpenRecord(proto.RolePrimary, proto.RoleBackup, proto.RoleBackup)
		record.Copies[suspected].Role = proto.RoleNone
		r.ApplyRecord(record)
		require.Len(t, r.host.responses, 1, "suspected node %d", suspected)
	}
}

func TestIsolatedPrimaryCompletesNoRequest(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(proto.OperationGet)
	r.startRequest(proto.OperationSet)
	r.syncLog()
	r.host.isIsolated = true
	r.HandleAck(1, testRun, &proto.Ack{Ballot: testBallot, Since: r.record.Epoch, Prepared: 1, Received: 1, Check: 1})
	require.Len(t, r.host.responses, 1)
	require.Equal(t, proto.StatusUnknown, r.host.responses[0].Status)
}

func TestReadSeesNoUncommittedWrite(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(proto.OperationSet)
	r.startRequest(proto.OperationGet)
	r.HandleAck(1, testRun, &proto.Ack{Ballot: testBallot, Since: r.record.Epoch, Check: 1})
	require.Equal(t, []proto.Response{{}}, r.host.responses)
}

func TestReadWithoutLeaseAwaitsEveryBackup(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(proto.OperationGet)
	r.receiveAck(1, 0) // This Ack precedes the read's check.
	require.Empty(t, r.host.responses)
	r.HandleAck(1, testRun, &proto.Ack{Ballot: testBallot, Since: r.record.Epoch, Check: 1})
	require.Len(t, r.host.responses, 1)
}

func TestWriteAboveTheDecreeLimitAwaitsAHigherLimit(t *testing.T) {
	r, record := newTestReplica(t), newOpenRecord(proto.RolePrimary, proto.RoleBackup)
	record.DecreeLimit = 1
	r.ApplyRecord(record)
	r.startRequest(proto.OperationSet)
	r.startRequest(proto.OperationSet)
	require.EqualValues(t, 1, r.GetLastDecree())
	r.ApplyRecord(newOpenRecord(proto.RolePrimary, proto.RoleBackup))
	require.EqualValues(t, 2, r.GetLastDecree())
}

func TestManifestIsInstalledOnlyOnceItsEntryIsCommitted(t *testing.T) {
	r, write := newBackup(t), newHistory(testBallot)[0]
	install := proto.Entry{
		Ballot: testBallot, Decree: 2, Kind: proto.EntryInstall, Key: proto.Append(nil, &proto.Manifest{Position: write.Position()}),
	}
	install.Digest = install.ComputeDigest(0, write.Digest)
	r.HandlePrepare(1, testRun, &proto.Prepare{Ballot: testBallot, Entries: []proto.Entry{write, install}, Committed: 1})
	require.Zero(t, r.GetManifest().Position)
	r.HandlePrepare(1, testRun, &proto.Prepare{Ballot: testBallot, Committed: 2})
	require.Equal(t, write.Position(), r.GetManifest().Position)
}
