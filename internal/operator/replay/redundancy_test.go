package replay

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestCheckpointThatEndsAfterTheReportSuppliesADamagedEntry(t *testing.T) {
	f := newFixture(map[string]version{})
	f.loss.FirstDecree, f.loss.LastDecree, f.loss.DamagedDecrees = 5, 5, []model.DecreeRange{{First: 5, Last: 5}}
	f.addCheckpoint(10, 4, 5, 6)
	require.Equal(t, []string{"k5@5 applied"}, f.runReplay(t, Options{}))
	require.Equal(t, []string{"k5@5 already_present"}, f.runReplay(t, Options{}))
}

func TestCommittedWriteOutsideTheReportsIsComparedWithThePartition(t *testing.T) {
	for name, test := range map[string]struct {
		write    api.QuarantinedWrite
		keys     map[string]version
		expected error
	}{
		"absent key":        {newWrite(lastBallot, 5, "set", "key"), nil, ErrUnreportedLoss},
		"older value":       {newWrite(lastBallot, 5, "set", "key"), map[string]version{"key": {"old", 4}}, ErrUnreportedLoss},
		"missing delete":    {newWrite(lastBallot, 5, "delete", "key"), map[string]version{"key": {"old", 4}}, ErrUnreportedLoss},
		"same write":        {newWrite(lastBallot, 5, "set", "key"), map[string]version{"key": {"lost5", 5}}, nil},
		"expired write":     {newWrite(lastBallot, 5, "set", "key"), map[string]version{"key": {"", 5}}, nil},
		"newer value":       {newWrite(lastBallot, 5, "set", "key"), map[string]version{"key": {"new", 6}}, nil},
		"erased delete":     {newWrite(lastBallot, 5, "delete", "key"), nil, nil},
		"write of a report": {newWrite(lastBallot, 11, "set", "key"), nil, nil},
	} {
		for _, isInTable := range []bool{false, true} {
			f := newFixture(maps.Clone(test.keys))
			if isInTable {
				f.addTables(test.write.Decree, 1, computeVersions([]api.QuarantinedWrite{test.write}))
			} else {
				f.addItem(test.write.Decree, test.write, newWrite(lastBallot, test.write.Decree+1, "set", "uncommitted"))
			}
			options := &Options{Quarantine: f, Store: f, Items: f.items, Approvals: []api.Event{{Loss: &f.loss}}}
			require.ErrorIs(t, CheckRedundancy(t.Context(), options), test.expected, "%s, isInTable=%v", name, isInTable)
			require.Equal(t, test.keys, f.keys, name)
		}
	}
}
