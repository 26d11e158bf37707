package triage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func TestReportThatMayOmitLossesCallsNoReceiptSafe(t *testing.T) {
	for _, mayOmitLosses := range []bool{false, true} {
		partition := api.PartitionDiagnosis{Loss: &api.Loss{FirstDecree: 5, LastDecree: 7, LastBallot: 1}, MayOmitLosses: mayOmitLosses}
		index := NewLossIndex(&api.Diagnosis{Partitions: []api.PartitionDiagnosis{partition}}, nil)
		require.Equal(t, mayOmitLosses, index.AssessKey(KeyQuery{Receipt: &api.Point{Ballot: 2, Decree: 90}}).AtRisk)
	}
}
