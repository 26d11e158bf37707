package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestEntryOfAnotherHistoryIsNotAppended(t *testing.T) {
	r := newBackup(t, newHistory(1)...)
	r.HandlePrepare(1, testRun, &wire.Prepare{Ballot: testBallot, Entries: newHistory(2, testBallot)[1:]})
	require.EqualValues(t, 1, r.GetLastDecree())
	r.HandlePrepare(1, testRun, &wire.Prepare{Ballot: testBallot, Entries: newHistory(1, testBallot)[1:]})
	require.EqualValues(t, 2, r.GetLastDecree())
}

func TestDamagedEntryIsRepairedOnlyByItsOwnVersion(t *testing.T) {
	r := newBackup(t, damageEntry(newHistory(1)[0]))
	r.HandlePrepare(1, testRun, &wire.Prepare{Ballot: testBallot, Entries: newHistory(2)})
	require.Equal(t, 1, r.CountDamagedEntries())
	r.HandlePrepare(1, testRun, &wire.Prepare{Ballot: testBallot, Entries: newHistory(1)})
	require.Zero(t, r.CountDamagedEntries())
}

func TestReplayOfAnotherVersionDiscardsLaterEntries(t *testing.T) {
	replacement := newHistory(2)[0]
	r := newTestReplica(t, append(newHistory(1, 1), replacement)...)
	require.Equal(t, replacement.Position(), r.log.getLast())
}

func TestUnchainedEntryIsDiscarded(t *testing.T) {
	unchained := newHistory(2, 2)[1]
	for name, entry := range map[string]model.Entry{"intact": unchained, "damaged": damageEntry(unchained)} {
		r := newTestReplica(t, newHistory(1)[0], entry)
		r.DiscardUnchainedEntries()
		require.EqualValues(t, 1, r.GetLastDecree(), name)
	}
}

func TestAssemblerDiscardsALogWithAnotherDigest(t *testing.T) {
	r, sealed := newTestReplica(t, newHistory(1)...), newHistory(2)
	r.ApplyRecord(newSealedRecord(sealed[0]))
	require.Zero(t, r.GetLastDecree())
	require.Len(t, r.host.alarms, 1)
}

func TestCopyWithoutARoleDiscardsALogWithAnotherDigest(t *testing.T) {
	r, record := newTestReplica(t, newHistory(1)...), newSealedRecord(newHistory(2)[0])
	record.Copies[0].Role = model.RoleNone
	r.ApplyRecord(record)
	require.Zero(t, r.GetLastDecree())
	require.Len(t, r.host.alarms, 1)
}

func TestAssemblerDiscardsADonationThatEndsWithAnotherDigest(t *testing.T) {
	r := newTestReplica(t)
	r.ApplyRecord(newSealedRecord(newHistory(2)[0]))
	r.HandleEntryReply(1, &wire.EntryReply{Epoch: r.record.Epoch, Entries: newHistory(1)})
	require.Zero(t, r.GetLastDecree())
	require.Len(t, r.host.alarms, 1)
}

func TestAssemblyCompletesOnlyWhenTheSealedPositionIsDurable(t *testing.T) {
	r, sealed := newTestReplica(t), newHistory(1)
	r.ApplyRecord(newSealedRecord(sealed[0]))
	r.HandleEntryReply(1, &wire.EntryReply{Epoch: r.record.Epoch, Entries: sealed})
	require.Empty(t, r.listChangeKinds())
	r.syncLog()
	require.Equal(t, []wire.ChangeKind{wire.ChangeAssembled}, r.listChangeKinds())
}

func TestAssemblerUsesNoVoidDonation(t *testing.T) {
	// An earlier seal at decree 1 voids the donor's decree 2.
	record, donated := newSealedRecord(newHistory(1, 3, 3)[2]), newHistory(1, 1)
	record.Seals = append([]model.Seal{{Position: donated[0].Position(), Fence: 2}}, record.Seals...)
	r := newTestReplica(t)
	r.ApplyRecord(record)
	r.HandleEntryReply(1, &wire.EntryReply{Epoch: record.Epoch, Checkpoint: &model.Manifest{Position: donated[1].Position()}})
	require.False(t, r.installer.IsFetchingCheckpoint())
	r.HandleEntryReply(1, &wire.EntryReply{Epoch: record.Epoch, Entries: donated})
	require.EqualValues(t, 1, r.GetLastDecree())
}

func TestDigestCoversEveryEarlierEntry(t *testing.T) {
	require.NotEqual(t, newHistory(1, 3)[1].Digest, newHistory(2, 3)[1].Digest)
}

func TestAssemblerDoesNotCompleteWithAnotherHistory(t *testing.T) {
	r := newTestReplica(t)
	r.ApplyRecord(newSealedRecord(newHistory(2)[0]))
	// A donation that passes the seals is checked at once, so this appends one directly.
	r.appendEntry(newHistory(1)[0])
	r.syncLog()
	require.Empty(t, r.listChangeKinds())
}

func TestAssemblerFetchesNoCheckpointWithALostWrite(t *testing.T) {
	history := newHistory(1, 1, 1)
	for _, isLost := range []bool{false, true} {
		r, cluster, record := newTestReplica(t), enginetest.NewMemoryCluster(t, 4096, 2), newSealedRecord(history[2])
		if r.env.Tables = cluster.Nodes[0].Engine; isLost {
			record.LostThrough, record.LostEntries = 3, []model.DecreeRange{{First: 2, Last: 2}}
		}
		r.ApplyRecord(record)
		r.HandleEntryReply(1, &wire.EntryReply{Epoch: record.Epoch, Checkpoint: &model.Manifest{Position: history[2].Position()}})
		require.Equal(t, !isLost, r.installer.IsFetchingCheckpoint())
		cluster.Close()
	}
}
