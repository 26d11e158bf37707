// Package simtest configures the test process of a package of simulations. TestMain calls its functions.
package simtest

import (
	"flag"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
)

const (
	lowestPriority       = 19
	ballastSizePerThread = 16 << 20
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
	flag.Parse()
	isExplicit := false
	flag.Visit(func(set *flag.Flag) { isExplicit = isExplicit || set.Name == flagName || set.Name == "test.run" })
	if isExplicit {
		return
	}
	if err := flag.Set(flagName, sampleValue); err != nil {
		panic(err)
	}
}
