package fault

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Layer is the fault layer of a real process. Only files in the state directory control it.
type Layer struct {
	fileSystem *faultFS
	state      vfs.FS
	lock       io.Closer // proves to a launcher that the process is running
	// generation is shared memory. It stays mapped after Close, because connections may still read it.
	generation *atomic.Uint64

	reloadMutex sync.Mutex
	active      atomic.Pointer[activeConditions]
	poller      poller

	newSegment     chan struct{} // capacity 1
	closed         chan struct{}
	compactionDone chan struct{}
	closeOnce      func() error
}

// activeConditions is an immutable view of one generation.
type activeConditions struct {
	storedConditions
	generation          uint64
	send, receive, disk *bandwidthLimiter // nil without a limit
	replaced            chan struct{}     // closed when a later view exists
}

// Open starts a run of the fault layer, and creates both directories if they are missing. They must be
// on one file system.
func Open(dataDirectory, stateDirectory string) (*Layer, error) {
	if _, err := vfs.NewOS(dataDirectory); err != nil {
		return nil, err
	}
	layer := &Layer{newSegment: make(chan struct{}, 1), closed: make(chan struct{}), compactionDone: make(chan struct{})}
	err := withDevice(dataDirectory, stateDirectory, func(d device, c control) (err error) {
		if layer.lock, err = vfs.LockDirectory(d.getStatePath(undoDirectory, "")); err != nil {
			return err
		}
		if err := layer.startRun(d, c); err != nil {
			return errors.Join(err, layer.lock.Close())
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("open the fault layer: %w", err)
	}
	layer.closeOnce = sync.OnceValue(func() error {
		close(layer.closed)
		<-layer.compactionDone
		return errors.Join(layer.fileSystem.stop(), layer.lock.Close())
	})
	go layer.runCompaction()
	return layer, nil
}

func (l *Layer) startRun(d device, c control) (err error) {
	if err := errors.Join(d.renewIdentity(), c.incrementGeneration()); err != nil {
		return err
	}
	mapping, err := unix.Mmap(int(c.generation.Fd()), 0, generationSize, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s: %w", c.generation.Name(), err)
	}
	l.state, l.generation = c.state, (*atomic.Uint64)(unsafe.Pointer(&mapping[0]))
	l.fileSystem, err = openFaultFS(d, readSystemClock, l.admitOperation, func() {
		select {
		case l.newSegment <- struct{}{}:
		default:
		}
	})
	if err != nil {
		return err
	}
	l.fileSystem.waitForDevice = func(byteCount int64) {
		if disk := l.active.Load().disk; disk != nil {
			time.Sleep(disk.reserveBytes(int(byteCount)))
		}
	}
	l.active.Store(&activeConditions{replaced: make(chan struct{})})
	active, err := l.loadConditions()
	if err == nil && active.DiskFailed {
		err = c.updateConditions(func(conditions *Conditions) { conditions.DiskFailed = false })
	}
	return err
}

// FS returns the data directory.
func (l *Layer) FS() vfs.FS { return l.fileSystem }

// GetClockOffset returns the error of the process's wall clock.
func (l *Layer) GetClockOffset() time.Duration {
	_, _ = l.loadConditions() // A failure leaves the earlier conditions active, and fails the next I/O.
	return l.active.Load().ClockOffset
}

// Close makes all later file operations fail. Unsynced data stays unsynced.
func (l *Layer) Close() error { return l.closeOnce() }

func (l *Layer) admitOperation(kind operation, name string) error {
	active, err := l.loadConditions()
	if err != nil {
		return err
	}
	if err := active.Denial.checkOperation(kind, name); err != nil {
		return err
	}
	if active.DiskFailed {
		return writebackError{}
	}
	if kind.isRead() || kind.isSync() {
		time.Sleep(active.DiskLatency)
	}
	if kind == operationSync && active.SyncFailure != nil && active.SyncFailure.matchesFile(name) {
		return l.takeSyncFailure()
	}
	return nil
}

// takeSyncFailure clears Conditions.SyncFailure and returns its error, unless a concurrent sync has done so.
func (l *Layer) takeSyncFailure() error {
	var injected error
	err := UpdateConditions(l.fileSystem.device.stateRoot, func(conditions *Conditions) {
		if conditions.SyncFailure != nil {
			injected, conditions.SyncFailure = writebackError{*conditions.SyncFailure}, nil
		}
	})
	return cmp.Or(err, injected)
}

// loadConditions returns the current conditions. Unless they have changed, it costs two atomic loads.
func (l *Layer) loadConditions() (*activeConditions, error) {
	if active := l.active.Load(); active.generation == l.generation.Load() {
		return active, nil
	}
	l.reloadMutex.Lock()
	defer l.reloadMutex.Unlock()
	previous := l.active.Load()
	next := &activeConditions{generation: l.generation.Load(), replaced: make(chan struct{})}
	if next.generation == previous.generation {
		return previous, nil
	}
	var err error
	next.storedConditions, err = readJSON[storedConditions](l.state, conditionsName)
	if err == nil && next.DiskFreeVersion != previous.DiskFreeVersion {
		err = l.applyDiskFree(next.storedConditions)
	}
	if err = errors.Join(err, l.fileSystem.cache.reload()); err != nil {
		return nil, fmt.Errorf("load fault conditions: %w", err)
	}
	next.send, next.receive = previous.send, previous.receive
	if bandwidth := next.BandwidthBytesPerSecond; bandwidth != previous.BandwidthBytesPerSecond {
		next.send, next.receive = newBandwidthLimiter(bandwidth), newBandwidthLimiter(bandwidth)
	}
	next.disk = newBandwidthLimiter(next.DiskBytesPerSecond)
	l.active.Store(next)
	close(previous.replaced)
	return next, nil
}

// applyDiskFree converts a new allowance to a capacity once, so that a restart does not renew it.
func (l *Layer) applyDiskFree(conditions storedConditions) error {
	d := l.fileSystem.device
	capacity, err := readJSON[storedCapacity](l.state, capacityName)
	if err == nil && capacity.DiskFreeVersion != conditions.DiskFreeVersion {
		capacity.DiskFreeVersion = conditions.DiskFreeVersion
		if capacity.Bytes, err = d.computeCapacity(conditions.DiskFreeBytes); err == nil {
			err = writeJSON(l.state, capacityName, capacity)
		}
	}
	if err != nil {
		return err
	}
	return l.fileSystem.quota.setCapacity(d, capacity.Bytes)
}

// runCompaction compacts the undo log as its segments expire. It has no timer while there are none.
func (l *Layer) runCompaction() {
	defer close(l.compactionDone)
	// Earlier runs' segments wait, so that they add nothing to start-up.
	const minimumDelay = time.Second
	expiry, newSegment := time.After(minimumDelay), (<-chan struct{})(nil)
	for {
		select {
		case <-l.closed:
			return
		case <-expiry:
		case <-newSegment:
		}
		delay, err := l.fileSystem.log.compactSegments()
		if err != nil {
			slog.Warn("cannot compact the fault layer's undo log", "error", err)
		}
		expiry, newSegment = nil, l.newSegment
		if delay > 0 {
			expiry, newSegment = time.After(max(delay, minimumDelay)), nil
		}
	}
}
