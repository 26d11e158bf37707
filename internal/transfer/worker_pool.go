package transfer

// semaphore starts a bounded number of tasks, in order of arrival.
type semaphore struct {
	available int
	waiting   []func()
}

// acquire calls start once a slot is free. The task later calls release.
func (s *semaphore) acquire(start func()) {
	if s.available == 0 {
		s.waiting = append(s.waiting, start)
		return
	}
	s.available--
	start()
}

func (s *semaphore) release() {
	if len(s.waiting) == 0 {
		s.available++
		return
	}
	start := s.waiting[0]
	s.waiting[0], s.waiting = nil, s.waiting[1:]
	start()
}

// workerPool bounds the concurrent calls to Host.Go for one kind of work. Callers bound its queue: reads and
// block requests by isFull, and the others by having few tasks per partition or per admitted request.
type workerPool struct {
	manager *Manager
	slots   semaphore
}

const maxQueuedTaskCount = 1 << 15

func (m *Manager) newWorkerPool(workerCount int) workerPool {
	return workerPool{manager: m, slots: semaphore{available: workerCount}}
}

func (p *workerPool) isFull() bool { return len(p.slots.waiting) >= maxQueuedTaskCount }

func (p *workerPool) submit(work func() error, done func(error)) {
	p.slots.acquire(func() {
		var err error
		p.manager.host.Go(func() { err = work() }, func() {
			p.slots.release()
			p.manager.noteResult(err)
			done(err)
		})
	})
}

func (m *Manager) getTransferPool(urgent bool) *workerPool {
	if urgent {
		return &m.urgentPool
	}
	return &m.bulkPool
}
