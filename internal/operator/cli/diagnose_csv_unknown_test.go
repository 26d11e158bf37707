package cli

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

func TestLossWithoutAnEstimateHasNoLikelyFigures(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	loss := &api.Loss{
		FirstDecree: 1, LastDecree: metastate.UnknownDecreeLead, LastDecreeSource: recovery.SourceDecreeLimit, FromTime: start, ToTime: start.Add(time.Hour),
	}
	loss.CompleteEstimate()
	row := formatReportRow(&api.PartitionDiagnosis{Loss: loss}, suggester{})
	require.Empty(t, row[slices.Index(reportColumns, "likely_lost")])
	require.Empty(t, row[slices.Index(reportColumns, "likely_seconds")])
	var totals triage.ImpactTotals
	totals.AddLoss(loss, triage.ImpactRestartsEmpty)
	require.Equal(t, triage.ImpactTotals{{Impact: triage.ImpactRestartsEmpty, ReportCount: 1, UnknownCount: 1}}, totals)
}
