package load

import (
	"cmp"
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// A generator sleeps for at least minSleep, to form batches, and at most maxSleep, to notice cancellation.
const (
	minSleep = 100 * time.Microsecond
	maxSleep = 20 * time.Millisecond
)

// RunOptions configures Run.
type RunOptions struct {
	// Duration is the length of the schedule. With 0 it ends only with the context.
	Duration time.Duration
	// Interval is the resolution of the report's series.
	Interval time.Duration
	// Progress, which may be nil, receives each interval as it ends.
	Progress func(Summary)
}

// Run sends the workload until the schedule or ctx ends, and waits for the results. The end of ctx is not an error.
func (s *Session) Run(ctx context.Context, options RunOptions) (*Report, error) {
	start := s.statistics.beginRun()
	group, groupContext := errgroup.WithContext(ctx)
	for index := range s.stores {
		group.Go(func() error { return s.runGenerator(groupContext, index, start, options.Duration) })
	}
	done := make(chan error)
	go func() { done <- group.Wait() }()
	ticker := time.NewTicker(options.Interval)
	defer ticker.Stop()
	for {
		select {
		case err := <-done:
			return s.statistics.endRun(), err
		case <-ticker.C:
			if summary := s.statistics.endInterval(); options.Progress != nil {
				options.Progress(summary)
			}
		}
	}
}

// StartPhase ends the report's current phase, and names the next.
func (s *Session) StartPhase(name string) { s.statistics.startPhase(name) }

// runGenerator sends the operations whose index in the schedule equals generatorIndex modulo the client count.
func (s *Session) runGenerator(ctx context.Context, generatorIndex int, start int64, duration time.Duration) error {
	shard := s.statistics.shards[generatorIndex]
	sender := s.newSender(generatorIndex, func(current *call) {
		shard.addResult(current, s.workload.Timeout)
		s.backlog.Load().retainIfFailed(current)
	})
	picker := newPicker(s.workload, s.seed, uint64(generatorIndex))
	end := start + int64(cmp.Or(duration, math.MaxInt64/2))
	getScheduledTime := func(index int) int64 { return start + s.workload.getScheduleOffset(index) }
	for next := generatorIndex; getScheduledTime(next) < end && ctx.Err() == nil; {
		now, dueCount := history.GetTime(), 0
		for dueCount < maxBatchSize && getScheduledTime(next+dueCount*len(s.stores)) <= min(now, end-1) {
			dueCount++
		}
		// An operation that is a whole timeout late is not sent, so that an overloaded generator ends on time.
		if dueCount > 0 && now-getScheduledTime(next) > int64(s.workload.Timeout) {
			shard.addUnsent(dueCount)
			next += dueCount * len(s.stores)
			continue
		}
		calls := make([]call, dueCount)
		for index := range calls {
			s.drawOperation(picker, &calls[index])
			calls[index].scheduledTime = getScheduledTime(next)
			next += len(s.stores)
		}
		if err := sender.sendBatch(calls); err != nil {
			return cmp.Or(sender.waitForResults(), err)
		}
		if dueCount < maxBatchSize {
			sleepPrecisely(min(max(time.Duration(getScheduledTime(next)-history.GetTime()), minSleep), maxSleep))
		}
	}
	return sender.waitForResults()
}

// sleepPrecisely avoids time.Sleep, which rounds up to a millisecond in an idle process and would add that
// to every latency. A signal may end the sleep early.
func sleepPrecisely(duration time.Duration) {
	timespec := unix.NsecToTimespec(int64(duration))
	_ = unix.Nanosleep(&timespec, nil)
}
