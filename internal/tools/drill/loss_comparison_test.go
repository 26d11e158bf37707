package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// Decree N is written at second N. The seal keeps 4 of 10 writes, and the next primary writes decree 2000.
func TestLossComparisonRefusesEachWrongReport(t *testing.T) {
	origin := time.Date(2027, 1, 15, 8, 0, 0, 0, time.UTC)
	newWrite := func(ballot, decree uint64) history.Operation {
		return history.Operation{
			Key: "parcel", Kind: history.Put, Outcome: history.OK, Value: history.ValueID{Writer: 1, Sequence: decree},
			Call: int64(decree) * int64(time.Second), Return: int64(decree)*int64(time.Second) + 1, Receipt: history.NewReceipt(0, ballot, decree),
		}
	}
	for _, test := range []struct {
		change   func(loss *api.Loss, finalRead *history.Operation)
		expected string
	}{
		{func(*api.Loss, *history.Operation) {}, ""},
		{func(loss *api.Loss, _ *history.Operation) { loss.FirstDecree++ }, "omits the lost"},
		{func(loss *api.Loss, _ *history.Operation) { loss.LastDecree = 9 }, "omits the lost"},
		{func(loss *api.Loss, _ *history.Operation) { loss.FirstDecree-- }, "includes the surviving"},
		{func(loss *api.Loss, _ *history.Operation) { loss.LastDecree = 2000 }, "includes the surviving"},
		{func(_ *api.Loss, read *history.Operation) { read.Value.Sequence = 7 }, "includes the surviving"},
		{func(loss *api.Loss, _ *history.Operation) { loss.FromTime = origin.Add(6 * time.Second) }, "time window"},
		{func(loss *api.Loss, _ *history.Operation) { loss.ToTime = origin.Add(9 * time.Second) }, "time window"},
		{func(loss *api.Loss, _ *history.Operation) { loss.CommittedThrough = 20 }, "calls decree 20 committed"},
		{func(loss *api.Loss, _ *history.Operation) { loss.LastDecree = 1024 }, "too wide"},
	} {
		loss := &api.Loss{
			BestCopy: api.Point{Ballot: 1, Decree: 4}, FirstDecree: 5, LastDecree: 74, CommittedThrough: 8, LikelyLastDecree: 9,
			FromTime: origin.Add(4 * time.Second), ToTime: origin.Add(40 * time.Second),
		}
		finalRead := history.Operation{Key: "parcel", Kind: history.Get, Outcome: history.OK, Final: true, Value: newWrite(3, 2000).Value}
		test.change(loss, &finalRead)
		operations := []history.Operation{newWrite(3, 2000), finalRead}
		for decree := range uint64(10) {
			operations = append(operations, newWrite(1, decree+1))
		}
		comparer := lossComparer{origin: origin, isolationTimeout: 30 * time.Second, keyMap: model.KeyMap{PartitionCount: 1}}
		comparer.compareReports([]api.Approval{{Event: api.Event{Ballot: 2, RecoveryPoint: &api.Point{Decree: 4}, Loss: loss}}}, operations)
		require.EqualValues(t, 6, comparer.LostCount)
		if test.expected == "" {
			require.Empty(t, comparer.Mismatches)
			require.Equal(t, []int64{4, 5, 70}, []int64{comparer.CertainCount, comparer.LikelyCount, comparer.BoundCount})
		} else {
			require.Len(t, comparer.Mismatches, 1, test.expected)
			require.Contains(t, comparer.Mismatches[0], test.expected)
		}
	}
}

func TestLaterReportOfAKeyThatWasCalledSafeFailsTheDrill(t *testing.T) {
	newApproval := func(state, start, end string) api.Approval {
		loss := &api.Loss{Tables: &api.TableVerification{State: state}, KeyRanges: []api.KeyRange{{Start: api.Text(start), End: api.Text(end)}}}
		return api.Approval{Event: api.Event{Loss: loss}}
	}
	require.ErrorContains(t, checkSafeKeys([]api.Approval{newApproval("verified", "a", "c"), newApproval("verified", "x", "z")}), "reported as safe")
	require.NoError(t, checkSafeKeys([]api.Approval{newApproval("verified", "a", "z"), newApproval("verified", "x", "z")}))
	require.NoError(t, checkSafeKeys([]api.Approval{newApproval("unverified", "a", "c"), newApproval("verified", "x", "z")}))
}
