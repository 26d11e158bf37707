package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestContradictedLogStaysUntilTheContradictionIsStored(t *testing.T) {
	history := newHistory(1, 1, 1)
	r := newTestReplica(t, history...)
	r.committed = 2
	for range 2 {
		r.ApplyRecord(newSealedRecord(history[0]))
		require.EqualValues(t, 3, r.GetLastDecree())
		require.Equal(t, model.RoleNone, r.GetRole())
		require.Empty(t, r.listChangeKinds())
	}
	expected := &model.Contradiction{First: 2, Committed: 2, Last: history[2].Position(), Keys: [][]byte{history[1].Key, history[2].Key}}
	require.Equal(t, expected, r.host.contradiction)
	r.host.finishStore()
	require.EqualValues(t, 1, r.GetLastDecree())
	require.Equal(t, model.RoleAssembler, r.GetRole())
}

func TestVoidEntriesAreNoContradictionInDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(testReplica, *model.Record)
		alarmCount int
	}{
		"uncommitted":     {func(r testReplica, _ *model.Record) { r.committed = 1 }, 0},
		"approved":        {func(_ testReplica, record *model.Record) { record.Seals[0].Approved = true }, 1},
		"pruned approval": {func(_ testReplica, record *model.Record) { record.Seals[0].Pruned = model.PrunedApproved }, 1},
		"unbounded tail":  {func(r testReplica, _ *model.Record) { r.env.Identity.TailEpoch, r.env.Identity.UnboundedEpoch = 1, 1 }, 1},
	} {
		history := newHistory(1, 1, 1)
		r, record := newTestReplica(t, history...), newSealedRecord(history[0])
		r.committed, record.LostThrough = 2, 100
		test.change(r, record)
		r.ApplyRecord(record)
		require.Nil(t, r.host.contradiction, name)
		require.EqualValues(t, 1, r.GetLastDecree(), name)
		require.Len(t, r.host.alarms, test.alarmCount, name)
	}
}

func TestCommittedEntryOfABallotAfterTheSealedOneIsAContradiction(t *testing.T) {
	r := newTestReplica(t, newHistory(1, 2)...)
	r.committed = 2
	r.ApplyRecord(newSealedRecord(newHistory(1, 1, 1)[2]))
	require.NotNil(t, r.host.contradiction)
}

func TestOnlyADonorAtTheSealContradictsAnAssembler(t *testing.T) {
	r, sealed := newTestReplica(t, newHistory(1)...), newHistory(2, 2, 2)
	r.committed = 1
	r.ApplyRecord(newSealedRecord(sealed[2]))
	r.HandleEntryReply(1, &wire.EntryReply{Epoch: r.record.Epoch, Entries: sealed[1:2], Last: sealed[1].Position()})
	require.Nil(t, r.host.contradiction)
	r.HandleEntryReply(1, &wire.EntryReply{Epoch: r.record.Epoch, Entries: sealed[1:], Last: sealed[2].Position()})
	require.NotNil(t, r.host.contradiction)
	r.host.finishStore()
	require.Zero(t, r.GetLastDecree())
}

func TestAssemblerTakesNoCheckpointBeyondItsSeal(t *testing.T) {
	r, history := newTestReplica(t), newHistory(1, testBallot+1)
	r.ApplyRecord(newSealedRecord(history[0]))
	r.HandleEntryReply(1, &wire.EntryReply{Epoch: r.record.Epoch, Checkpoint: &model.Manifest{Position: history[1].Position()}})
	require.False(t, r.installer.IsFetchingCheckpoint())
	require.Nil(t, r.host.contradiction)
}
