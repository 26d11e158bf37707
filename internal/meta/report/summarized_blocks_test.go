package report

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestSummarizedApprovalIsNoMissingReport(t *testing.T) {
	const fileBallot = 7
	var blocks []model.LostBlock
	for index := range int64(7) {
		key := bytes.Repeat([]byte{'a' + byte(index)}, 4000)
		blocks = append(blocks, model.LostBlock{File: model.FileID{Ballot: fileBallot}, Block: index, Keys: model.KeyRange{Start: key, End: key}})
	}
	partition := metastate.Partition{}
	for index, approved := range [][]model.LostBlock{blocks[:5], blocks[5:6]} {
		partition.AppendEvent(&metastate.Event{Kind: metastate.EventApproval, Epoch: model.Epoch(index), Loss: &metastate.StoredLoss{Blocks: approved}})
	}
	events := partition.GetEvents()
	require.Len(t, events[0].Loss.Blocks, 1, "the first approval is a summary")
	for name, test := range map[string]struct {
		accepted      []model.LostBlock
		rebuildBallot model.Ballot
		isMissing     bool
	}{
		"both approvals":                       {blocks[:6], 0, false},
		"a part of the summary has ended":      {blocks[2:6], 0, false},
		"the table follows a rebuild":          {blocks[:6], fileBallot, false},
		"a further block":                      {blocks, 0, true},
		"an ended part and a rebuilt approval": {blocks[2:], fileBallot + 1, true},
	} {
		state := &metastate.State{Partitions: []metastate.Partition{{Record: &model.Record{AcceptedBlocks: test.accepted}}}}
		require.Equal(t, test.isMissing, findMissingReports(state, 0, events, test.rebuildBallot) != nil, name)
	}
	state := &metastate.State{Partitions: []metastate.Partition{{Record: &model.Record{AcceptedBlocks: blocks[:6]}}}}
	events[0].Ballot, events[0].Loss.FollowsReportedBlocks = fileBallot+1, true
	require.Nil(t, findMissingReports(state, 0, events, fileBallot+1), "the record had no block before the first approval")
	require.NotNil(t, findMissingReports(state, 0, events, fileBallot+2), "a later rebuild may have added blocks")
}
