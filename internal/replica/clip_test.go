package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// newPrunedRecord returns a record that is sealed after the entries of the ballots 1, 1, 2 and 3, and has no other seal.
func newPrunedRecord(pruned proto.Pruning) (*proto.Record, []proto.Entry) {
	history := newHistory(1, 1, 2, 3)
	record := newSealedRecord(history[3])
	record.Seals[0].Pruned = pruned
	return record, history
}

func TestLogThatEndsBeforeAPrunedSealKeepsItsCommittedEntries(t *testing.T) {
	for name, test := range map[string]struct {
		pruned         proto.Pruning
		unboundedEpoch uint64
		expectedDecree proto.Decree
		alarmCount     int
	}{
		"proven seals":   {pruned: proto.PrunedProven, expectedDecree: 2},
		"unbounded tail": {pruned: proto.PrunedProven, unboundedEpoch: 1},
		"approved seals": {pruned: proto.PrunedApproved, alarmCount: 1},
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
	record, history := newPrunedRecord(proto.PrunedProven)
	r, stale := newTestReplica(t), newHistory(1, 1, 1)
	r.ApplyRecord(record)
	r.HandleEntryReply(1, &proto.EntryReply{Epoch: record.Epoch, Entries: stale, Last: stale[2].Position(), Committed: 1})
	require.EqualValues(t, 1, r.GetLastDecree())
	r.HandleEntryReply(1, &proto.EntryReply{Epoch: record.Epoch, Entries: history[1:3], Last: history[3].Position()})
	require.EqualValues(t, 3, r.GetLastDecree())

	r.dropRole()
	r.ApplyRecord(record)
	require.EqualValues(t, 3, r.GetLastDecree(), "a new grant keeps what the assembler has accepted")
}

func TestCopyThatKeepsItsRoleIsNotClipped(t *testing.T) {
	record, history := newPrunedRecord(proto.PrunedApproved)
	r := newTestReplica(t)
	r.ApplyRecord(record)
	r.HandleEntryReply(1, &proto.EntryReply{Epoch: record.Epoch, Entries: history[:3], Last: history[3].Position()})
	r.ApplyRecord(record)
	require.EqualValues(t, 3, r.GetLastDecree())
}
