package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

func TestRestoredRecordBoundsLossesOfItsSource(t *testing.T) {
	archived := &model.Record{LostThrough: 100, Seals: []model.Seal{
		{Position: model.Position{Ballot: 3, Decree: 10}, Fence: 5, Approved: true, Pruned: model.PrunedApproved},
	}}
	seal := model.Seal{Position: model.Position{Ballot: 6, Decree: 120}, Fence: 20, Approved: true}
	record := metastate.NewRestoredRecord(&model.Record{Seals: []model.Seal{{}}}, archived, seal)
	record.Ballot, record.LostEntries = 22, []model.DecreeRange{{First: 110, Last: 110}}
	state := &metastate.State{
		Definition: &model.Definition{RestoreSource: &model.RestoreSource{Fence: 20}}, Partitions: []metastate.Partition{{Record: record}},
	}
	index := triage.LossIndex{}
	index.AddRestoredHistory(*describeRestoredHistory(state, 0, nil, model.BallotRanges{{First: 20, Last: 99}}))
	require.Equal(t, triage.MatchPartition, index.AssessKey(triage.KeyQuery{}).Match)
	for name, test := range map[string]struct {
		receipt  api.Point
		expected triage.Match
	}{
		"before a pruned approval":     {api.Point{Ballot: 1, Decree: 5}, triage.MatchPartition},
		"kept by the approval":         {api.Point{Ballot: 3, Decree: 10}, triage.MatchNone},
		"lost by the approval":         {api.Point{Ballot: 3, Decree: 11}, triage.MatchReceipt},
		"reused decree":                {api.Point{Ballot: 4, Decree: 9}, triage.MatchReceipt},
		"damaged entry":                {api.Point{Ballot: 6, Decree: 110}, triage.MatchReceipt},
		"last restored write":          {api.Point{Ballot: 6, Decree: 120}, triage.MatchNone},
		"first omitted write":          {api.Point{Ballot: 6, Decree: 121}, triage.MatchReceipt},
		"write of the new cluster":     {api.Point{Ballot: 22, Decree: 121}, triage.MatchNone},
		"source after a later rebuild": {api.Point{Ballot: 90, Decree: 121}, triage.MatchReceipt},
	} {
		risk := index.AssessKey(triage.KeyQuery{Receipt: &test.receipt})
		require.Equal(t, test.expected, risk.Match, name)
		require.Equal(t, risk.AtRisk, risk.PrecedesRestore, name)
	}
}

func TestRestoredRecordBoundsContradictionsOfItsSource(t *testing.T) {
	archived := &model.Record{Contradictions: []model.Contradiction{{First: 5, Last: model.Position{Ballot: 3, Decree: 7}}}}
	record := metastate.NewRestoredRecord(&model.Record{}, archived, model.Seal{Position: model.Position{Ballot: 6, Decree: 120}, Fence: 20})
	require.False(t, record.IsStopped())
	state := &metastate.State{
		Definition: &model.Definition{RestoreSource: &model.RestoreSource{Fence: 20}}, Partitions: []metastate.Partition{{Record: record}},
	}
	require.Nil(t, findMissingReports(state, 0, nil, 0))
	index := triage.LossIndex{}
	index.AddRestoredHistory(*describeRestoredHistory(state, 0, nil, nil))
	require.True(t, index.AssessKey(triage.KeyQuery{Receipt: &api.Point{Ballot: 3, Decree: 7}}).AtRisk)
	require.False(t, index.AssessKey(triage.KeyQuery{Receipt: &api.Point{Ballot: 6, Decree: 8}}).AtRisk)
}
