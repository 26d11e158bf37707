package fault

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"
)

const (
	markerName   = "fault-layer.marker"
	identityName = "identity"
)

// computeIdentity describes the marker. No copy preserves a ctime, so any replacement changes the
// result. So does a reboot, which resets the clock and may have lost unsynced state.
func (d device) computeIdentity() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	var marker syscall.Stat_t
	if err := ignoreNotExist(syscall.Stat(d.getDataPath(markerName), &marker)); err != nil {
		return "", fmt.Errorf("stat %s: %w", d.getDataPath(markerName), err)
	}
	return fmt.Sprintln(recordVersion, string(bytes.TrimSpace(bootID)), marker.Ino, marker.Ctim.Nano()), nil
}

// discardStaleState empties the state if it describes files other than those in the data directory.
// This and the other identity methods require the control lock.
func (d device) discardStaleState() error {
	stored, err := os.ReadFile(d.getStatePath("", identityName))
	if err != nil || len(stored) == 0 {
		return ignoreNotExist(err)
	}
	current, err := d.computeIdentity()
	if err != nil || current == string(stored) {
		return err
	}
	return d.discardState()
}

func (d device) discardState() error {
	if err := d.clearState(stateSubdirectories...); err != nil {
		return err
	}
	return d.removeIdentity()
}

func (d device) removeIdentity() error {
	return ignoreNotExist(d.Remove(d.getStatePath("", identityName)))
}

// renewIdentity binds the state to the data directory. It touches the marker, so that a copy tool that
// compares modification times replaces it when it restores an earlier run. A kill in between leaves no
// identity, and the state is then still taken as valid.
func (d device) renewIdentity() error {
	if err := errors.Join(d.removeIdentity(), writeUnsynced(d, d.getDataPath(markerName), nil)); err != nil {
		return err
	}
	identity, err := d.computeIdentity()
	if err != nil {
		return err
	}
	return writeUnsynced(d, d.getStatePath("", identityName), []byte(identity))
}
