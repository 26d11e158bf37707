package fault

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// readSystemClock returns the monotonic time that all processes of this boot share.
func readSystemClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It fails only for an invalid clock or address.
	return time.Duration(now.Nano())
}

// withDevice calls action under the control lock, with state that matches the data directory.
func withDevice(dataDirectory, stateDirectory string, action func(device, control) error) error {
	d, err := openOSDevice(dataDirectory, stateDirectory)
	if err != nil {
		return err
	}
	return withControl(stateDirectory, func(c control) error {
		if err := d.discardStaleState(); err != nil {
			return err
		}
		return action(d, c)
	})
}

// withStoppedDevice is withDevice, but fails if a process has the Layer open.
func withStoppedDevice(dataDirectory, stateDirectory string, action func(device) error) error {
	return withDevice(dataDirectory, stateDirectory, func(d device, _ control) error {
		lock, err := vfs.LockDirectory(d.getStatePath(undoDirectory, ""))
		if err != nil {
			return fmt.Errorf("the process of %s must be stopped: %w", dataDirectory, err)
		}
		return errors.Join(action(d), lock.Close())
	})
}

// CutPower applies a power cut to the files of a process that has exited.
func CutPower(dataDirectory, stateDirectory string, cut PowerCut) error {
	if err := cut.Validate(); err != nil {
		return err
	}
	return withStoppedDevice(dataDirectory, stateDirectory, func(d device) error {
		cutTime := readSystemClock()
		// Without LoseSynced, the disk keeps a sync that completed between KilledAt and the delivery of the signal.
		if cut.LoseSynced > 0 && !cut.KilledAt.IsZero() {
			cutTime -= time.Since(cut.KilledAt)
		}
		return d.cutPower(cut, cutTime)
	})
}

// Corrupt damages sectors of a stopped or running process, and returns them.
func Corrupt(dataDirectory, stateDirectory string, corruption Corruption) (damaged []Sector, err error) {
	err = withDevice(dataDirectory, stateDirectory, func(d device, c control) (err error) {
		cache := newPageCache(d)
		if err := cache.reload(); err != nil {
			return err
		}
		damaged, err = d.getRawFiles(cache).corruptSectors(corruption)
		if len(damaged) > 0 && (corruption.Mode == ModeEIO || corruption.Cached) {
			err = errors.Join(err, d.renewIdentity())
		}
		return errors.Join(err, c.incrementGeneration())
	})
	return damaged, err
}

// EvictCache empties the page cache of a stopped or running process, as memory pressure or a remount does.
func EvictCache(dataDirectory, stateDirectory string) error {
	return withDevice(dataDirectory, stateDirectory, func(d device, c control) error {
		return errors.Join(d.clearState(staleDirectory), c.incrementGeneration())
	})
}

// Wipe empties the data directory of a process that has exited. Its conditions remain.
func Wipe(dataDirectory, stateDirectory string) error {
	return withStoppedDevice(dataDirectory, stateDirectory, func(d device) error {
		if err := d.discardState(); err != nil {
			return err
		}
		names, err := d.List(d.dataRoot)
		for _, name := range names {
			if err := os.RemoveAll(d.getDataPath(name)); err != nil {
				return err
			}
		}
		return ignoreNotExist(err)
	})
}
