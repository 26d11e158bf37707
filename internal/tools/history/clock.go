package history

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Go's monotonic time is CLOCK_MONOTONIC without a system call, but it is exposed only as differences.
var originTime, originNanoseconds = calibrateClock()

// GetTime returns the nanoseconds of the monotonic clock that all processes of this machine share. The
// error, under a microsecond, is less than the time that any request or response takes to arrive.
func GetTime() int64 { return originNanoseconds + int64(time.Since(originTime)) }

// calibrateClock returns one instant on both clocks, from the fastest of several readings.
func calibrateClock() (instant time.Time, nanoseconds int64) {
	shortest := time.Duration(math.MaxInt64)
	for range 16 {
		var reading unix.Timespec
		start := time.Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // Fails only for an invalid clock ID or address.
		if elapsed := time.Since(start); elapsed < shortest {
			shortest, instant, nanoseconds = elapsed, start.Add(elapsed/2), reading.Nano()
		}
	}
	return instant, nanoseconds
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
