package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func newRebuildLoss(bestBallot model.Ballot) *api.Loss {
	return &api.Loss{
		BestCopy: api.Point{Ballot: bestBallot, Decree: 12}, FirstDecree: 11, LastDecree: metastate.UnknownDecreeLead,
		LastDecreeSource: recovery.SourceDecreeLimit,
	}
}

// startLeadership returns the first ballot of the new leadership.
func startLeadership(state *metastate.State, stamp uint64, start model.LeadershipStart) model.Ballot {
	state.Apply(model.Revision{Term: state.Applied.Term - state.TermOffset + 1, Index: state.Applied.Index + 1}, &metastate.Command{Stamp: stamp, Start: &start})
	return state.Lineage.Last.BallotBase
}

func TestOpenReportCoversEachBallotThatTheRebuildDidNotKeep(t *testing.T) {
	state := &metastate.State{}
	shared := startLeadership(state, 1e7, model.LeadershipStart{Epoch: model.ServiceEpoch{Number: 1}})
	fork := state.Applied
	lowerForeign, higherForeign := startLeadership(state.Clone(), 2e7, model.LeadershipStart{}), startLeadership(state.Clone(), 9e9, model.LeadershipStart{})
	kept := startLeadership(state, 3e7, model.LeadershipStart{})
	unheard := startLeadership(state, 4e7, model.LeadershipStart{})
	record := &model.Record{Ballot: kept}
	state.Partitions = []metastate.Partition{{Record: record}}
	rebuilt := startLeadership(state, 5e7, model.LeadershipStart{Kind: model.LeadershipForcedRebuild, Epoch: model.ServiceEpoch{Number: 2}, ReportsFrom: &fork})
	reporter := NewReporter((*testSource)(state))
	saved := reporter.AddOwnBallots(record, newRebuildLoss(kept))
	require.False(t, saved.HasReceipt(rebuilt+2, saved.LastDecree+1), "a write after the approval")
	later := startLeadership(state, 6e7, model.LeadershipStart{})

	loss := reporter.AddOwnBallots(record, newRebuildLoss(kept))
	for name, test := range map[string]struct {
		ballot               model.Ballot
		decree               model.Decree
		isCovered, isForeign bool
	}{
		"before the fork":           {shared, 10, false, false},
		"reused decree":             {shared, 12, true, false},
		"best copy":                 {kept, 12, false, false},
		"after the best copy":       {kept, 13, true, false},
		"lower branch":              {lowerForeign, 1, true, true},
		"higher branch":             {higherForeign, loss.LastDecree + 1, true, true},
		"unheard record":            {unheard, 1, true, false},
		"election after the report": {later, loss.LastDecree + 1, false, false},
	} {
		require.Equal(t, test.isCovered, loss.HasReceipt(test.ballot, test.decree), name)
		require.Equal(t, test.isForeign, loss.IsForeign(test.ballot, test.decree), name)
	}
}

func TestReportOfAVersion3RebuildStaysOpenThroughTheUpgrade(t *testing.T) {
	state := &metastate.State{TermOffset: 100}
	state.Apply(model.Revision{Term: 1, Index: 1}, &metastate.Command{Stamp: 1})
	reporter := NewReporter((*testSource)(state))
	for range 2 {
		loss := reporter.AddOwnBallots(&model.Record{}, newRebuildLoss(model.GetLegacyBallotBase(5)))
		require.True(t, loss.HasReceipt(model.GetLegacyBallotBase(4), 10), "the fork may precede this ballot")
		for term, isCovered := range map[uint64]bool{50: true, 101: false, 500: true} {
			require.Equal(t, isCovered, loss.HasReceipt(model.GetLegacyBallotBase(term)+1, loss.LastDecree+1), "term %d", term)
		}
		startLeadership(state, 1e10, model.LeadershipStart{Kind: model.LeadershipUpgrade, Epoch: model.ServiceEpoch{Number: 1}})
	}
}

// A branch that the rebuild did not hear has issued the ballot of the best copy too.
func TestReportOfAVersion3RebuildCoversAnUnheardBranch(t *testing.T) {
	state, ballot := &metastate.State{TermOffset: 100}, model.GetLegacyBallotBase(5)
	state.Apply(model.Revision{Term: 1, Index: 1}, &metastate.Command{Stamp: 1})
	upgraded := startLeadership(state, 1e10, model.LeadershipStart{Kind: model.LeadershipUpgrade, Epoch: model.ServiceEpoch{Number: 1}})
	for name, approvalTerm := range map[string]uint64{"recorded approval": 101, "approval in an unrecorded leadership": 50} {
		loss := newRebuildLoss(ballot)
		loss.FromTime = time.Unix(1e9, 0)
		NewReporter((*testSource)(state)).addOwnBallots(&model.Record{}, loss, model.GetLegacyBallotBase(approvalTerm))
		for _, decree := range []model.Decree{1, loss.BestCopy.Decree, loss.BestCopy.Decree + 1} {
			require.True(t, loss.HasReceipt(ballot, decree), "%s, decree %d", name, decree)
			require.True(t, loss.IsForeign(ballot, decree), "%s, decree %d", name, decree)
		}
		require.Equal(t, ToTime(0), loss.FromTime, name)
		for _, later := range []model.Ballot{model.GetLegacyBallotBase(101), upgraded} {
			require.False(t, loss.HasReceipt(later, loss.LastDecree+1), "%s, ballot %d", name, later)
		}
	}
}

func TestVersion3BallotAfterAForkIdentifiesNoBranch(t *testing.T) {
	const forkTerm, lastTerm = 1, 2
	for name, test := range map[string]struct {
		forkIndex         int
		expectedIsForeign [3]bool
	}{
		"unknown fork":            {0, [3]bool{true, true, false}},
		"fork before the upgrade": {1, [3]bool{false, true, false}},
		"fork after the upgrade":  {2, [3]bool{false, false, false}},
	} {
		state := &metastate.State{}
		state.Apply(model.Revision{Term: forkTerm, Index: 1}, &metastate.Command{Stamp: 1})
		forks := []*model.Revision{nil, new(state.Applied)}
		state.Apply(model.Revision{Term: lastTerm, Index: 2}, &metastate.Command{Stamp: 2})
		upgraded := startLeadership(state, 1e10, model.LeadershipStart{Kind: model.LeadershipUpgrade, Epoch: model.ServiceEpoch{Number: 1}})
		forks = append(forks, new(state.Applied))
		startLeadership(state, 2e10, model.LeadershipStart{
			Kind: model.LeadershipForcedRebuild, Epoch: model.ServiceEpoch{Number: 2}, ReportsFrom: forks[test.forkIndex],
		})
		for index, ballot := range []model.Ballot{model.GetLegacyBallotBase(forkTerm), model.GetLegacyBallotBase(lastTerm), upgraded} {
			loss := NewReporter((*testSource)(state)).AddOwnBallots(&model.Record{}, newRebuildLoss(ballot))
			require.Equal(t, test.expectedIsForeign[index], loss.IsForeign(ballot, loss.BestCopy.Decree+1), "%s, ballot %d", name, ballot)
			require.Equal(t, test.expectedIsForeign[index], loss.HasReceipt(ballot, loss.BestCopy.Decree), "%s, ballot %d", name, ballot)
		}
	}
}
