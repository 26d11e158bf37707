package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/replay"
)

func TestListOfLostWritesHasThoseOutsideQuarantine(t *testing.T) {
	replayed, lost := api.Text("replayed"), api.Text("lost")
	newLoss := func(last model.Decree, hasAllKeys bool, keys ...api.Text) *api.Loss {
		return &api.Loss{FirstDecree: 5, LastDecree: last, CommittedThrough: 6, Ballot: 3, HasAllKeys: hasAllKeys, Keys: keys}
	}
	newItem := func(ballot model.Ballot, first, last model.Decree) api.QuarantineItem {
		return api.QuarantineItem{LastBallot: ballot, FirstDecree: first, LastDecree: last, Committed: 5}
	}
	newCopies := func(nodes ...string) (items []api.QuarantineItem) {
		for _, node := range nodes {
			items = append(items, api.QuarantineItem{Node: node, LastBallot: 3, FirstDecree: 5, LastDecree: 7})
		}
		return items
	}
	newUnknownRow := func(decree model.Decree) replay.Result {
		return replay.Result{Decree: decree, Committed: decree <= 6, Outcome: replay.OutcomeKeysUnknown}
	}
	type (
		losses = []*api.Loss
		items  = []api.QuarantineItem
		rows   = []replay.Result
	)
	keyRow := replay.Result{Key: lost, Outcome: replay.OutcomeNotInQuarantine}
	for name, test := range map[string]struct {
		losses   losses
		items    items
		expected rows
	}{
		"empty range":                   {losses{newLoss(4, false)}, nil, nil},
		"no item":                       {losses{newLoss(9, false)}, nil, rows{newUnknownRow(5)}},
		"key of two reports":            {losses{newLoss(6, true, lost), newLoss(6, true, lost)}, nil, rows{keyRow}},
		"items with every decree":       {losses{newLoss(9, false)}, items{newItem(3, 8, 9), newItem(3, 5, 7)}, nil},
		"item with the first decrees":   {losses{newLoss(9, false, lost, replayed)}, items{newItem(3, 5, 7)}, rows{keyRow, newUnknownRow(8)}},
		"item with the last decrees":    {losses{newLoss(9, false)}, items{newItem(3, 7, 9)}, rows{newUnknownRow(5)}},
		"item of an earlier ballot":     {losses{newLoss(9, false)}, items{newItem(2, 5, 9)}, rows{newUnknownRow(6)}},
		"item of a later ballot":        {losses{newLoss(9, false)}, items{newItem(4, 1, 20)}, rows{newUnknownRow(5)}},
		"a key for each missing decree": {losses{newLoss(9, true, lost, replayed)}, items{newItem(3, 5, 8)}, rows{keyRow}},
		"later write of a replayed key": {losses{newLoss(9, true, replayed)}, items{newItem(3, 5, 8)}, rows{newUnknownRow(9)}},
		"items of two members":          {losses{newLoss(9, false)}, newCopies("n0", "n1"), nil},
		"items of one member":           {losses{newLoss(9, false)}, newCopies("n0", "n0", "n2"), rows{newUnknownRow(8)}},
		"lost block": {
			losses{{KeyRanges: []api.KeyRange{{Start: lost}}}}, nil, rows{{Key: lost, Committed: true, Outcome: replay.OutcomeLostBlock}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var events api.EventPage
			for _, loss := range test.losses {
				events.Approvals = append(events.Approvals, api.Approval{Partition: 1, Event: api.Event{Loss: loss, WriteSet: []string{"n0", "n1"}}})
			}
			var actual rows
			replayedKeys := map[partitionKey]bool{{1, "replayed"}: true, {2, "lost"}: true}
			for _, write := range listMissingWrites(&events, map[model.PartitionID]items{1: test.items}, replayedKeys) {
				require.EqualValues(t, 1, write.Partition)
				actual = append(actual, write.Result)
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestListOfLostWritesSeparatesThePartitions(t *testing.T) {
	var events api.EventPage
	lost := api.Text("lost")
	for partition := range model.PartitionID(3) {
		loss := &api.Loss{FirstDecree: 5, LastDecree: 6, CommittedThrough: 4, Ballot: 3, Keys: []api.Text{lost}}
		events.Approvals = append(events.Approvals, api.Approval{Partition: partition, Event: api.Event{Loss: loss}})
	}
	items := map[model.PartitionID][]api.QuarantineItem{1: {{LastBallot: 3, FirstDecree: 5, LastDecree: 6}}}
	keyRow, unknownRow := replay.Result{Key: lost, Outcome: replay.OutcomeNotInQuarantine}, replay.Result{Decree: 5, Outcome: replay.OutcomeKeysUnknown}
	require.Equal(t, []replayedWrite{{0, keyRow}, {0, unknownRow}, {2, keyRow}, {2, unknownRow}},
		listMissingWrites(&events, items, map[partitionKey]bool{{1, "lost"}: true}))
}

func TestListOfLostWritesHasPartitionsWithoutTheirReports(t *testing.T) {
	events := &api.EventPage{MissingReports: []api.MissingReports{{Partition: 7, LastDecree: 9}}}
	require.Equal(t, []replayedWrite{{7, replay.Result{Outcome: replay.OutcomeKeysUnknown}}}, listMissingWrites(events, nil, nil))
}

func TestBlockWithAReplayedKeyIsNotMissing(t *testing.T) {
	supplied, other := api.KeyRange{Start: api.Text("b"), End: api.Text("d"), File: "x"}, api.KeyRange{Start: api.Text("e"), End: api.Text("g"), File: "x"}
	events := &api.EventPage{Approvals: []api.Approval{{Partition: 1, Event: api.Event{Loss: &api.Loss{KeyRanges: []api.KeyRange{supplied, other}}}}}}
	omitSuppliedBlocks(events, map[partitionFile][]string{{1, "x"}: {"h", "c"}, {2, "x"}: {"f"}, {1, "y"}: {"f"}})
	require.Equal(t, []api.KeyRange{other}, events.Approvals[0].Loss.KeyRanges)
}
