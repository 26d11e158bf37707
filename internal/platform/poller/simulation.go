package poller

import (
	"time"

	"golang.org/x/sys/unix"
)

// Simulation replaces the waits in the kernel, during which the clock of testing/synctest cannot advance.
type Simulation interface {
	// WaitUntilReadable calls WakeReady, and blocks until descriptor is readable, or until deadline unless that is zero.
	WaitUntilReadable(descriptor int, deadline time.Time)
	// WakeReady ends the waits for descriptors that a system call has made ready.
	WakeReady()
}

// waitForEvents returns the events of the Priority set in a prefix of buffer, which may be empty.
func (p *Poller) waitForEvents(buffer []unix.EpollEvent) []unix.EpollEvent {
	if p.simulation == nil {
		return p.waiter.waitForEvents(p.sets[Priority], buffer)
	}
	var deadline time.Time
	if pending := p.timers.pending; len(pending) > 0 {
		deadline = p.timers.origin.Add(pending[len(pending)-1].dueAt)
	}
	p.simulation.WaitUntilReadable(p.sets[Priority], deadline)
	return collectEvents(p.sets[Priority], buffer, 0)
}

func (p *Poller) wakeSimulation() {
	if p.simulation != nil {
		p.simulation.WakeReady()
	}
}
