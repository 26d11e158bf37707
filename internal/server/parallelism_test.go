package server

import (
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const serialTime = time.Hour

func waitForThreadCount(t *testing.T, expected int) {
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == expected }, time.Minute, time.Millisecond)
}

// startSerial returns a parallelism that has reduced the process to one thread at serialTime.
func startSerial(t *testing.T) *parallelism {
	p := newParallelism()
	var running sync.WaitGroup
	running.Go(func() { p.applyThreadCounts(t.Context()) })
	t.Cleanup(running.Wait)
	p.sampledAt, p.cycleEndedAt = serialTime, serialTime
	p.handleCycle(serialTime, false)
	waitForThreadCount(t, 1)
	return p
}

func TestNodeUsesOneThreadOnlyWhileThatDelaysNothing(t *testing.T) {
	for name, addWork := range map[string]func(*parallelism){
		"tables": func(p *parallelism) { p.handleCycle(serialTime, true) },
		"CPU usage": func(p *parallelism) {
			p.addCPUSample(serialTime+cyclePeriod, cyclePeriod)
			p.handleCycle(serialTime+cyclePeriod, false)
		},
		"late cycle": func(p *parallelism) {
			p.sampledAt += 2 * maxSerialCycleGap
			p.handleCycle(p.sampledAt, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			addWork(startSerial(t))
			waitForThreadCount(t, fullThreadCount)
		})
	}
}

var garbage []byte

func TestNodeOnOneThreadBeginsItsGarbageCollections(t *testing.T) {
	countForcedCollections := func() uint64 {
		samples := []runtimemetrics.Sample{{Name: "/gc/cycles/forced:gc-cycles"}}
		runtimemetrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	startSerial(t)
	initialCount := countForcedCollections()
	require.Eventually(t, func() bool {
		for !readHeapUsage().isCollectionNear() {
			garbage = make([]byte, 64<<10)
		}
		return countForcedCollections() > initialCount
	}, time.Minute, time.Millisecond)
	runtime.KeepAlive(garbage)
	waitForThreadCount(t, 1)
}
