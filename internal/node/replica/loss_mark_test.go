package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestApprovalOfAContradictionChangesTheLossMark(t *testing.T) {
	record := &model.Record{Contradictions: []model.Contradiction{{First: 5, Last: model.Position{Ballot: 1, Decree: 7}}}}
	require.Zero(t, computeLossMark(record, &model.Manifest{}))
	record.Contradictions[0].Approved = true
	require.NotZero(t, computeLossMark(record, &model.Manifest{}))
}
