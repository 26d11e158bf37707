package local

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Start launches the targets that are not running, and returns without waiting for them to serve.
func (c *Cluster) Start(targets ...string) error {
	return c.applyToTargets(targets, func(names []string) error {
		defer suspendGarbageCollection()()
		return RunForEach(names, c.launchIfExited)
	})
}

// StartRestored is Start, and declares the data directories of the metadata members among targets to be old images.
func (c *Cluster) StartRestored(targets ...string) error {
	restored := *c
	restored.declaresRestore = true
	return restored.Start(targets...)
}

var collectorMutex sync.Mutex

// suspendGarbageCollection turns the collector off until resume is called. A thread in vfork cannot be
// preempted, so each collection would stop all launches until the slowest one ends (journal/local-launcher.md).
func suspendGarbageCollection() (resume func()) {
	collectorMutex.Lock()
	percent := debug.SetGCPercent(-1)
	return func() {
		debug.SetGCPercent(percent)
		collectorMutex.Unlock()
	}
}

func (c *Cluster) launchIfExited(name string) error {
	if running, err := c.findProcess(name); running != nil || err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(c.directory, name), 0o755); err != nil {
		return err
	}
	launched := make(chan error)
	getLaunchQueue() <- func() { launched <- c.launchProcess(name) }
	return <-launched
}

// getLaunchQueue returns a channel whose functions run on threads that never exit. The kernel sends the
// parent-death signal when the thread that forked exits, and not only when its process does.
var getLaunchQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	for range runtime.GOMAXPROCS(0) {
		go func() {
			runtime.LockOSThread()
			for launch := range queue {
				launch()
			}
		}()
	}
	return queue
})

// launchProcess keeps neither a descriptor nor a thread for the child, as os/exec would: readState reaps it.
func (c *Cluster) launchProcess(name string) error {
	input, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer input.Close()
	log, err := os.OpenFile(c.GetLogFile(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	arguments, environment := c.buildCommand(name)
	attributes := &syscall.SysProcAttr{Setsid: true} // A terminal's signals reach only the launcher.
	if c.foreground {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	// The child inherits the timer slack of this thread. Zero selects the default.
	var timerSlack time.Duration
	if c.isOversubscribedNode(name) {
		timerSlack = nodeTimerSlack
	}
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); err != nil {
		return fmt.Errorf("set the timer slack: %w", err)
	}
	pid, err := syscall.ForkExec(c.executable, arguments, &syscall.ProcAttr{
		Env:   environment,
		Files: []uintptr{input.Fd(), log.Fd(), log.Fd()},
		Sys:   attributes,
	})
	if err != nil {
		return fmt.Errorf("launch %s: %w", c.executable, err)
	}
	if c.isOversubscribedNode(name) {
		lowerPriority(pid)
	}
	if err := c.writePIDFile(name, pid); err != nil {
		return errors.Join(err, syscall.Kill(pid, syscall.SIGKILL))
	}
	return nil
}

const (
	// A cluster of more than maxSmallNodeCount nodes oversubscribes the cores (journal/mass-recovery.md).
	maxSmallNodeCount = 64
	// nodeNiceness keeps whole cores for the metadata leader and the clients while the nodes are busy.
	nodeNiceness = 15
	// nodeTimerSlack slows the Go runtime's monitor thread, which otherwise wakes every 20 µs in each busy node.
	nodeTimerSlack = time.Millisecond
)

func (c *Cluster) isOversubscribedNode(name string) bool {
	_, isNode := c.Config.FindNode(name)
	return isNode && len(c.Config.Nodes) > maxSmallNodeCount
}

// lowerPriority lowers the priority of a process and of its scheduler autogroup. A refusal only costs speed.
func lowerPriority(pid int) {
	_ = syscall.Setpriority(syscall.PRIO_PGRP, pid, nodeNiceness)
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), fmt.Append(nil, nodeNiceness), 0)
}

func (c *Cluster) buildCommand(name string) (arguments, environment []string) {
	arguments, environment = []string{c.executable, "meta"}, os.Environ()
	_, isNode := c.Config.FindNode(name)
	if isNode {
		arguments[1] = "node"
	}
	arguments = append(arguments, "--cluster", c.GetClusterFile(), "--name", name,
		"--data-dir", c.GetDataDirectory(name), "--fault-dir", c.getFaultDirectory(name))
	if isNode {
		arguments = append(arguments, "--shared-memory-dir", c.getSharedMemoryDirectory(name))
		environment = slices.DeleteFunc(environment, func(variable string) bool { return strings.HasPrefix(variable, "GOMAXPROCS=") })
		threadCount := max(2, runtime.GOMAXPROCS(0)/len(c.Config.Nodes))
		if c.isOversubscribedNode(name) {
			threadCount = 1 // A second thread would be woken for each message, and find no idle core.
		}
		environment = append(environment, fmt.Sprintf("GOMAXPROCS=%d", threadCount))
	} else if c.declaresRestore {
		arguments = append(arguments, "--restored")
	}
	if os.Getenv("SALVOR_PROFILE") != "" {
		arguments = append(arguments, "--cpu-profile", filepath.Join(c.directory, name, "cpu.prof"))
	}
	return arguments, environment
}
