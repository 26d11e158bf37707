package server

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/internal/network/transport"
)

const (
	// readTimeout bounds how long a cycle waits for the readers of its sockets.
	readTimeout = 2 * time.Millisecond
	// commitWaitDivisor is the inverse of the share of a cycle for which the messages to peers wait for its commit.
	commitWaitDivisor = 2
	minCyclePause     = time.Millisecond
	// syncBurst is the number of group commits that a quiet node runs without a pause.
	syncBurst = 16
	// In a mass recovery, a pause of recoveryPauseFactor times their duration follows each pair of group commits. On a
	// shared disk, that shortens the queue in front of Raft entries and registrations (journal/outage-timeline.md).
	recoveryPauseFactor, maxRecoveryPause = 3, 100 * time.Millisecond
)

// cyclePhase tells what the end of a batch of events starts.
type cyclePhase uint8

const (
	// phaseImmediate starts a commit, and sends to the peers. It ends with the flush that exceeds the packet budget.
	phaseImmediate cyclePhase = iota
	// phaseCycling starts only a commit.
	phaseCycling
	// phaseRereading starts neither. It lasts for the second read of a cycle.
	phaseRereading
)

// cycleState decides when a node reads its sockets, commits its log and sends to its peers. Within its packet budget, a
// node does each at once. Beyond it, the node runs cycles, in which all its work shares one wake-up, one frame of the
// log and one packet for each peer (journal/commit-cycle.md):
//
//	read every socket, and answer the clients | commit | read and answer again | send to the peers | sleep
//
// The second read saves a whole cycle for the requests and acknowledgements that have arrived since the first.
// The event loop guards the fields.
type cycleState struct {
	poller      *transport.Poller
	budget      packetBudget
	parallelism *parallelism
	phase       cyclePhase
	// commit is closed when the requested commit has ended, or is nil if none is requested.
	commit chan struct{}
	// lastCommit is the newest value of commit.
	lastCommit chan struct{}
	// isCommitDeferred is set while records of phaseRereading await a request for a commit.
	isCommitDeferred bool
	syncRequests     chan struct{}
}

// flushEvents ends a batch of events.
func (s *nodeServer) flushEvents() {
	s.node.FlushExceptPeers()
	if s.cycle.phase == phaseImmediate {
		if s.node.FlushPeers(); s.cycle.budget.isExceeded(s.Now()) {
			s.cycle.phase = phaseCycling
			s.cycle.poller.SetInterrupted(true)
		}
	}
}

// runCycles polls the sockets of clients and peers until ctx ends.
func (s *nodeServer) runCycles(ctx context.Context) {
	poller, timer := s.cycle.poller, time.NewTimer(0)
	defer poller.Close()
	defer context.AfterFunc(ctx, func() { poller.SetInterrupted(true) })()
	for ctx.Err() == nil {
		if poller.WaitForInput() {
			poller.WakeSockets(0)
			continue
		}
		poller.SetInterrupted(false)
		for pause := s.runCycle(timer); pause > 0; pause = s.runCycle(timer) {
			sleepWithoutSlack(pause)
		}
	}
}

// runCycle returns the time until the next cycle, or 0 if none follows.
func (s *nodeServer) runCycle(timer *time.Timer) (pause time.Duration) {
	cycle, startedAt := &s.cycle, s.Now()
	readSockets := func() { cycle.poller.WakeSockets(readTimeout) }
	s.loop.runBatch(readSockets)
	var commit chan struct{}
	var period time.Duration
	s.loop.run(func() {
		s.requestDeferredCommit()
		commit, period = cycle.lastCommit, cycle.budget.getCyclePeriod(s.node.HasMarkHolders())
	})
	timer.Reset(period / commitWaitDivisor)
	select {
	case <-commit:
		timer.Stop()
	case <-timer.C:
	}
	if s.Now()+minCyclePause < startedAt+period {
		s.loop.run(func() { cycle.phase = phaseRereading })
		s.loop.runBatch(readSockets)
	}
	s.loop.run(func() {
		s.node.Flush()
		now := s.Now()
		if isNeeded := cycle.budget.endCycle(now); isNeeded {
			cycle.phase, pause = phaseCycling, max(startedAt+period-now, minCyclePause)
			cycle.parallelism.handleCycle(now, s.node.IsWritingLargeFiles())
		} else {
			cycle.phase = phaseImmediate
			s.requestDeferredCommit()
			cycle.parallelism.requireThreads(now)
		}
	})
	return pause
}

func (s *nodeServer) RequestSync() {
	cycle := &s.cycle
	if cycle.isCommitDeferred = cycle.phase == phaseRereading; cycle.commit == nil && !cycle.isCommitDeferred {
		cycle.commit = make(chan struct{})
		cycle.lastCommit = cycle.commit
		cycle.syncRequests <- struct{}{}
	}
}

func (s *nodeServer) requestDeferredCommit() {
	if s.cycle.isCommitDeferred {
		s.RequestSync()
	}
}

// runSyncs paces the group commits. Unpaced, a node syncs as often as its disk allows at any load. A record
// is prepared by its second commit, so they run in pairs (journal/sync-pacing.md).
func (s *nodeServer) runSyncs(ctx context.Context, limiter *rate.Limiter) {
	var resumeAt time.Time
	var lastDuration time.Duration
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.cycle.syncRequests:
		}
		sleepWithoutSlack(max(limiter.ReserveN(time.Now(), 2).Delay(), time.Until(resumeAt)))
		s.loop.mutex.Lock()
		commit, isDeferring, start := s.cycle.commit, s.node.IsDeferring(), time.Now()
		s.cycle.commit = nil
		s.loop.mutex.Unlock()
		if hasMore := s.syncLog(); hasMore && s.syncLog() {
			s.loop.run(s.RequestSync)
		}
		close(commit)
		duration := time.Since(start)
		if isDeferring { // One slow pair has more often waited for a core than for the disk.
			resumeAt = time.Now().Add(min(recoveryPauseFactor*min(duration, lastDuration), maxRecoveryPause))
		}
		lastDuration = duration
	}
}

// syncLog runs one group commit, and reports whether another has work.
func (s *nodeServer) syncLog() bool {
	start := time.Now()
	prepared, more, err := s.node.SyncLog()
	s.counters.countSync(start)
	s.loop.run(func() { s.node.HandleSynced(prepared, err) })
	return more
}
