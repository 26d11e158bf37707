package triage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func TestKeysOfADiagnosedPartitionWithIncompleteEvidenceAreAtRisk(t *testing.T) {
	diagnosis := &api.Diagnosis{Unresponsive: []string{"n0"}, Partitions: []api.PartitionDiagnosis{
		{ID: 0, Survivors: []api.Survivor{{Node: "n0"}}},
		{ID: 1, Survivors: []api.Survivor{{Node: "n1"}}},
		{ID: 2, Survivors: []api.Survivor{{Node: "n1"}}},
	}}
	partitions := []api.Partition{{ID: 0}, {ID: 1, Primary: new("n0")}, {ID: 2, Primary: new("n1"), Damaged: true}}
	index := NewLossIndex(diagnosis, nil)
	index.AddUnexaminedPartitions(diagnosis, partitions)
	for id, expected := range []Match{MatchPartition, MatchPartition, MatchNone} {
		require.Equal(t, expected, index.AssessKey(KeyQuery{Partition: partitions[id].ID}).Match, "partition %d", id)
	}
}
