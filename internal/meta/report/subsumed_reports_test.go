package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestStoredApprovalHidesNoMissingReport(t *testing.T) {
	newApproval := func(point model.Decree, loss metastate.StoredLoss) metastate.Event {
		return metastate.Event{Kind: metastate.EventApproval, Point: model.Position{Decree: point}, Loss: &loss}
	}
	newRecord := func(seal model.Seal, lostEntries ...model.DecreeRange) model.Record {
		seal.Position.Decree, seal.Approved = 1000, true
		return model.Record{Seals: []model.Seal{seal}, LostThrough: 9000, LostEntries: lostEntries}
	}
	var manyRanges []model.DecreeRange
	for index := range model.Decree(recovery.MaxLostRangeCount) {
		manyRanges = append(manyRanges, model.DecreeRange{First: 100 + 2*index, Last: 100 + 2*index})
	}
	entry := model.DecreeRange{First: 51, Last: 51}
	ofEntry := newApproval(1000, metastate.StoredLoss{First: 51, Last: 51, Entries: []model.DecreeRange{entry}})
	ofManyRanges := newApproval(1000, metastate.StoredLoss{First: 100, Last: 610, Entries: manyRanges})
	ofSeal := newApproval(1000, metastate.StoredLoss{First: 1001, Last: 1100, Source: recovery.SourceSeal})
	ofOwnSeal := ofSeal
	ofOwnSeal.Point.Ballot = 2 * model.BallotsPerLeadership
	ofTail := newApproval(1000, metastate.StoredLoss{First: 1001, Last: 9000, Source: recovery.SourceDecreeLimit})
	ofLaterTail := newApproval(5000, metastate.StoredLoss{First: 5001, Last: 9000, Source: recovery.SourceDecreeLimit})
	ofContradiction := newApproval(1000, metastate.StoredLoss{First: 5, Last: 70, LastBallot: 2})
	newContradicted := func(first model.Decree, last model.Position) model.Record {
		return model.Record{Contradictions: []model.Contradiction{{First: first, Last: last, Approved: true}}}
	}
	type events = []metastate.Event
	for name, test := range map[string]struct {
		record        model.Record
		events        events
		rebuildBallot model.Ballot
		expected      model.Decree
	}{
		"missing entry":                 {newRecord(model.Seal{}, entry), events{ofTail}, 1, 51},
		"stored entry":                  {newRecord(model.Seal{}, entry), events{ofEntry, ofTail}, 1, 0},
		"entry in a stored range":       {newRecord(model.Seal{}, model.DecreeRange{First: 1001, Last: 1002}), events{ofTail}, 1, 0},
		"dropped ranges":                {newRecord(model.Seal{}, manyRanges...), events{ofManyRanges, ofTail}, 1, 1000},
		"dropped ranges, whole history": {newRecord(model.Seal{}, manyRanges...), events{ofManyRanges, ofTail}, 0, 0},
		"pruned seal":                   {newRecord(model.Seal{Pruned: model.PrunedApproved}), events{ofTail}, 1, 1000},
		"pruned seal, whole history":    {newRecord(model.Seal{Pruned: model.PrunedApproved}), events{ofTail}, 0, 0},
		"subsumed by a shorter report":  {newRecord(model.Seal{}), events{ofSeal, ofLaterTail}, 1, 5000},
		"point after the rebuild":       {newRecord(model.Seal{}), events{ofOwnSeal, ofLaterTail}, 1, 0},
		"stored contradiction":          {newContradicted(5, model.Position{Ballot: 2, Decree: 70}), events{ofContradiction}, 1, 0},
		"earlier contradiction":         {newContradicted(4, model.Position{Ballot: 2, Decree: 70}), events{ofContradiction}, 1, 70},
		"longer contradiction":          {newContradicted(5, model.Position{Ballot: 2, Decree: 71}), events{ofContradiction}, 1, 71},
		"contradiction, higher ballot":  {newContradicted(5, model.Position{Ballot: 3, Decree: 70}), events{ofContradiction}, 1, 70},
	} {
		state := &metastate.State{Partitions: []metastate.Partition{{Record: &test.record}}}
		t.Run(name, func(t *testing.T) {
			var lastDecree model.Decree
			if missing := findMissingReports(state, 0, test.events, test.rebuildBallot); missing != nil {
				lastDecree = missing.LastDecree
			}
			require.Equal(t, test.expected, lastDecree)
		})
	}
}
