package history

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// GetTime returns the nanoseconds of the monotonic clock that all processes of this machine share.
func GetTime() int64 {
	var now unix.Timespec
	// The call fails only for an invalid clock ID or address.
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	return now.Nano()
}

// describeClock returns the name of GetTime's clock, and the Unix time in nanoseconds of its zero.
func describeClock() (name string, wallOffset int64, err error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", 0, fmt.Errorf("read boot ID: %w", err)
	}
	// Virtual machines that start from one snapshot share a boot ID.
	hostname, err := os.Hostname()
	if err != nil {
		return "", 0, fmt.Errorf("read host name: %w", err)
	}
	return fmt.Sprintf("%s/%s", hostname, bytes.TrimSpace(bootID)), time.Now().UnixNano() - GetTime(), nil
}
