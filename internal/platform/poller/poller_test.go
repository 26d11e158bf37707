package poller

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func newTestPoller(t *testing.T) *Poller {
	p, err := New()
	require.NoError(t, err)
	t.Cleanup(p.Close)
	return p
}

func openReadyDescriptor(t *testing.T) int {
	descriptor, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	return descriptor
}

// runWithThreadCounts runs a test that a lost wake-up hangs. The loop is parked at first, and busy later unless it has a single thread.
func runWithThreadCounts(t *testing.T, test func(*testing.T, *Poller)) {
	for _, threadCount := range []int{1, 2} {
		t.Run(fmt.Sprint(threadCount, " threads"), func(t *testing.T) {
			previousCount := runtime.GOMAXPROCS(threadCount)
			t.Cleanup(func() { runtime.GOMAXPROCS(previousCount) })
			test(t, newTestPoller(t))
		})
	}
}

// No worker runs here, because its wake-ups would hide a lost one.
func TestEveryCallWakesTheLoop(t *testing.T) {
	runWithThreadCounts(t, func(_ *testing.T, p *Poller) {
		const callerCount, callCount = 2, 20_000
		taskCount := 0
		var callers sync.WaitGroup
		for range callerCount {
			callers.Go(func() {
				for index := range callCount {
					if p.Call(func() { taskCount++ }); index%5000 == 0 {
						runtime.GC() // It must be able to stop a loop that blocks in the kernel.
					}
				}
			})
		}
		for taskCount < callerCount*callCount {
			p.Poll()
		}
		callers.Wait()
	})
}

func TestWorkerAndLoopWakeEachOther(t *testing.T) {
	runWithThreadCounts(t, func(t *testing.T, p *Poller) {
		const totalJobCount = 10_000
		jobCount := 0
		var worker *Worker
		worker, err := p.NewWorker(func() {
			p.Post(func() {
				if jobCount++; jobCount < totalJobCount {
					worker.Start()
				}
			})
		})
		require.NoError(t, err)
		defer worker.Close()
		for worker.Start(); jobCount < totalJobCount; {
			p.Poll()
		}
	})
}

func TestCloseRunsAcceptedTasksAndRefusesLaterOnes(t *testing.T) {
	p, err := New()
	require.NoError(t, err)
	taskCount := 0
	require.True(t, p.Post(func() { taskCount++ }))
	p.Close()
	require.False(t, p.Call(func() { taskCount++ }))
	require.Equal(t, 1, taskCount)
}

func TestTimersRunInOrderAndNeverEarly(t *testing.T) {
	p, startedAt := newTestPoller(t), time.Now()
	var actual []int
	p.RunAfter(time.Hour, func() { t.Error("the timer of an hour has run") })
	for index, delay := range []time.Duration{0, time.Millisecond, time.Millisecond, 5 * time.Millisecond} {
		p.RunAfter(delay, func() {
			require.GreaterOrEqual(t, time.Since(startedAt), delay)
			actual = append(actual, index)
		})
	}
	for len(actual) < 4 {
		p.Poll()
	}
	require.Equal(t, []int{0, 1, 2, 3}, actual)
}

func TestRoundRobinDescriptorsTakeTurnsAndDisplaceNothing(t *testing.T) {
	const turnCount = 3
	p := newTestPoller(t)
	var turnCounts [turnCount * maxRoundRobinEventCount]int
	var priorityCount int
	for index := range turnCounts {
		_, err := p.Watch(openReadyDescriptor(t), RoundRobin, Readable, signalHandler(func() { turnCounts[index]++ }))
		require.NoError(t, err)
	}
	_, err := p.Watch(openReadyDescriptor(t), Priority, Readable, signalHandler(func() { priorityCount++ }))
	require.NoError(t, err)
	for range turnCount {
		p.Poll()
	}
	require.Equal(t, turnCount, priorityCount)
	require.Equal(t, slices.Repeat([]int{1}, len(turnCounts)), turnCounts[:])
}

func TestLoopIsBusyOnlyAtAHighPollRate(t *testing.T) {
	var w waiter
	var now time.Duration
	for _, interval := range []time.Duration{maxBusyPollInterval / 2, 2 * maxBusyPollInterval} {
		for end := now + 3*rateWindow; now < end; now += interval {
			w.countPoll(now)
		}
		require.Equal(t, interval < maxBusyPollInterval, w.isBusy)
	}
}
