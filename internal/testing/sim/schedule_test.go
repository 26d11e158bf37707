package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/simtest"
)

var (
	firstSeed     = flag.Uint64("seed", 0, "first seed of TestRandomSchedules")
	scheduleCount = flag.Uint64("schedules", 1500, "number of seeds of TestRandomSchedules")
	printsTrace   = flag.Bool("trace", false, "print every fault, record change and client result")
)

// maxReportedFailures stops a run early, since one bug fails many seeds.
const maxReportedFailures = 20

func TestMain(m *testing.M) {
	simtest.ConfigureProcess()
	simtest.UseSample("schedules", "300")
	m.Run()
}

func getTrace() func(string) {
	if *printsTrace {
		return func(line string) { fmt.Println(line) }
	}
	return nil
}

func TestRandomSchedules(t *testing.T) { runSchedules(t, *scheduleCount, RunSchedule) }

// TestArchiveSchedules runs a tenth of -schedules.
func TestArchiveSchedules(t *testing.T) { runSchedules(t, (*scheduleCount+9)/10, RunArchiveSchedule) }

func runSchedules(t *testing.T, count uint64, run func(uint64, func(string)) ScheduleResult) map[string]int {
	var mutex sync.Mutex
	var started, failureCount atomic.Uint64
	var workers sync.WaitGroup
	coverage := make(map[string]int)
	for range flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int) {
		workers.Go(func() {
			for index := started.Add(1) - 1; index < count &&
				failureCount.Load() < maxReportedFailures; index = started.Add(1) - 1 {
				result := run(*firstSeed+index, getTrace())
				if result.Err != nil {
					failureCount.Add(1)
					t.Errorf("seed %d: %v", *firstSeed+index, result.Err)
				}
				mutex.Lock()
				for name, count := range result.Coverage {
					coverage[name] += count
				}
				coverage["schedules"]++
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(coverage)) {
		t.Logf("%10d %s", coverage[name], name)
	}
	knownbug.AllowSymptom(t, 4304, coverage[MarkStopCoverage] > 0, MarkStopCoverage)
	return coverage
}

func TestSeedReplaysItsSchedule(t *testing.T) {
	for seed := range uint64(40) {
		require.Equal(t, RunSchedule(seed, nil).Fingerprint, RunSchedule(seed, nil).Fingerprint, "seed %d", seed)
	}
	for seed := range uint64(5) {
		require.Equal(t, RunArchiveSchedule(seed, nil).Fingerprint, RunArchiveSchedule(seed, nil).Fingerprint, "seed %d", seed)
	}
}
