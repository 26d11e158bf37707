package poller

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// closeIncrement exceeds any number of calls of Worker.Start.
	closeIncrement = 1 << 62
	// yieldInterval is below the 10 ms after which the runtime's monitor thread takes the processor from a goroutine that has only
	// made system calls. The monitor would then poll at its highest rate (journal/write-latency.md).
	yieldInterval = 6 * time.Millisecond
)

// Worker runs one blocking job for the loop, again and again. Its thread waits in the kernel, so Start wakes it directly. A
// goroutine that the loop made runnable would wait on the loop's processor until another thread stole it.
type Worker struct {
	poller     *Poller
	descriptor int
}

// NewWorker returns a Worker that calls job on its own goroutine.
func (p *Poller) NewWorker(job func()) (*Worker, error) {
	flags := unix.EFD_CLOEXEC
	if !p.waiter.hasProcessors {
		flags |= unix.EFD_NONBLOCK // The goroutine then parks in Go's poller.
	}
	descriptor, err := unix.Eventfd(0, flags)
	if err != nil {
		return nil, fmt.Errorf("create an eventfd: %w", err)
	}
	worker, file := &Worker{poller: p, descriptor: descriptor}, os.NewFile(uintptr(descriptor), "eventfd")
	go func() {
		defer file.Close()
		var counter [8]byte
		for yieldedAt := time.Now(); ; {
			if p.simulation != nil {
				p.simulation.WaitUntilReadable(descriptor, time.Time{})
			}
			if _, err := file.Read(counter[:]); err != nil || binary.NativeEndian.Uint64(counter[:]) >= closeIncrement {
				return
			}
			job()
			if now := time.Now(); now.Sub(yieldedAt) >= yieldInterval {
				yieldedAt = now
				runtime.Gosched()
			}
		}
	}()
	return worker, nil
}

// Start has the job called once more. Calls that precede its beginning share it. The job itself may call it too.
func (w *Worker) Start() { w.signal(1) }

// Close is the last call. It does not wait for a running job, and cancels one that has not begun.
func (w *Worker) Close() { w.signal(closeIncrement) }

func (w *Worker) signal(increment uint64) {
	addToEventCounter(w.descriptor, increment)
	w.poller.wakeSimulation()
}
