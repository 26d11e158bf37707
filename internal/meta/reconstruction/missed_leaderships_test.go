package reconstruction

import (
	"testing"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestInsertionAfterAnApprovalNeedsOmittedBallotsAndNoRestore(t *testing.T) {
	state := &metastate.State{Partitions: []metastate.Partition{
		{Record: &model.Record{Partition: 0, OmittedBallots: model.BallotRanges{{First: 11, Last: 99}}}}, {Record: &model.Record{Partition: 1}},
	}}
	r := repetition{evidence: &evidence{Input: &Input{State: state}}, provenStates: []*metastate.State{state}, pending: []model.PartitionID{1}}
	election, restore := model.Leadership{BallotBase: 20, LastBallot: 99}, model.Leadership{Kind: model.LeadershipRestore, BallotBase: 20, LastBallot: 30}
	higher, lower := model.Leadership{BallotBase: 20, LastBallot: 100}, model.Leadership{BallotBase: 10, LastBallot: 15}
	require.True(t, r.mayInsertLeaderships([]model.Leadership{election}))
	for _, missed := range []model.Leadership{restore, higher, lower} {
		require.False(t, r.mayInsertLeaderships([]model.Leadership{missed}), "%+v", missed)
	}
	r.pending = []model.PartitionID{0, 1}
	require.True(t, r.mayInsertLeaderships([]model.Leadership{restore, higher}))
}
