// Package simtest configures the test process of a package of simulations.
package simtest

import (
	"flag"
	"hash/crc32"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
	"testing"
)

const (
	lowestPriority       = 19
	ballastSizePerThread = 16 << 20
	minFullCoreCount     = 4
)

// ballast raises the heap size at which a collection starts. It is never touched, so it takes no physical memory.
var ballast []byte //nolint:unused // It only has to stay reachable.

// ConfigureProcess discards logs, tunes the garbage collector, and yields the CPU to tests that have real timeouts.
func ConfigureProcess() {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	// A simulation allocates much and keeps little, so frequent collections would serialize the threads.
	ballast = make([]byte, runtime.GOMAXPROCS(0)*ballastSizePerThread)
	debug.SetGCPercent(200)
	// With fewer cores, the other packages could occupy all of them until this one exceeds Go's default timeout.
	if runtime.GOMAXPROCS(0) >= 8 {
		lowerPriority()
	}
}

func lowerPriority() {
	// On Linux each thread has its own priority, which new threads inherit.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, threadID, lowestPriority) // The thread may have ended.
	}
}

// UseSample sets the flag flagName to sampleValue, unless the command line sets that flag or selects tests with -run.
func UseSample(flagName, sampleValue string) {
	if isFlagSet(flagName) || isFlagSet("test.run") {
		return
	}
	if err := flag.Set(flagName, sampleValue); err != nil {
		panic(err)
	}
}

// SkipOnSmallMachine skips two thirds of the tests, selected by name, if there are fewer than minFullCoreCount cores and no -run.
// All of them would exceed Go's default timeout there.
func SkipOnSmallMachine(t *testing.T) {
	if runtime.GOMAXPROCS(0) < minFullCoreCount && !isFlagSet("test.run") && crc32.ChecksumIEEE([]byte(t.Name()))%3 != 0 {
		t.Skip("not in the sample of a machine with few cores; -run . selects every test")
	}
}

func isFlagSet(flagName string) (isSet bool) {
	if !flag.Parsed() {
		flag.Parse()
	}
	flag.Visit(func(set *flag.Flag) { isSet = isSet || set.Name == flagName })
	return isSet
}
