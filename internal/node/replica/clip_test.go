package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// newPrunedRecord returns a record that is sealed after the entries of the ballots 1, 1, 2 and 3, and has no other seal.
func newPrunedRecord(pruned model.Pruning) (*model.Record, []model.Entry) {
	history := newHistory(1, 1, 2, 3)
	record := newSealedRecord(history[3])
	record.Seals[0].Pruned = pruned
	return record, history
}

func TestLogThatEndsBeforeAPrunedSealKeepsItsCommittedEntries(t *testing.T) {
	for name, test := range map[string]struct {
		pruned         model.Pruning
		unboundedEpoch uint64
		expectedDecree model.Decree
		alarmCount     int
	}{
		"proven seals":   {pruned: model.PrunedProven, expectedDecree: 2},
		"unbounded tail": {pruned: model.PrunedProven, unboundedEpoch: 1},
		"approved seals": {pruned: model.PrunedApproved, alarmCount: 1},
	} {
		r := newTestReplica(t, newHistory(1, 1, 1)...)
		r.committed, r.env.Identity.TailEpoch, r.env.Identity.UnboundedEpoch = 2, 1, test.unboundedEpoch
		record, _ := newPrunedRecord(test.pruned)
		r.ApplyRecord(record)
		require.Equal(t, test.expectedDecree, r.GetLastDecree(), name)
		require.Len(t, r.host.alarms, test.alarmCount, name)
	}
}

func TestAssemblerTakesOnlyProvenEntriesOfPrunedSeals(t *testing.T) {
	record, history := newPrunedRecord(model.PrunedProven)
	r, stale := newTestReplica(t), newHistory(1, 1, 1)
	r.ApplyRecord(record)
	r.HandleEntryReply(1, &wire.EntryReply{Epoch: record.Epoch, Entries: stale, Last: stale[2].Position(), Committed: 1})
	require.EqualValues(t, 1, r.GetLastDecree())
	r.HandleEntryReply(1, &wire.EntryReply{Epoch: record.Epoch, Entries: history[1:3], Last: history[3].Position()})
	require.EqualValues(t, 3, r.GetLastDecree())

	r.dropRole()
	r.ApplyRecord(record)
	require.EqualValues(t, 3, r.GetLastDecree(), "a new grant keeps what the assembler has accepted")
}

func TestCopyThatKeepsItsRoleIsNotClipped(t *testing.T) {
	record, history := newPrunedRecord(model.PrunedApproved)
	r := newTestReplica(t)
	r.ApplyRecord(record)
	r.HandleEntryReply(1, &wire.EntryReply{Epoch: record.Epoch, Entries: history[:3], Last: history[3].Position()})
	r.ApplyRecord(record)
	require.EqualValues(t, 3, r.GetLastDecree())
}

// A damaged log may have lost the partition's record, and kept the truncation.
func TestDisplacedDataOfACopyWithoutARecordStays(t *testing.T) {
	r := newTestReplica(t)
	r.Replay(wal.Record{LSN: 1}, &model.LogHeader{Truncation: &model.Truncation{Replaced: true}})
	r.releaseDisplacedItems()
	require.Len(t, r.displaced, 1)
}
