package sim

import (
	"container/heap"
	"time"
)

// wallClockOrigin is the wall time at which a simulation starts, in Unix nanoseconds.
const wallClockOrigin = 1_800_000_000 * int64(time.Second)

type event struct {
	time     time.Duration
	sequence uint64
	// owner is the process that handles the event, or nil.
	owner  *process
	action func()
}

// eventHeap implements heap.Interface.
type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h eventHeap) Less(a, b int) bool {
	return h[a].time < h[b].time || h[a].time == h[b].time && h[a].sequence < h[b].sequence
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// scheduler is the simulated time.
type scheduler struct {
	now          time.Duration
	events       eventHeap
	lastSequence uint64
}

// Now returns the simulated time.
func (s *scheduler) Now() time.Duration { return s.now }

// After runs action after delay.
func (s *scheduler) After(delay time.Duration, action func()) { s.schedule(nil, delay, action) }

func (s *scheduler) schedule(owner *process, delay time.Duration, action func()) {
	s.lastSequence++
	heap.Push(&s.events, &event{s.now + delay, s.lastSequence, owner, action})
}

// step runs the next event, and reports whether there was one by deadline.
func (s *scheduler) step(deadline time.Duration) bool {
	if len(s.events) == 0 || s.events[0].time > deadline {
		s.now = deadline
		return false
	}
	next := heap.Pop(&s.events).(*event)
	s.now = next.time
	if next.owner == nil {
		next.action()
	} else {
		next.owner.handle(next.action)
	}
	return true
}

// process is one run of a node or of a metadata leader.
type process struct {
	cluster *Cluster
	address Address
	ended   bool
	paused  bool
	// deferred holds the events that arrived during a pause.
	deferred []func()
	flush    func()
	// runEvent, if not nil, runs each event in place of the simulated event loop, and decides when to call flush.
	runEvent func(event func())
	// flushScheduled is set while a batch of events awaits its flush.
	flushScheduled bool
	// batchStartedAt is the time, on the clock of the process, of the first event that the next flush covers.
	batchStartedAt time.Duration

	startedAt time.Duration
	// driftPermille is the error of the monotonic clock's rate, and wallOffset that of the wall clock.
	driftPermille int64
	wallOffset    time.Duration
	// links holds the outbound connections.
	links []*link
}

func (c *Cluster) newProcess(address Address) *process {
	return &process{cluster: c, address: address, startedAt: c.now, driftPermille: c.random.Int64N(19) - 9}
}

func (p *process) Now() time.Duration {
	elapsed := p.cluster.now - p.startedAt
	return elapsed + elapsed*time.Duration(p.driftPermille)/1000
}

func (p *process) GetWallTime() int64 {
	return wallClockOrigin + int64(p.cluster.now+p.cluster.wallClocks.offset+p.wallOffset)
}

func (p *process) runAfter(delay time.Duration, action func()) { p.cluster.schedule(p, delay, action) }

// handle runs an event. Like the real event loop, it sometimes lets more events in before the flush.
func (p *process) handle(action func()) {
	switch {
	case p.ended:
		return
	case p.paused:
		p.deferred = append(p.deferred, action)
		return
	case p.runEvent != nil:
		p.runEvent(action)
		return
	}
	if !p.flushScheduled {
		p.batchStartedAt = p.Now()
	}
	action()
	switch {
	case p.ended || p.flushScheduled:
	case p.cluster.random.IntN(8) == 0:
		p.flushScheduled = true
		p.runAfter(100*time.Microsecond, func() { p.flushScheduled = false })
	default:
		p.flush()
	}
}

func (p *process) startTicks(interval time.Duration, tick func()) {
	var repeat func()
	repeat = func() {
		p.runAfter(interval, repeat)
		tick()
	}
	p.runAfter(interval, repeat)
}

// resume runs the deferred events in their order.
func (p *process) resume() {
	deferred := p.deferred
	p.paused, p.deferred = false, nil
	for _, action := range deferred {
		p.handle(action)
	}
}
