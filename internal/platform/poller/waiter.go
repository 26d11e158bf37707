package poller

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A loop is busy after a rateWindow in which its polls were at most maxBusyPollInterval apart on average.
	rateWindow, maxBusyPollInterval = 50 * time.Millisecond, 2 * time.Millisecond
	// addedProcessorCount covers the loop and one Worker, which hold a processor while they wait.
	addedProcessorCount = 2
	// blockingTimeoutMilliseconds bounds a wait that the runtime's preemption signal does not end.
	blockingTimeoutMilliseconds = 10
)

// waiter waits for an epoll instance in one of two ways (journal/request-path.md).
//
// A busy loop blocks in the kernel and keeps its processor (the runtime's P), so a wake-up involves one thread and no scheduler.
// The runtime interrupts such a wait every 10 ms. A quiet loop therefore parks in Go's poller, where it costs nothing.
type waiter struct {
	// parkingFile is an epoll instance that Go polls. It watches the loop's own only while the loop is parked.
	parkingFile *os.File
	parkingConn syscall.RawConn
	// hasProcessors means that GOMAXPROCS was raised for the loop. A process that is limited to one thread stays so.
	hasProcessors bool
	isBusy        bool
	// pollCount counts the polls since windowStartedAt.
	pollCount       int
	windowStartedAt time.Duration
}

// processorMutex serializes the changes of GOMAXPROCS.
var processorMutex sync.Mutex

func addProcessors(count int) {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
}

func (w *waiter) open(set int) error {
	parkingSet, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = unix.SetNonblock(parkingSet, true) // os.NewFile adds only such a descriptor to Go's poller.
	err = errors.Join(err, controlSet(parkingSet, unix.EPOLL_CTL_ADD, set, 0))
	w.parkingFile = os.NewFile(uintptr(parkingSet), "epoll")
	w.parkingConn, _ = w.parkingFile.SyscallConn() // It fails only for a nil file.
	if w.hasProcessors = runtime.GOMAXPROCS(0) > 1; w.hasProcessors {
		addProcessors(addedProcessorCount)
	}
	return err
}

func (w *waiter) close() {
	_ = w.parkingFile.Close()
	if w.hasProcessors {
		addProcessors(-addedProcessorCount)
	}
}

func (w *waiter) countPoll(now time.Duration) {
	w.pollCount++
	if elapsed := now - w.windowStartedAt; elapsed >= rateWindow {
		w.isBusy = elapsed <= time.Duration(w.pollCount)*maxBusyPollInterval
		w.pollCount, w.windowStartedAt = 0, now
	}
}

// mayBlockThread reports whether the loop waits in the kernel, with its processor.
func (w *waiter) mayBlockThread() bool { return w.isBusy && w.hasProcessors }

// waitForEvents returns the events of set in a prefix of buffer, which may be empty.
func (w *waiter) waitForEvents(set int, buffer []unix.EpollEvent) []unix.EpollEvent {
	if w.mayBlockThread() {
		return collectEvents(set, buffer, blockingTimeoutMilliseconds)
	}
	if !w.hasProcessors {
		runtime.Gosched()
	}
	if events := collectEvents(set, buffer, 0); len(events) > 0 {
		return events
	}
	isArmed := false
	_ = w.parkingConn.Read(func(parkingSet uintptr) (isDone bool) {
		if isDone, isArmed = isArmed, true; !isDone {
			_ = controlSet(int(parkingSet), unix.EPOLL_CTL_MOD, set, Readable)
			return false
		}
		_ = controlSet(int(parkingSet), unix.EPOLL_CTL_MOD, set, 0)
		collectEvents(int(parkingSet), buffer, 0) // Linux announces no event of a descriptor that is still in the ready list.
		return true
	})
	return collectEvents(set, buffer, 0)
}

// collectEvents returns the ready events of an epoll instance in a prefix of buffer. A signal ends the wait.
func collectEvents(set int, buffer []unix.EpollEvent, timeoutMilliseconds int) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(set), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(timeoutMilliseconds), 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:count]
}
