package server

import (
	"context"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// cpuSampleInterval is the period at which a cycling node compares its CPU usage with maxSerialCPUPercent.
	cpuSampleInterval   = 20 * time.Millisecond
	maxSerialCPUPercent = 70
	// maxSerialCycleGap is the time between the ends of two cycles above which one thread does not keep up, such as
	// when the host withholds its core. Such nodes set the cluster's p99, so they keep every thread for lateParallelTime.
	maxSerialCycleGap = cyclePeriod * 3 / 2
	lateParallelTime  = time.Second
	// minParallelTime is how long a node keeps every thread after it has needed more than one.
	minParallelTime = 100 * time.Millisecond
	// heapSampleInterval is the period at which a node on one thread checks whether a garbage collection is near.
	heapSampleInterval = 100 * time.Millisecond
)

// fullThreadCount is GOMAXPROCS at the start of the process.
var fullThreadCount = runtime.GOMAXPROCS(0)

// parallelism runs a node on one thread while its cycles need only part of a core. On several, each cycle wakes them all
// to contend for the event loop (journal/commit-cycle.md). The event loop decides, and applyThreadCounts follows it.
type parallelism struct {
	isSerial atomic.Bool
	// changes signals that isSerial has changed. Its capacity is 1.
	changes chan struct{}
	// parallelUntil is the earliest time at which isSerial may be set.
	parallelUntil time.Duration
	// cpuTime is the process's CPU time at sampledAt.
	cpuTime, sampledAt time.Duration
	cycleEndedAt       time.Duration
}

func newParallelism() *parallelism { return &parallelism{changes: make(chan struct{}, 1)} }

// addCPUSample takes the process's CPU time.
func (p *parallelism) addCPUSample(now, cpuTime time.Duration) {
	if 100*(cpuTime-p.cpuTime) > maxSerialCPUPercent*(now-p.sampledAt) {
		p.parallelUntil = max(p.parallelUntil, now+minParallelTime)
	}
	p.cpuTime, p.sampledAt = cpuTime, now
}

// handleCycle follows each cycle.
func (p *parallelism) handleCycle(now time.Duration, isWritingLargeFiles bool) {
	if now-p.cycleEndedAt > maxSerialCycleGap {
		p.parallelUntil = now + lateParallelTime
	}
	p.cycleEndedAt = now
	var usage syscall.Rusage
	if now-p.sampledAt >= cpuSampleInterval && syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		p.addCPUSample(now, time.Duration(usage.Utime.Nano()+usage.Stime.Nano()))
	}
	p.setSerial(now >= p.parallelUntil && !isWritingLargeFiles)
}

// requireThreads restores every thread for at least minParallelTime.
func (p *parallelism) requireThreads(now time.Duration) {
	p.parallelUntil = max(p.parallelUntil, now+minParallelTime)
	p.setSerial(false)
}

func (p *parallelism) setSerial(isSerial bool) {
	if p.isSerial.Swap(isSerial) != isSerial {
		select {
		case p.changes <- struct{}{}:
		default:
		}
	}
}

// applyThreadCounts sets GOMAXPROCS until ctx ends. That waits for a running garbage collection, so the event loop must
// not do it, and a collection that has begun on one thread stays there. The node therefore begins them itself, on all.
func (p *parallelism) applyThreadCounts(ctx context.Context) {
	for ctx.Err() == nil {
		var heapSample <-chan time.Time
		if p.isSerial.Load() && readHeapUsage().isCollectionNear() {
			runtime.GOMAXPROCS(fullThreadCount)
			runtime.GC()
		}
		if p.isSerial.Load() {
			runtime.GOMAXPROCS(1)
			heapSample = time.After(heapSampleInterval)
		} else {
			runtime.GOMAXPROCS(fullThreadCount)
		}
		select {
		case <-ctx.Done():
		case <-p.changes:
		case <-heapSample:
		}
	}
	runtime.GOMAXPROCS(fullThreadCount)
}
