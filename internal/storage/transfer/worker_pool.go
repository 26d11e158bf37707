package transfer

// Semaphore starts a bounded number of tasks, in order of arrival.
type Semaphore struct {
	Available int
	waiting   []func()
}

// Acquire calls start once a slot is free. The task later calls Release.
func (s *Semaphore) Acquire(start func()) {
	if s.Available == 0 {
		s.waiting = append(s.waiting, start)
		return
	}
	s.Available--
	start()
}

// Release frees a slot.
func (s *Semaphore) Release() {
	if len(s.waiting) == 0 {
		s.Available++
		return
	}
	start := s.waiting[0]
	s.waiting[0], s.waiting = nil, s.waiting[1:]
	start()
}

// WorkerPool bounds the concurrent calls to Host.Go for one kind of work. Callers bound its queue: reads and
// block requests by IsFull, and the others by having few tasks per partition or per admitted request.
type WorkerPool struct {
	manager *Manager
	slots   Semaphore
}

const maxQueuedTaskCount = 1 << 15

// NewWorkerPool returns a pool that reports local errors to m.
func (m *Manager) NewWorkerPool(workerCount int) WorkerPool {
	return WorkerPool{manager: m, slots: Semaphore{Available: workerCount}}
}

// IsFull reports whether the queue has reached its bound.
func (p *WorkerPool) IsFull() bool { return len(p.slots.waiting) >= maxQueuedTaskCount }

// Submit runs work on a worker, and then done on the event loop.
func (p *WorkerPool) Submit(work func() error, done func(error)) {
	p.slots.Acquire(func() {
		var err error
		p.manager.Host.Go(func() { err = work() }, func() {
			p.slots.Release()
			p.manager.noteResult(err)
			done(err)
		})
	})
}

func (m *Manager) getTransferPool(urgent bool) *WorkerPool {
	if urgent {
		return &m.urgentPool
	}
	return &m.bulkPool
}
