package report

import (
	"testing"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

func TestRestoredRecordBoundsLossesOfItsSource(t *testing.T) {
	position := model.Position{Ballot: 1, Decree: 10}
	archived := &model.Record{Seals: []model.Seal{{Position: position, Fence: 2, Approved: true}}, LostThrough: 100}
	record := metastate.NewRestoredRecord(&model.Record{Seals: []model.Seal{{}}}, archived, model.Seal{Position: position, Fence: 5, Approved: true})
	state := &metastate.State{
		Definition: &model.Definition{RestoreSource: &model.RestoreSource{Fence: 5}}, Partitions: []metastate.Partition{{Record: record}},
	}
	knownbug.ExpectSymptom(t, 303, findMissingReports(state, 0, nil) == nil, "a restored cluster has no bound for the writes that it lacks")
}
