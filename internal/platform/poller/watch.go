package poller

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Events is a set of conditions of a descriptor.
type Events uint32

// Events.
const (
	Readable Events = unix.EPOLLIN
	Writable Events = unix.EPOLLOUT
	// Closed is reported whatever the interest of a Watch.
	Closed Events = unix.EPOLLHUP | unix.EPOLLERR
)

// Handler serves one descriptor. Its methods must not block.
type Handler interface {
	// HandleEvents is called by each Poll for as long as a condition lasts. It must tolerate one that has ended.
	HandleEvents(events Events)
	// Flush follows Watch.ScheduleFlush.
	Flush()
}

// Watch is the registration of one descriptor.
type Watch struct {
	poller     *Poller
	descriptor int
	class      Class
	handler    Handler
	interest   Events
	isFlushDue bool
}

// Watch reports the conditions of descriptor that are in interest to handler.
func (p *Poller) Watch(descriptor int, class Class, interest Events, handler Handler) (*Watch, error) {
	if err := controlSet(p.sets[class], unix.EPOLL_CTL_ADD, descriptor, interest); err != nil {
		return nil, err
	}
	for len(p.watches) <= descriptor {
		p.watches = append(p.watches, nil)
	}
	p.watches[descriptor] = &Watch{poller: p, descriptor: descriptor, class: class, handler: handler, interest: interest}
	return p.watches[descriptor], nil
}

// signalHandler is the Handler of watchSignal.
type signalHandler func()

func (h signalHandler) HandleEvents(events Events) {
	if events&Readable != 0 {
		h()
	}
}

func (signalHandler) Flush() {}

// watchSignal calls handle after each event of an eventfd or a timerfd. Nobody has to read it.
func (p *Poller) watchSignal(descriptor int, handle func()) error {
	_, err := p.Watch(descriptor, Priority, Readable|unix.EPOLLET, signalHandler(handle))
	return err
}

// SetInterest selects whether the conditions in events are reported.
func (w *Watch) SetInterest(events Events, isReported bool) {
	interest := w.interest &^ events
	if isReported {
		interest |= events
	}
	if interest != w.interest {
		w.interest = interest
		_ = controlSet(w.poller.sets[w.class], unix.EPOLL_CTL_MOD, w.descriptor, interest) // It fails only after Remove.
	}
}

// ScheduleFlush has the next Poller.Flush call the handler.
func (w *Watch) ScheduleFlush() {
	if !w.isFlushDue {
		w.isFlushDue = true
		w.poller.flushQueue = append(w.poller.flushQueue, w)
	}
}

// Remove is the last call. It must precede the close of the descriptor.
func (w *Watch) Remove() {
	_ = controlSet(w.poller.sets[w.class], unix.EPOLL_CTL_DEL, w.descriptor, 0)
	w.poller.watches[w.descriptor], w.isFlushDue = nil, false
}

// Flush calls the handlers that have scheduled it.
func (p *Poller) Flush() {
	for index := 0; index < len(p.flushQueue); index++ {
		if watch := p.flushQueue[index]; watch.isFlushDue {
			watch.isFlushDue = false
			watch.handler.Flush()
		}
	}
	clear(p.flushQueue)
	p.flushQueue = p.flushQueue[:0]
}

func controlSet(set, operation, descriptor int, events Events) error {
	event := unix.EpollEvent{Events: uint32(events), Fd: int32(descriptor)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(set), uintptr(operation), uintptr(descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return fmt.Errorf("epoll_ctl of descriptor %d: %w", descriptor, errno)
	}
	return nil
}
