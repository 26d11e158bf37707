package drill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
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
	const minGoodput = 20.0
	t.Logf("acknowledged writes per second: %.1f at the onset, %.1f later", findPhase(report.Load, "onset").Goodput, findPhase(report.Load, "overload").Goodput)
	knownbug.AllowSymptom(t, 441, findPhase(report.Load, "onset").Goodput < minGoodput, "almost every write fails in the first seconds of an overload")
	require.GreaterOrEqual(t, findPhase(report.Load, "overload").Goodput, minGoodput, "acknowledged writes per second while the disks are overloaded")
}
