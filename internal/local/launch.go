package local

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

// Start launches the targets that are not running, and returns without waiting for them to serve.
func (c *Cluster) Start(targets ...string) error {
	return c.applyToTargets(targets, func(names []string) error {
		return runInParallel(names, c.launchIfExited)
	})
}

func (c *Cluster) launchIfExited(name string) error {
	if running, err := c.findProcess(name); running != nil || err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(c.directory, name), 0o755); err != nil {
		return err
	}
	launched := make(chan error)
	go func() {
		// The kernel sends the parent-death signal when the parent thread exits, so that thread is kept.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		pid, err := c.launchProcess(name)
		if err != nil {
			launched <- err
			return
		}
		if err = c.writePIDFile(name, pid); err != nil {
			err = errors.Join(err, syscall.Kill(pid, syscall.SIGKILL))
		}
		launched <- err
		_, _ = syscall.Wait4(pid, nil, 0, nil) // Reaps the zombie. The exit status is in the process's log.
	}()
	return <-launched
}

// launchProcess uses syscall.ForkExec, because os/exec keeps one descriptor per child, which every later fork copies.
func (c *Cluster) launchProcess(name string) (pid int, err error) {
	input, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer input.Close()
	log, err := os.OpenFile(c.LogFile(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	arguments, environment := c.buildCommand(name)
	attributes := &syscall.SysProcAttr{Setsid: true} // A terminal's signals reach only the launcher.
	if c.foreground {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	pid, err = syscall.ForkExec(c.executable, arguments, &syscall.ProcAttr{
		Env:   environment,
		Files: []uintptr{input.Fd(), log.Fd(), log.Fd()},
		Sys:   attributes,
	})
	if err != nil {
		return 0, fmt.Errorf("launch %s: %w", c.executable, err)
	}
	return pid, nil
}

func (c *Cluster) buildCommand(name string) (arguments, environment []string) {
	arguments, environment = []string{c.executable, "meta"}, os.Environ()
	_, isNode := c.Config.FindNode(name)
	if isNode {
		arguments[1] = "node"
	}
	arguments = append(arguments, "--cluster", c.ClusterFile(), "--name", name,
		"--data-dir", c.DataDirectory(name), "--fault-dir", c.faultDirectory(name))
	if isNode {
		arguments = append(arguments, "--shared-memory-dir", c.sharedMemoryDirectory(name))
		environment = slices.DeleteFunc(environment, func(variable string) bool { return strings.HasPrefix(variable, "GOMAXPROCS=") })
		environment = append(environment, fmt.Sprintf("GOMAXPROCS=%d", max(2, runtime.GOMAXPROCS(0)/len(c.Config.Nodes))))
	}
	if os.Getenv("SALVOR_PROFILE") != "" {
		arguments = append(arguments, "--cpu-profile", filepath.Join(c.directory, name, "cpu.prof"))
	}
	return arguments, environment
}
