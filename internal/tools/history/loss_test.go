package history

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestLossReportToleratesExactlyItsLosses(t *testing.T) {
	decrees := api.Loss{FirstDecree: 10, LastDecree: 20}
	block := api.Loss{KeyRanges: []api.KeyRange{{Start: api.Text("parcel:0"), End: api.Text(testKey)}}}
	otherBlock := api.Loss{KeyRanges: []api.KeyRange{{Start: api.Text("parcel:2")}}}
	before, inside, after := setDecree(newPut(1, 10, 11), 9), setDecree(newPut(2, 20, 21), 10), setDecree(newPut(3, 40, 41), 21)
	for name, test := range map[string]struct {
		report         api.Loss
		operations     []Operation
		expectedKind   string
		expectedResend []string
	}{
		"lost inside":           {decrees, []Operation{before, inside, newGet(2, 22, 23), newFinalGet(1, 50)}, "", []string{"put 1.2"}},
		"before any final read": {decrees, []Operation{before, inside}, "", []string{"put 1.2"}},
		"read before the loss":  {decrees, []Operation{before, inside, newFinalGet(2, 50)}, "", []string{"put 1.2"}},
		"superseded":            {decrees, []Operation{before, inside, newGet(1, 30, 31), after}, "", nil},
		"lost before the range": {decrees, []Operation{before, inside, newFinalGet(0, 50)}, LostWrite, []string{"put 1.2"}},
		"lost after the range":  {decrees, []Operation{before, inside, after, newFinalGet(2, 50)}, LostWrite, nil},
		"stale after the range": {decrees, []Operation{before, inside, after, newGet(1, 42, 43)}, NotLinearizable, nil},
		"abandoned value after the range": {
			decrees, []Operation{before, inside, after, newGet(2, 42, 43), newFinalGet(3, 50)}, NotLinearizable, nil,
		},
		"abandoned value after a later delete": {
			decrees, []Operation{before, inside, setDecree(newDelete(40, 41), 21), newGet(2, 42, 43), newFinalGet(0, 50)}, NotLinearizable, nil,
		},
		"abandoned value during a later write": {decrees, []Operation{before, inside, newGet(2, 22, 43), after, newFinalGet(3, 50)}, "", nil},
		"unanswered put after the range": {
			decrees, []Operation{before, setOutcome(newPut(2, 20, 21), NoReply), after, newGet(3, 42, 43), newFinalGet(2, 50)}, "", nil,
		},
		"lost delete": {
			decrees, []Operation{before, setDecree(newDelete(20, 21), 20), newGet(0, 22, 23), newFinalGet(1, 50)}, "", []string{"delete "},
		},
		"absent after the range": {
			decrees, []Operation{before, setDecree(newDelete(20, 21), 20), after, newGet(0, 42, 43)}, NotLinearizable, nil,
		},
		"observed unknown put": {
			decrees, []Operation{before, setOutcome(newPut(2, 20, 21), Unknown), newGet(2, 22, 23), newFinalGet(1, 50)}, "", nil,
		},
		"observed unanswered put": {
			decrees, []Operation{before, setOutcome(newPut(2, 20, 21), NoReply), newGet(2, 22, 23), newFinalGet(1, 50)}, "", nil,
		},
		"no receipt, inside":      {decrees, []Operation{before, newDelete(20, 21), newFinalGet(1, 50)}, "", []string{"delete "}},
		"no receipt, after":       {decrees, []Operation{before, after, newDelete(42, 43), newFinalGet(3, 50)}, LostWrite, nil},
		"lost block":              {block, []Operation{before, inside, newFinalGet(0, 50)}, "", []string{"put 1.2"}},
		"older value for a block": {block, []Operation{before, inside, newFinalGet(1, 50)}, NotLinearizable, []string{"put 1.2"}},
		"key outside the block":   {otherBlock, []Operation{before, newFinalGet(0, 50)}, LostWrite, nil},
	} {
		t.Run(name, func(t *testing.T) {
			result := Check(test.operations, Options{KeyMap: model.KeyMap{PartitionCount: 1}, Losses: []Loss{{Report: test.report}}})
			if test.expectedKind == "" {
				require.NoError(t, result.GetError())
			} else {
				require.ErrorContains(t, result.GetError(), test.expectedKind)
			}
			var resend []string
			for _, write := range result.Resend {
				resend = append(resend, write.Operation+" "+write.Value)
			}
			require.Equal(t, test.expectedResend, resend)
		})
	}
}

func TestLossReportOfAnotherPartitionToleratesNothing(t *testing.T) {
	operations := []Operation{setDecree(newPut(1, 0, 1), 10), newFinalGet(0, 2)}
	losses := []Loss{{Partition: 1, Report: api.Loss{FirstDecree: 1, LastDecree: 20}}}
	require.Equal(t, 1, Check(operations, Options{KeyMap: model.KeyMap{PartitionCount: 1}, Losses: losses}).LostWriteCount)
}

func setReceipt(write Operation, ballot model.Ballot, decree model.Decree) Operation {
	write.Receipt.Ballot, write.Receipt.Decree = ballot, decree
	return write
}

// The report is of a forced rebuild at ballot 100, and was saved before any ballot above 199 existed.
func TestSavedReportToleratesAnUnlistedBallotOnlyOfAnOmittedBranch(t *testing.T) {
	saved := model.BallotRanges{{First: 1, Last: 10}, {First: 100, Last: 199}}
	report := api.Loss{FirstDecree: 10, LastDecree: 20, OwnBallots: saved, RebuildBallot: 100}
	newLineage := func(rebuildBallot, first model.Ballot) *api.Lineage {
		return &api.Lineage{RebuildBallot: rebuildBallot, Ballots: saved.AddRange(model.BallotRange{First: first, Last: first + 9})}
	}
	for name, test := range map[string]struct {
		lineage           *api.Lineage
		ballot            model.Ballot
		decree            model.Decree
		expectedLostCount int
	}{
		"omitted branch":                   {newLineage(100, 300), 500, 50, 0},
		"omitted record":                   {newLineage(100, 30), 30, 5, 0},
		"omitted record, later rebuild":    {newLineage(300, 30), 30, 5, 0},
		"own ballot":                       {newLineage(100, 300), 150, 50, 1},
		"later election":                   {newLineage(100, 500), 500, 50, 1},
		"later forced rebuild":             {newLineage(300, 300), 500, 50, 1},
		"no lineage":                       {nil, 500, 50, 1},
		"no lineage, decree of the report": {nil, 500, 15, 0},
	} {
		operations := []Operation{setReceipt(newPut(3, 30, 31), test.ballot, test.decree), newFinalGet(0, 50)}
		result := Check(operations, Options{KeyMap: model.KeyMap{PartitionCount: 1}, Losses: []Loss{{Report: report}}, Lineage: test.lineage})
		require.Equal(t, test.expectedLostCount, result.LostWriteCount, name)
	}
}

func TestParseLossReportReadsDiagnosisAndHistory(t *testing.T) {
	report := api.Loss{FirstDecree: 3, LastDecree: 9}
	for _, document := range []any{
		api.Diagnosis{Partitions: []api.PartitionDiagnosis{{ID: 2}, {ID: 7, Loss: &report}}},
		api.History{Partition: 7, Approvals: []api.Event{{Loss: &report}}},
	} {
		encoded, err := json.Marshal(document)
		require.NoError(t, err)
		losses, err := ParseLossReport(encoded)
		require.NoError(t, err)
		require.Equal(t, []Loss{{Partition: 7, Report: report}}, losses)
	}
	_, err := ParseLossReport([]byte(`{"nodes": []}`))
	require.ErrorContains(t, err, "not a loss report")
}

func FuzzParseLossReport(f *testing.F) {
	f.Add([]byte(`{"partitions":[{"id":0,"loss":{"first_decree":1,"last_decree":2,"key_ranges":[{"start":"a"}]}}]}`))
	f.Add([]byte(`{"partition":0,"approvals":[{"loss":{}}]}`))
	f.Fuzz(func(t *testing.T, document []byte) {
		if losses, err := ParseLossReport(document); err == nil {
			operations := []Operation{setDecree(newPut(1, 0, 1), 1), newFinalGet(1, 2)}
			require.NoError(t, Check(operations, Options{KeyMap: model.KeyMap{PartitionCount: 1}, Losses: losses}).GetError())
		}
	})
}

func TestUnansweredDeleteMayBeLostByTheSecondOfTwoReports(t *testing.T) {
	operations := []Operation{
		setOutcome(newDelete(1, 2), NoReply), setDecree(newPut(2, 5, 6), 6), setDecree(newPut(1, 10, 11), 7), newGet(0, 20, 21), newFinalGet(1, 50),
	}
	losses := []Loss{{Report: api.Loss{FirstDecree: 1, LastDecree: 5}}, {Report: api.Loss{FirstDecree: 8, LastDecree: 9}}}
	require.ErrorContains(t, Check(operations, Options{KeyMap: model.KeyMap{PartitionCount: 1}, Losses: losses[:1]}).GetError(), NotLinearizable)
	require.NoError(t, Check(operations, Options{KeyMap: model.KeyMap{PartitionCount: 1}, Losses: losses}).GetError())
}

func TestOneLossReportLosesAValueOnlyOnce(t *testing.T) {
	operations := []Operation{
		setDecree(newPut(1, 10, 11), 9), setDecree(newPut(2, 20, 21), 10), newGet(1, 30, 31), newGet(2, 32, 33), newFinalGet(1, 50),
	}
	options := Options{KeyMap: model.KeyMap{PartitionCount: 1}, Losses: []Loss{{Report: api.Loss{FirstDecree: 10, LastDecree: 20}}}, ReplayCounts: map[string]int{testKey: 1}}
	require.ErrorContains(t, Check(operations, options).GetError(), NotLinearizable)
	options.Losses = append(options.Losses, options.Losses[0], Loss{Report: api.Loss{FirstDecree: 2, LastDecree: 5}})
	require.ErrorContains(t, Check(operations, options).GetError(), NotLinearizable, "a repeated or earlier report loses no replay")
	options.Losses = append(options.Losses, Loss{Report: api.Loss{FirstDecree: 21, LastDecree: 30}})
	require.NoError(t, Check(operations, options).GetError(), "a second report has lost the replay")
}

func TestOnlyAReplayBringsALostWriteBack(t *testing.T) {
	kept, lostPut, lostDelete := setDecree(newPut(1, 10, 11), 9), setDecree(newPut(2, 20, 21), 10), setDecree(newDelete(20, 21), 10)
	laterDelete := setDecree(newDelete(40, 41), 21)
	options := Options{KeyMap: model.KeyMap{PartitionCount: 1}, Losses: []Loss{{Report: api.Loss{FirstDecree: 10, LastDecree: 20}}}}
	replayed := options
	replayed.ReplayCounts = map[string]int{testKey: 1}
	for name, operations := range map[string][]Operation{
		"put":            {kept, lostPut, newGet(1, 30, 31), newFinalGet(2, 50)},
		"first put":      {lostPut, newGet(0, 30, 31), newGet(2, 32, 33), laterDelete},
		"unanswered put": {kept, setOutcome(newPut(2, 20, 21), NoReply), newGet(2, 22, 23), newGet(1, 30, 31), newFinalGet(2, 50)},
		"delete":         {kept, lostDelete, newGet(1, 30, 31), newFinalGet(0, 50)},
	} {
		require.ErrorContains(t, Check(operations, options).GetError(), NotLinearizable, name)
		require.NoError(t, Check(operations, replayed).GetError(), name)
	}
	for name, operations := range map[string][]Operation{
		"concurrent reads": {kept, lostPut, newGet(1, 30, 31), newGet(2, 22, 33)},
		"later delete":     {kept, lostDelete, newGet(1, 30, 31), laterDelete, newFinalGet(0, 50)},
		"late put":         {kept, setOutcome(newPut(2, 20, 21), NoReply), newGet(1, 30, 31), newFinalGet(2, 50)},
	} {
		require.NoError(t, Check(operations, options).GetError(), name)
	}
}
