package clock

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// offsetLifetime is the monotonic time for which one reading of CLOCK_BOOTTIME stays valid. Linux takes far more
// monotonic time to freeze a process, suspend the devices and resume them, so no suspension fits into it.
const offsetLifetime = 50 * time.Microsecond

// bootClock adds a cached offset to the monotonic time. Go reads CLOCK_BOOTTIME by a system call, which costs ten
// times as much, and the offset changes only during a suspension (journal/boot-clock.md).
type bootClock struct {
	readMonotonic, readBoot func() time.Duration
	// offset is the highest lower bound measured for boot time minus monotonic time.
	offset atomic.Int64
	// validUntil is the monotonic time at which offset must be measured again.
	validUntil atomic.Int64
}

var (
	monotonicOrigin = time.Now()
	// simulatedBootTime is a day before the time at which every bubble starts.
	simulatedBootTime = time.Date(1999, time.December, 31, 0, 0, 0, 0, time.UTC)
	systemClock       = bootClock{
		readMonotonic: func() time.Duration { return time.Since(monotonicOrigin) },
		readBoot: func() time.Duration {
			var reading unix.Timespec
			// unix.ClockGettime would wake the runtime's monitor thread.
			if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
				panic("clock_gettime(CLOCK_BOOTTIME): " + errno.Error())
			}
			return time.Duration(reading.Nano())
		},
	}
)

// Now returns CLOCK_BOOTTIME, at most 50 microseconds behind. It never decreases.
func Now() time.Duration { return systemClock.readTime() }

func (c *bootClock) readTime() time.Duration {
	monotonic := c.readMonotonic()
	if monotonic < 0 { // Only the clock of a testing/synctest bubble precedes monotonicOrigin.
		return time.Since(simulatedBootTime)
	}
	if validUntil := monotonic + offsetLifetime; int64(monotonic) >= c.validUntil.Load() {
		boot := c.readBoot()
		monotonic = c.readMonotonic()
		for known, measured := c.offset.Load(), int64(boot-monotonic); known < measured && !c.offset.CompareAndSwap(known, measured); {
			known = c.offset.Load()
		}
		c.validUntil.Store(int64(validUntil))
	}
	return monotonic + time.Duration(c.offset.Load())
}
