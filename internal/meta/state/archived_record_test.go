package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// The archived record follows a forced rebuild with the base 100, which the kept record has missed.
func TestAdoptedRecordKeepsTheBallotsThatTheArchivedOneOmits(t *testing.T) {
	kept := &model.Record{Ballot: 10, OmittedBallots: model.BallotRanges{{First: 11, Last: 199}}}
	archived := &model.Record{Ballot: 102, OmittedBallots: model.BallotRanges{{First: 21, Last: 99}}}
	require.Equal(t, model.BallotRanges{{First: 21, Last: 99}, {First: 103, Last: 199}}, AdoptArchivedSeals(kept, archived).OmittedBallots)
	require.Equal(t, kept.OmittedBallots, AdoptArchivedSeals(kept, &model.Record{Ballot: 10}).OmittedBallots)
}
