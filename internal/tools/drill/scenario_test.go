package drill

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func TestBuiltInScenariosAreValid(t *testing.T) {
	require.Equal(t, []string{"bad-sectors", "chaos", "dark-site", "lone-survivor", "long-outage", "power-event", "racks-destroyed", "rebuild-storm", "rolling-restart"}, ListBuiltIns())
	for _, name := range ListBuiltIns() {
		_, err := LoadScenario(name)
		require.NoError(t, err)
	}
}

func TestInvalidScenarioNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"version: 2":                       "test.yaml:1: version: expected 1, found 2",
		"steps:\n- fill: {}\n- sleep: -1s": "test.yaml:3: steps[1]: sleep is -1s",
		"steps: [{fill: {}}]\ncluster:\n  nodes: 3\n  racks: 4": "test.yaml:4: cluster.racks: expected 1 to the node count",
		"steps: [{fill: {}}]\ncluster: {recovery: Manual}":      "test.yaml:2: cluster.recovery: expected auto or manual",
		"steps: [{limit: {targets: [n0], disk_latency: -1s}}]":  "disk_latency is -1s",
		"steps: []":                "no steps",
		"steps: [{explode: [n0]}]": `unknown field "explode"`,
		"steps: [{fill: }]":        "steps[0]: found 0 actions",
		"steps: [{sleep: 1s}, {kill: [n0], stop: [n1]}]":    "steps[1]: found 2 actions",
		"steps: [{kill: []}]":                               "at least one target",
		"steps: [{sleep: 5}]":                               "expected a duration",
		"steps: [{wait: recovered}]":                        "expected writable or healthy",
		"steps: [{wait: writable}]":                         "requires an earlier probe",
		"steps: [{probe: {}}, {probe: {}}]":                 "at most one probe",
		"steps: [{expect: {min_dead_share: 12.5}}]":         "min_dead_share is 12.5",
		"steps: [{corrupt: {targets: [n0], sectors: 0}}]":   "sector count 0",
		"{load: {read_share: 2}, steps: [{sleep: 1s}]}":     "read share is 2",
		"steps: [{roll: {racks_down: 0, gap: 1s}}]":         "racks_down is 0",
		"steps: [{power_cut: {targets: [n0], tear: true}}]": `unknown field "tear"`,
	} {
		_, err := parseScenario("test.yaml", []byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func TestUnknownTargetIsRefusedBeforeAnyProcessStarts(t *testing.T) {
	for _, last := range []string{"kill: [n5]", "isolate: {targets: [n0], from: [R1]}", "start: {targets: [later]}"} {
		text := "\ufeffsteps:\r\n- select: {name: earlier}\r\n\r\n- kill: [earlier, leader]\r\n- " + last + "\r\n- select: {name: later}"
		scenario := parseTestScenario(t, text)
		shrinkScenario(scenario)
		_, err := runDrill(t.Context(), t, scenario, "missing-executable", t.Output())
		require.ErrorContains(t, err, "test:5: steps[2]: unknown target")
	}
}

func TestOversizedScenarioIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "large.yaml")
	require.NoError(t, os.WriteFile(path, make([]byte, 16<<20+1), 0o644))
	_, err := LoadScenario(path)
	require.ErrorContains(t, err, "limited to 16MiB")
}

func formatSteps(steps []step) string {
	text := "steps:\n"
	for _, current := range steps {
		text += "  - " + current.String() + "\n"
	}
	return text
}

func planTestChaos(seed uint64) []step {
	cluster := config.NewCluster(16)
	cluster.AddLoopbackProcesses(3, 8, 4, func(index int) int { return 1 + index })
	return planChaos(cluster, rand.New(rand.NewPCG(seed, 0)), 4)
}

func TestPrintedChaosPlanIsAnEqualScenario(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		scenario, err := parseScenario("chaos", []byte(formatSteps(planTestChaos(seed))))
		require.NoError(t, err)
		require.Equal(t, planTestChaos(seed), scenario.Steps)
	})
}

func listDataLossTargets(current step) targets {
	switch {
	case current.Corrupt != nil:
		return current.Corrupt.Targets
	case current.PowerCut != nil && current.PowerCut.LoseSynced > 0:
		return current.PowerCut.Targets
	}
	return slices.Concat(current.Wipe, current.RestoreImage)
}

func TestChaosPlanDestroysOneDiskOfAHealthyCluster(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		steps := planTestChaos(rapid.Uint64().Draw(t, "seed"))
		damagedMetas := map[string]bool{}
		for index, current := range steps {
			for _, name := range listDataLossTargets(current) {
				if strings.HasPrefix(name, "m") {
					require.Nil(t, current.PowerCut, "a metadata member's fsync is trusted")
					damagedMetas[name] = true
					continue
				}
				earlier := steps[:index]
				if len(earlier) > 0 && slices.Equal(earlier[len(earlier)-1].Kill, targets{name}) {
					earlier = earlier[:len(earlier)-1]
				}
				require.True(t, len(earlier) == 0 || earlier[len(earlier)-1].Wait == waitHealthy || earlier[len(earlier)-1].Scrub != nil)
				require.Len(t, listDataLossTargets(current), 1)
			}
		}
		require.LessOrEqual(t, len(damagedMetas), 1)
	})
}

func TestChaosPlansCoverTheFaultModel(t *testing.T) {
	var text strings.Builder
	for seed := range uint64(50) {
		text.WriteString(formatSteps(planTestChaos(seed)))
	}
	for _, expected := range []string{
		"kill: [m", "torn: true", "lose_synced", "pause: [n", "pause: [m", "one_way: true", "wipe: [n", "wipe: [m",
		"restore_image: [n", "restore_image: [m", "corrupt: {targets: [n", "corrupt: {targets: [m", "mode: eio", "disk_fail", "disk_free",
	} {
		require.True(t, strings.Contains(text.String(), expected), expected)
	}
}

func TestRollRestartsTheStalestRackFirst(t *testing.T) {
	require.Equal(t, `steps:
  - stop: [r0]
  - kill: [r1]
  - start: {targets: [r0]}
  - power_cut: {targets: [r2], torn: true}
  - start: {targets: [r1]}
  - start: {targets: [r2]}
`, formatSteps(planRoll([]string{"r0", "r1", "r2"}, &rollStep{RacksDown: 2})))
}

func FuzzParseScenario(f *testing.F) {
	for _, name := range ListBuiltIns() {
		text, err := builtInFiles.ReadFile("scenarios/" + name + ".yaml")
		require.NoError(f, err)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if scenario, err := parseScenario("fuzz", text); err == nil {
			require.NotEmpty(t, scenario.Steps[0].String())
		}
	})
}
