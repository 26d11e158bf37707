package fault

import (
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Disk is a simulated disk in memory. It starts no goroutine, and its behaviour depends only on the
// calls, their seeds and the clock. Its FS may be used concurrently with its methods, but its methods
// not with each other.
//
// Crash, CutPower, Wipe and Restore end the current run: the FS and the files of that run fail with EIO
// from then on, pending error injections are cancelled, and FS returns the file system of a new run.
type Disk struct {
	now           func() time.Duration
	memory        *vfs.Memory
	run           *faultFS
	capacityBytes int64

	mutex     sync.Mutex
	injection errorInjection
	denial    Denial
}

// errorInjection counts operations down to an injected error. A zero countdown is inactive.
type errorInjection struct {
	// failure fails every operation.
	failure                                      error
	writeCountdown, syncCountdown, failCountdown int
	// fileSyncCountdown counts the syncs of the files that syncFailure matches.
	fileSyncCountdown int
	syncFailure       SyncFailure
}

// Image is an immutable copy of a Disk's files.
type Image struct{ memory *vfs.Memory }

// NewDisk returns an empty disk. The clock now must not decrease, and must start at zero or later.
func NewDisk(now func() time.Duration) *Disk {
	disk := &Disk{now: now, capacityBytes: unlimitedCapacity}
	disk.mountMemory(vfs.NewMemory())
	return disk
}

// mustSucceed guards operations on memory that no injected fault reaches, so an error is a bug.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Errorf("simulated disk: %w", err))
	}
}

func (d *Disk) getDevice() device {
	return device{backend: d.memory, dataRoot: "data", stateRoot: "state"}
}

// mountMemory starts a run on memory, with all of its files durable and readable.
func (d *Disk) mountMemory(memory *vfs.Memory) {
	d.memory = memory
	device := d.getDevice()
	mustSucceed(memory.MakeDirectory(device.dataRoot))
	for _, name := range stateSubdirectories {
		mustSucceed(memory.MakeDirectory(device.getStatePath(name, "")))
	}
	mustSucceed(device.clearState(stateSubdirectories...))
	d.startRun()
}

func (d *Disk) startRun() {
	device := d.getDevice()
	run, err := openFaultFS(device, d.now, d.admitOperation, func() {
		_, err := device.compactUndoLog(d.now())
		mustSucceed(err)
	})
	mustSucceed(err)
	mustSucceed(run.cache.reload())
	mustSucceed(run.quota.setCapacity(device, d.capacityBytes))
	d.run, d.injection = run, errorInjection{}
}

// FS returns the file system of the current run.
func (d *Disk) FS() vfs.FS { return d.run }

// Crash models SIGKILL: nothing is lost, unsynced data stays unsynced, and the page cache stays.
func (d *Disk) Crash() {
	mustSucceed(d.run.stop())
	d.startRun()
}

// CutPower loses what cut describes. It fails, and changes nothing, only if cut is invalid.
func (d *Disk) CutPower(cut PowerCut) error {
	if err := cut.Validate(); err != nil {
		return err
	}
	mustSucceed(d.run.stop())
	mustSucceed(d.getDevice().cutPower(cut, d.now()))
	d.startRun()
	return nil
}

// Corrupt damages sectors without ending the run, and returns them.
func (d *Disk) Corrupt(corruption Corruption) ([]Sector, error) {
	return getRawFiles(d.run).corruptSectors(corruption)
}

// EvictCache drops every clean page without ending the run, as memory pressure or a remount does.
func (d *Disk) EvictCache() {
	mustSucceed(d.getDevice().clearState(staleDirectory))
	mustSucceed(d.run.cache.reload())
}

// Wipe removes every file and directory.
func (d *Disk) Wipe() {
	mustSucceed(d.run.stop())
	d.mountMemory(vfs.NewMemory())
}

// Snapshot copies the files as ReadDeviceAt sees them: with unsynced writes, and without stale pages.
func (d *Disk) Snapshot() Image { return Image{d.memory.Clone()} }

// Restore replaces the files with those of an image of any Disk. All of them are then durable.
func (d *Disk) Restore(image Image) {
	mustSucceed(d.run.stop())
	d.mountMemory(image.memory.Clone())
}

// SetFreeBytes lets the files grow by freeBytes in total from now on, across runs. Nil removes the limit.
func (d *Disk) SetFreeBytes(freeBytes *int64) {
	capacityBytes, err := d.getDevice().computeCapacity(freeBytes)
	mustSucceed(err)
	d.capacityBytes = capacityBytes
	mustSucceed(d.run.quota.setCapacity(d.getDevice(), capacityBytes))
}

// OverstateFreeBytes makes the current run see size more free bytes than SetFreeBytes permits, as under a user's quota.
func (d *Disk) OverstateFreeBytes(size int64) {
	d.run.quota.mutex.Lock()
	defer d.run.quota.mutex.Unlock()
	d.run.quota.overstatedBytes = size
}

// HasReturnedNoSpace reports whether the current run has got ENOSPC for the top-level file name, or for a file below that directory.
func (d *Disk) HasReturnedNoSpace(name string) bool {
	_, found := d.run.noSpaceNames.Load(name)
	return found
}

// SetDenial replaces what the disk denies, across runs. The zero Denial restores all access.
func (d *Disk) SetDenial(denial Denial) {
	mustSucceed(denial.Validate())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.denial = denial
}

// Fail makes every operation fail with EIO until the run ends. A sync then loses the file's dirty pages.
func (d *Disk) Fail() { d.updateInjection(func(i *errorInjection) { i.failure = writebackError{} }) }

// FailFromMutation makes every operation fail with EIO, and change nothing, from the k-th next one (from 1)
// that changes or syncs anything. Followed by Crash or CutPower, it stops a procedure at any chosen step.
func (d *Disk) FailFromMutation(k int) {
	d.updateInjection(func(i *errorInjection) { i.failCountdown = k })
}

// FailWrite makes the k-th next WriteAt or Truncate (from 1) fail with EIO and change nothing.
func (d *Disk) FailWrite(k int) { d.updateInjection(func(i *errorInjection) { i.writeCountdown = k }) }

// FailSync makes the k-th next Sync or SyncDirectory (from 1) fail with EIO and make nothing durable. A Sync
// loses the file's dirty pages, as SyncFailure describes.
func (d *Disk) FailSync(k int) { d.updateInjection(func(i *errorInjection) { i.syncCountdown = k }) }

// FailFileSync applies failure to the k-th next Sync (from 1) of the files that it matches.
func (d *Disk) FailFileSync(k int, failure SyncFailure) {
	mustSucceed(failure.Validate())
	d.updateInjection(func(i *errorInjection) { i.fileSyncCountdown, i.syncFailure = k, failure })
}

// HasInjectedError reports whether an operation may fail because of a failure, a countdown, a denial or a limit of the free bytes.
func (d *Disk) HasInjectedError() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	i := &d.injection
	return i.failure != nil || max(i.writeCountdown, i.syncCountdown, i.failCountdown, i.fileSyncCountdown) > 0 ||
		len(d.denial.Paths)+len(d.denial.CorruptInodes) > 0 || d.denial.Descriptors || d.denial.Space || d.capacityBytes != unlimitedCapacity
}

func (d *Disk) updateInjection(update func(*errorInjection)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update(&d.injection)
}

func (d *Disk) admitOperation(kind operation, name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.denial.checkOperation(kind, name); err != nil {
		return err
	}
	injection := &d.injection
	if kind.isMutation() && decrementCountdown(&injection.failCountdown) {
		injection.failure = syscall.EIO
	}
	switch {
	case injection.failure != nil:
		return injection.failure
	case kind.isWrite() && decrementCountdown(&injection.writeCountdown):
		return syscall.EIO
	case kind.isSync() && decrementCountdown(&injection.syncCountdown):
		return writebackError{}
	case kind == operationSync && injection.syncFailure.matchesFile(name) && decrementCountdown(&injection.fileSyncCountdown):
		return writebackError{injection.syncFailure}
	}
	return nil
}

// decrementCountdown reports whether an active countdown has just reached zero.
func decrementCountdown(countdown *int) bool {
	if *countdown <= 0 {
		return false
	}
	*countdown--
	return *countdown == 0
}
