package fault

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	conditionsName = "conditions"
	capacityName   = "capacity"
	generationName = "generation"
	generationSize = 8
)

// Conditions are the lasting faults of one process. The zero value is no fault.
type Conditions struct {
	// BlockedPeers names the processes to which this one's writes stall.
	BlockedPeers []string
	// BandwidthBytesPerSecond limits each direction of all connections together. Zero is no limit.
	BandwidthBytesPerSecond int64
	// DiskLatency delays each read and each sync.
	DiskLatency time.Duration
	// DiskBytesPerSecond limits the dirty bytes that syncs write, in order of arrival. Zero is no limit.
	DiskBytesPerSecond int64
	// DiskFreeBytes is how far the files may grow in total, from the time that it is assigned.
	DiskFreeBytes *int64
	// DiskFailed fails every I/O with EIO. The next Open clears it.
	DiskFailed bool
	// SyncFailure fails the next sync of a file that it matches, which clears it.
	SyncFailure *SyncFailure
	Denial      Denial
	// ClockOffset is added to the wall clock.
	ClockOffset time.Duration
}

type storedConditions struct {
	Conditions
	// DiskFreeVersion counts the assignments of DiskFreeBytes.
	DiskFreeVersion uint64
}

// storedCapacity is what a process derived from one assignment of DiskFreeBytes, for its later runs.
type storedCapacity struct {
	DiskFreeVersion uint64
	Bytes           int64
}

// UpdateConditions changes a process's conditions, whether it is running, paused or stopped. The process
// applies them before its next I/O.
func UpdateConditions(stateDirectory string, update func(*Conditions)) error {
	return withControl(stateDirectory, func(control control) error { return control.updateConditions(update) })
}

// control is exclusive access to the files through which a launcher and a process communicate.
type control struct {
	state      vfs.FS
	generation *os.File
}

// withControl creates the state directory if it is missing, and waits for the lock.
func withControl(stateDirectory string, action func(control) error) (err error) {
	if err := os.MkdirAll(stateDirectory, 0o700); err != nil {
		return err
	}
	state, err := vfs.NewOS(stateDirectory)
	if err != nil {
		return err
	}
	generation, err := os.OpenFile(filepath.Join(stateDirectory, generationName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	descriptor := int(generation.Fd())
	defer func() { err = errors.Join(err, unix.Flock(descriptor, unix.LOCK_UN), generation.Close()) }()
	if err := unix.Flock(descriptor, unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", generation.Name(), err)
	}
	return action(control{state: state, generation: generation})
}

// incrementGeneration makes a running process reload its conditions and its page cache.
func (c control) incrementGeneration() error {
	counter := make([]byte, generationSize)
	if _, err := c.generation.ReadAt(counter, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	binary.NativeEndian.PutUint64(counter, binary.NativeEndian.Uint64(counter)+1)
	_, err := c.generation.WriteAt(counter, 0)
	return err
}

func (c control) updateConditions(update func(*Conditions)) error {
	stored, err := readJSON[storedConditions](c.state, conditionsName)
	if err != nil {
		return err
	}
	oldPointer, oldFreeBytes := stored.DiskFreeBytes, int64(0)
	if oldPointer != nil {
		oldFreeBytes = *oldPointer
	}
	update(&stored.Conditions)
	if stored.DiskFreeBytes != oldPointer || oldPointer != nil && *oldPointer != oldFreeBytes {
		stored.DiskFreeVersion++
	}
	if min(stored.BandwidthBytesPerSecond, stored.DiskBytesPerSecond) < 0 || stored.DiskLatency < 0 ||
		stored.DiskFreeBytes != nil && *stored.DiskFreeBytes < 0 {
		return errors.New("bandwidth, disk latency and free disk space must not be negative")
	}
	if err := writeJSON(c.state, conditionsName, stored); err != nil {
		return err
	}
	return c.incrementGeneration()
}

// readJSON returns the zero value if the file is missing.
func readJSON[T any](state vfs.FS, name string) (value T, err error) {
	data, _, err := vfs.ReadMirrored(state, name)
	if err == nil {
		err = json.Unmarshal(data, &value)
	}
	return value, ignoreNotExist(err)
}

func writeJSON(state vfs.FS, name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return vfs.WriteMirrored(state, name, data)
}
