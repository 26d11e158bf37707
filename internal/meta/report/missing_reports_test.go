package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestRecordBoundsTheApprovalsThatItsHistoryLacks(t *testing.T) {
	newSeal := func(decree model.Decree) model.Seal {
		return model.Seal{Position: model.Position{Decree: decree}, Fence: model.Ballot(decree), Approved: true}
	}
	first, second := metastate.StoredLoss{First: 11, Last: 100}, metastate.StoredLoss{First: 201, Last: 300}
	twoLosses := model.Record{Seals: []model.Seal{newSeal(5), newSeal(10), newSeal(200)}, LostThrough: 300}
	oneBlock := model.Record{AcceptedBlocks: make([]model.LostBlock, 1)}
	otherBlock := metastate.StoredLoss{Blocks: []model.LostBlock{{Block: 1}}}
	twoBlocks := model.Record{AcceptedBlocks: []model.LostBlock{{}, {Block: 1}}}
	contradicted := model.Record{Contradictions: []model.Contradiction{{First: 5, Last: model.Position{Decree: 7}, Approved: true}}}
	for name, test := range map[string]struct {
		record   model.Record
		losses   []metastate.StoredLoss
		expected *api.MissingReports
	}{
		"whole history after a restore":   {twoLosses, []metastate.StoredLoss{first, second}, nil},
		"no history":                      {twoLosses, nil, &api.MissingReports{LastDecree: 300}},
		"only the later approval":         {twoLosses, []metastate.StoredLoss{second}, &api.MissingReports{LastDecree: 200, Before: ToTime(9)}},
		"stored block":                    {oneBlock, []metastate.StoredLoss{{Blocks: oneBlock.AcceptedBlocks}}, nil},
		"missing block":                   {oneBlock, nil, &api.MissingReports{HasBlocks: true}},
		"ended approval of another block": {oneBlock, []metastate.StoredLoss{otherBlock}, &api.MissingReports{HasBlocks: true, Before: ToTime(9)}},
		"two approvals of another block":  {twoBlocks, []metastate.StoredLoss{otherBlock, otherBlock}, &api.MissingReports{HasBlocks: true, Before: ToTime(9)}},
		"stored blocks in reverse order":  {twoBlocks, []metastate.StoredLoss{otherBlock, {Blocks: oneBlock.AcceptedBlocks}}, nil},
		"stored contradiction":            {contradicted, []metastate.StoredLoss{{First: 5, Last: 7, LastBallot: 1}}, nil},
		"missing contradiction":           {contradicted, nil, &api.MissingReports{LastDecree: 7}},
	} {
		state := &metastate.State{
			Definition: &model.Definition{RestoreSource: &model.RestoreSource{Fence: 5}},
			Partitions: []metastate.Partition{{Record: &test.record}},
		}
		var events []metastate.Event
		for _, loss := range test.losses {
			events = append(events, metastate.Event{Kind: metastate.EventApproval, Time: 9, Loss: &loss, Point: model.Position{Decree: loss.First - 1}})
		}
		require.Equal(t, test.expected, findMissingReports(state, 0, events, 0), name)
	}
}
