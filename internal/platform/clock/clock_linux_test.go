package clock

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func readSystemClock(t *testing.T, id int32) time.Duration {
	var reading unix.Timespec
	require.NoError(t, unix.ClockGettime(id, &reading))
	return time.Duration(reading.Nano())
}

// A time namespace with a CLOCK_BOOTTIME offset has the clocks of a host that was suspended for that long.
func TestIncident42ClockCountsSuspension(t *testing.T) {
	const childVariable = "SALVOR_TEST_TIME_NAMESPACE"
	if os.Getenv(childVariable) != "" {
		before, reading, after := readSystemClock(t, unix.CLOCK_BOOTTIME), Now(), readSystemClock(t, unix.CLOCK_BOOTTIME)
		require.True(t, before-offsetLifetime <= reading && reading <= after, "reading %v is outside [%v, %v]", reading, before, after)
		require.Greater(t, reading-readSystemClock(t, unix.CLOCK_MONOTONIC), 23*time.Hour)
		return
	}
	arguments := []string{"--user", "--map-root-user", "--time", "--boottime", "86400", "--fork"}
	if output, err := exec.CommandContext(t.Context(), "unshare", append(arguments, "true")...).CombinedOutput(); err != nil {
		t.Skipf("cannot create a time namespace: %v: %s", err, output)
	}
	child := exec.CommandContext(t.Context(), "unshare", append(arguments, os.Args[0], "-test.run=^"+t.Name()+"$")...)
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestCachedOffsetFollowsSuspension(t *testing.T) {
	var monotonic, suspended time.Duration
	bootReadCount := 0
	c := bootClock{
		readMonotonic: func() time.Duration { return monotonic },
		readBoot: func() time.Duration {
			bootReadCount++
			return monotonic + suspended
		},
	}
	for ; monotonic < offsetLifetime; monotonic += time.Microsecond {
		require.Equal(t, monotonic, c.readTime())
	}
	require.Equal(t, 1, bootReadCount)
	suspended = time.Hour
	require.Equal(t, monotonic+time.Hour, c.readTime())
}

func TestStopwatchStartsAtZero(t *testing.T) {
	before := Now()
	elapsed := Start().Now()
	require.True(t, 0 <= elapsed && elapsed <= Now()-before, "elapsed is %v", elapsed)
}

func BenchmarkNow(b *testing.B) {
	b.Run("boot", func(b *testing.B) {
		for b.Loop() {
			Now()
		}
	})
	b.Run("system-call", func(b *testing.B) {
		var reading unix.Timespec
		for b.Loop() {
			_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading)
		}
	})
	b.Run("monotonic", func(b *testing.B) {
		for start := time.Now(); b.Loop(); {
			_ = time.Since(start)
		}
	})
}
