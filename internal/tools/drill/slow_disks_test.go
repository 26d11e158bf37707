package drill

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
)

// Each disk could log 45 of the 200 values of a second, because it also writes each new segment once.
func testLargeWritesOnSlowDisks(t *testing.T, executable string) {
	scenario := parseTestScenario(t, `
version: 1
cluster: {nodes: 3, racks: 3, partitions: 3}
load: {rate: 200, keys: 4000, value_size: 16384, read_share: 0, delete_share: 0, skew: 0}
steps:
  - limit: {targets: [nodes], disk_bandwidth: 1500KB}
  - phase: onset
  - sleep: 10s
  - phase: overload
  - sleep: 20s
  - phase: after
  - limit: {targets: [nodes]}
  - wait: healthy
`)
	report, err := runDrill(t.Context(), t, scenario, executable, t.Output())
	require.NoError(t, err)
	require.True(t, report.Passed, report.Failures)
	getPhase := func(name string) load.Summary {
		return report.Load.Phases[slices.IndexFunc(report.Load.Phases, func(phase load.Summary) bool { return phase.Name == name })]
	}
	const minGoodput = 20.0
	knownbug.AllowSymptom(t, 441, getPhase("onset").Goodput < minGoodput, "almost every write fails in the first seconds of an overload")
	overload := getPhase("overload")
	gapSeconds := sumRecurringGaps(report.Load.Series, overload)
	knownbug.AllowSymptom(t, 441, overload.Goodput < minGoodput && gapSeconds > 0, "commits wait for seconds while a node creates a log segment")
	require.Positive(t, overload.Goodput)
	require.GreaterOrEqual(t, overload.Goodput*overload.Duration, minGoodput*(overload.Duration-gapSeconds),
		"acknowledged writes while the disks are overloaded, outside %.1f s of known gaps", gapSeconds)
}

// sumRecurringGaps returns the seconds of phase in which no write succeeded for as long as known issue 441 describes.
func sumRecurringGaps(series []load.Summary, phase load.Summary) (totalSeconds float64) {
	const minGapSeconds, maxGapSeconds, maxGapCount = 3, 7.5, 2
	gapSeconds := 0.0
	endGap := func() {
		if minGapSeconds <= gapSeconds && gapSeconds <= maxGapSeconds {
			totalSeconds += gapSeconds
		}
		gapSeconds = 0
	}
	for _, interval := range series {
		if phase.Start <= interval.Start && interval.Start < phase.Start+phase.Duration && interval.Goodput == 0 {
			gapSeconds += interval.Duration
		} else {
			endGap()
		}
	}
	endGap()
	return min(totalSeconds, maxGapCount*maxGapSeconds)
}
