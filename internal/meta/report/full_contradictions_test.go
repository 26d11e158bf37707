package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func newContradictedRecord(count int, isApproved bool) *model.Record {
	record := &model.Record{}
	for index := range count {
		last := model.Position{Ballot: model.Ballot(index + 1), Decree: 7}
		record.Contradictions = append(record.Contradictions, model.Contradiction{First: 5, Last: last, Approved: isApproved})
	}
	return record
}

func TestFullRecordBoundsNoContradictionThatItMayHaveDropped(t *testing.T) {
	findBound := func(count int) model.Decree {
		state := &metastate.State{Definition: &model.Definition{}, Partitions: []metastate.Partition{{Record: newContradictedRecord(count, true)}}}
		return findMissingReports(state, 0, nil, 100).LastDecree
	}
	require.EqualValues(t, 7, findBound(model.MaxContradictionCount-1))
	require.Greater(t, findBound(model.MaxContradictionCount), model.Decree(1<<62))
}

func TestReportOfAFullRecordMayOmitLosses(t *testing.T) {
	for _, count := range []int{model.MaxContradictionCount - 1, model.MaxContradictionCount} {
		record := newContradictedRecord(count, false)
		diagnosis := DescribeDecision(record, &recovery.Decision{Loss: recovery.ReportContradictions(record)}, nil)
		require.Equal(t, count == model.MaxContradictionCount, diagnosis.MayOmitLosses)
	}
}
