package damage

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/pinecrest-freight/salvor/internal/testing/simtest"
)

var (
	isFullSweep = flag.Bool("full", false, "run every case instead of a sample")
	sweepSeed   = flag.Uint64("seed", 0, "seed of the sample and of the simulations")
	printsTrace = flag.Bool("trace", false, "log every fault, record change and client result")
)

func TestMain(m *testing.M) {
	simtest.ConfigureProcess()
	m.Run()
}

// runSweep runs sampleCount of caseCount cases in parallel, or all of them with -full. It logs and returns the
// number of cases for each outcome that runCase returns.
func runSweep(t *testing.T, caseCount, sampleCount int, runCase func(t *testing.T, index int) (outcome string)) map[string]int {
	indexes := rand.New(rand.NewPCG(*sweepSeed, 0)).Perm(caseCount)
	if !*isFullSweep {
		indexes = indexes[:min(sampleCount, caseCount)]
	}
	var mutex sync.Mutex
	counts := make(map[string]int)
	t.Run("cases", func(t *testing.T) {
		for _, index := range indexes {
			t.Run(strconv.Itoa(index), func(t *testing.T) {
				t.Parallel()
				outcome := runCase(t, index)
				mutex.Lock()
				defer mutex.Unlock()
				counts[outcome]++
			})
		}
	})
	t.Logf("%d of %d cases", len(indexes), caseCount)
	for _, outcome := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%6d %s", counts[outcome], outcome)
	}
	return counts
}
