package drill

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

// writerFunc adapts a function to io.Writer.
type writerFunc func(text string)

func (f writerFunc) Write(data []byte) (int, error) {
	f(string(data))
	return len(data), nil
}

// requireCleanedUp requires that directory is gone, and that no process has it in its command line.
func requireCleanedUp(t *testing.T, directory string) {
	require.NoDirExists(t, directory)
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	for _, path := range paths {
		commandLine, _ := os.ReadFile(path) // The process may have exited.
		require.False(t, bytes.Contains(commandLine, []byte(directory)), "%q", commandLine)
	}
}

func shrinkScenario(scenario *Scenario) {
	scenario.Cluster.Nodes, scenario.Cluster.Racks, scenario.Cluster.Partitions = 5, 5, 40
	scenario.Load.Rate, scenario.Load.KeyCount = 1000, 4000
}

// baseDiskLatency is added to each disk operation of a small drill, so that its faults also strike during syncs.
const baseDiskLatency = 2 * time.Millisecond

func runSmallDrill(ctx context.Context, t *testing.T, scenario *Scenario, executable string, progress io.Writer) (*Report, error) {
	shrinkScenario(scenario)
	scenario.Steps = slices.Insert(scenario.Steps, 0, step{Limit: &limitStep{Targets: targets{local.TargetAll}, DiskLatency: new(baseDiskLatency)}})
	return runDrill(ctx, t, scenario, executable, progress)
}

// runDrill puts the cluster on tmpfs, so each process has only its simulated disk. The drills have about 130 processes, which would
// saturate one real disk that serves under about 1,000 writes a second.
func runDrill(ctx context.Context, t *testing.T, scenario *Scenario, executable string, progress io.Writer) (*Report, error) {
	parent, err := os.MkdirTemp("/dev/shm", "salvor-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(parent)) })
	directory, linkDirectory := filepath.Join(parent, "cluster"), filepath.Join(parent, "logs")
	require.NoError(t, os.Mkdir(linkDirectory, 0o700))
	defer requireCleanedUp(t, directory)
	// Run removes the processes' logs, so each line of its progress creates the missing hard links to them.
	localtest.PrintLogsOnFailure(t, linkDirectory)
	linkLogs := writerFunc(func(string) {
		names, _ := fs.Glob(os.DirFS(directory), "*/log")
		for _, name := range names {
			_ = os.Mkdir(filepath.Join(linkDirectory, filepath.Dir(name)), 0o700)
			_ = os.Link(filepath.Join(directory, name), filepath.Join(linkDirectory, name))
		}
	})
	return Run(ctx, scenario, Options{Seed: 1, Directory: directory, Executable: executable, Progress: io.MultiWriter(progress, linkLogs)})
}

func parseTestScenario(t *testing.T, text string) *Scenario {
	scenario, err := parseScenario("test", []byte(text))
	require.NoError(t, err)
	return scenario
}

func TestDrillsOnRealProcesses(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "salvor")
	output, err := exec.Command("go", "build", "-o", executable, "../../../cmd/salvor").CombinedOutput()
	require.NoError(t, err, string(output))
	tests := map[string]func(*testing.T, string){
		"demo": testDemo, "unmet expectation": testUnmetExpectation,
		"destroyed racks with an archive": testDestroyedRacksWithArchive,
		"unproven partitions":             testUnprovenPartitions, "interrupt": testInterrupt,
		"large writes on slow disks":   testLargeWritesOnSlowDisks,
		"destroyed racks with parcels": testDestroyedRacksWithParcels,
		"approval after a slow start":  testApprovalAfterSlowStart,
		"lone survivor with marks":     testLoneSurvivorWithMarks,
	}
	for _, name := range ListBuiltIns() {
		tests[name] = func(t *testing.T, executable string) {
			scenario, err := LoadScenario(name)
			require.NoError(t, err)
			for index, current := range scenario.Steps {
				scenario.Steps[index].Sleep /= 2
				if current.Roll != nil {
					current.Roll.Gap /= 2
				} else if current.Rebuild != nil {
					current.Rebuild.Baseline = 3 * time.Second
				} else if current.Outage != nil {
					current.Outage.Duration = 8 * time.Second
				} else if power := current.PowerReturn; power != nil {
					power.Spread, power.LateAfter, power.DecideAfter = time.Second, 6*time.Second, 10*time.Second
					scenario.Cluster.Zones = 0 // Otherwise the late and the gone node share a zone, and no partition has one copy.
				} else if current.Start != nil {
					current.Start.Gap = min(current.Start.Gap, time.Second)
				} else if current.Preload != nil {
					current.Preload.PartitionSize = 128 << 10
				}
			}
			if name == "bad-sectors" { // Every log needs writes to damage, which a sleep beside a starved load does not ensure.
				index := slices.IndexFunc(scenario.Steps, func(current step) bool { return current.Sleep > 0 })
				scenario.Steps = slices.Insert(scenario.Steps, index+1, step{Wait: waitHealthy}, step{Fill: &struct{}{}})
			}
			report, err := runSmallDrill(t.Context(), t, scenario, executable, t.Output())
			require.NoError(t, err)
			require.True(t, report.Passed, report.Failures)
			require.Equal(t, scenario.Load.KeyCount+scenario.Load.GetConditionalKeyCount(), report.Check.KeyCount)
			require.Zero(t, report.Check.UnverifiedKeyCount)
			if name == "dark-site" {
				require.Positive(t, report.Recovery.LoneCount)
				require.Greater(t, report.Recovery.BacklogCount, scenario.Load.Rate)
				require.NotNil(t, report.Recovery.BacklogDrain)
				require.NotNil(t, report.Recovery.TimeToThreeCopies)
				require.NotNil(t, report.Recovery.Writable)
				require.GreaterOrEqual(t, report.Recovery.RecoveredCount, report.Partitions-report.Recovery.ApprovalCount)
			} else if report.Recovery != nil {
				require.Positive(t, report.Recovery.DeadCount)
				require.Equal(t, report.Recovery.DeadCount, report.Recovery.RecoveredCount)
				require.NotNil(t, report.Recovery.Writable)
			}
		}
	}
	// The drills mostly wait, so they run at once. With four cores or fewer, that would starve their processes for tens of seconds.
	var group errgroup.Group
	if runtime.GOMAXPROCS(0) <= 4 {
		group.SetLimit(5)
	}
	for name, test := range tests {
		group.Go(func() error {
			t.Run(name, func(t *testing.T) { test(t, executable) })
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func testDemo(t *testing.T, executable string) {
	var verdicts []string
	report, err := RunDemo(t.Context(), DemoOptions{
		Output: t.Output(), Executable: executable,
		PrintTriage:    func(summary *triage.Summary) { require.Positive(t, summary.BlockedCount) },
		PrintPartition: func(partition api.PartitionDiagnosis) { verdicts = append(verdicts, partition.Verdict) },
	})
	require.NoError(t, err)
	require.True(t, report.Passed, report.Failures)
	require.Equal(t, []string{"unproven", "proven"}, verdicts)
}

func testDestroyedRacksWithArchive(t *testing.T, executable string) {
	scenario, err := LoadScenario("racks-destroyed")
	require.NoError(t, err)
	for index := range scenario.Steps {
		scenario.Steps[index].Sleep /= 6
	}
	scenario.Archive, scenario.Steps = true, slices.Insert(scenario.Steps, 1, step{Archive: archiveVerify})
	report, err := runSmallDrill(t.Context(), t, scenario, executable, t.Output())
	require.NoError(t, err)
	require.True(t, report.Passed, report.Failures)
	require.Zero(t, report.Losses.ImpactCounts[triage.ImpactRestartsEmpty.String()])
}

func testDestroyedRacksWithParcels(t *testing.T, executable string) {
	scenario, err := LoadScenario("racks-destroyed")
	require.NoError(t, err)
	for index := range scenario.Steps {
		scenario.Steps[index].Sleep /= 3
	}
	scenario.Load.ParcelShare = 1
	report, err := runSmallDrill(t.Context(), t, scenario, executable, t.Output())
	require.NoError(t, err)
	require.True(t, report.Passed, report.Failures)
	require.Greater(t, report.Check.KeyCount, scenario.Load.KeyCount, "the parcels have keys of their own")
	require.Zero(t, report.Check.UnverifiedKeyCount)
}

func testUnmetExpectation(t *testing.T, executable string) {
	// A failover shows some partitions as dead for a moment, but never all 40.
	scenario := parseTestScenario(t, "steps: [{kill: [r0]}, {expect: {min_dead: 40}}]")
	report, err := runSmallDrill(t.Context(), t, scenario, executable, t.Output())
	require.NoError(t, err)
	require.False(t, report.Passed)
	require.Regexp(t, `\d+ partitions are dead, expected at least 40`, report.Failures[0])
}

func testUnprovenPartitions(t *testing.T, executable string) {
	scenario := parseTestScenario(t, "steps: [{fill: {}}, {kill: [nodes]}, {wipe: [nodes]}, {probe: {}}, {start: {targets: [nodes]}}]")
	report, err := runSmallDrill(t.Context(), t, scenario, executable, t.Output())
	require.NoError(t, err)
	require.False(t, report.Passed)
	require.Equal(t, scenario.Load.KeyCount, report.Check.UnverifiedKeyCount)
	require.Zero(t, report.Recovery.RecoveredShare)
	require.Nil(t, report.Recovery.Writable)
}

// The survivors register long after their leases have expired. Until then every report would restart its partition empty.
func testApprovalAfterSlowStart(t *testing.T, executable string) {
	scenario := parseTestScenario(t, `
cluster: {settings: {isolation_timeout: 5s, mark_holders: 0}}
steps:
  - fill: {}
  - limit: {targets: [r0], disk_latency: 50ms}
  - power_cut: {targets: [nodes]}
  - wipe: [r1, r2]
  - sleep: 1s
  - start: {targets: [stopped]}
  - approve_losses: {}`)
	report, err := runSmallDrill(t.Context(), t, scenario, executable, t.Output())
	require.NoError(t, err)
	require.True(t, report.Passed, report.Failures)
	require.Zero(t, report.Losses.ImpactCounts[triage.ImpactRestartsEmpty.String()])
}

// The marks prove the survivors, so only the copying of their tables reveals the lost blocks.
func testLoneSurvivorWithMarks(t *testing.T, executable string) {
	scenario, err := LoadScenario("lone-survivor")
	require.NoError(t, err)
	scenario.Cluster.Settings.MarkHolders = config.DefaultSettings().MarkHolders
	scenario.Steps[slices.IndexFunc(scenario.Steps, func(s step) bool { return s.Corrupt != nil })].Corrupt.Sectors = 60
	report, err := runSmallDrill(t.Context(), t, scenario, executable, t.Output())
	require.NoError(t, err)
	require.True(t, report.Passed, report.Failures)
}

func testInterrupt(t *testing.T, executable string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	scenario := parseTestScenario(t, "steps: [{pause: [r0]}, {sleep: 1h}]")
	_, err := runSmallDrill(ctx, t, scenario, executable, writerFunc(func(line string) {
		if strings.Contains(line, "sleep") {
			cancel()
		}
	}))
	require.ErrorContains(t, err, "interrupted")
}
