package server

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

const (
	monitorTimerSlack = time.Millisecond
	// defaultTimerSlack is that of Linux.
	defaultTimerSlack = 50 * time.Microsecond
)

// raiseTimerSlack lengthens the 20-microsecond sleeps with which the runtime's monitor thread watches a working process.
// They take a fifth of a node's CPU time (journal/commit-cycle.md). Without a privilege, that thread can be reached only
// together with all others, by a call that waits for each, so it must precede the node's disk I/O.
func raiseTimerSlack() {
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(monitorTimerSlack), 0); errno != syscall.ENOTSUP {
		return
	}
	// A program that was built with cgo needs CAP_SYS_NICE instead.
	paths, _ := filepath.Glob("/proc/self/task/*")
	for _, path := range paths {
		_ = os.WriteFile("/proc/"+filepath.Base(path)+"/timerslack_ns", []byte(strconv.Itoa(int(monitorTimerSlack))), 0)
	}
}

// sleepWithoutSlack undoes raiseTimerSlack for the calling thread, which is the one that usually waits for the timer.
func sleepWithoutSlack(duration time.Duration) {
	if duration > 0 {
		_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(defaultTimerSlack), 0)
		time.Sleep(duration)
	}
}
