package local

import (
	"errors"
	"os"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// ListRunning returns the names of the targets that have not exited, paused ones included.
func (c *Cluster) ListRunning(targets ...string) (running []string, err error) {
	err = c.applyToTargets(targets, func(names []string) error {
		processes, _, err := c.findProcesses(names)
		for _, process := range processes {
			running = append(running, process.name)
		}
		return err
	})
	return running, err
}

// Pause freezes the targets, and returns once they are frozen.
func (c *Cluster) Pause(targets ...string) error {
	return c.applyToTargets(targets, func(names []string) error {
		return c.signalProcesses(names, syscall.SIGSTOP, stateStopped)
	})
}

// Resume thaws the targets.
func (c *Cluster) Resume(targets ...string) error {
	return c.applyToTargets(targets, func(names []string) error {
		return c.signalProcesses(names, syscall.SIGCONT, stateRunning)
	})
}

// Kill sends SIGKILL to the targets, and returns once they have exited.
func (c *Cluster) Kill(targets ...string) error { return c.applyToTargets(targets, c.killProcesses) }

// Stop shuts the targets down gracefully, and returns once they have exited. A target that takes too long is
// killed, and reported in the error.
func (c *Cluster) Stop(targets ...string) error { return c.applyToTargets(targets, c.stopProcesses) }

// Down stops every process, and removes the cluster's shared memory. It keeps the data.
func (c *Cluster) Down() error {
	return c.applyToTargets([]string{TargetAll}, func(names []string) error {
		return errors.Join(c.stopProcesses(names), os.RemoveAll(config.GetSharedMemoryDirectory(c.Config.ID)))
	})
}

func (c *Cluster) signalProcesses(names []string, signal syscall.Signal, expected processState) error {
	processes, _, err := c.findProcesses(names)
	if err != nil {
		return err
	}
	return signalAndWait(processes, signal, expected)
}

// killProcesses freezes all processes before it kills any, so that none observes another's death.
func (c *Cluster) killProcesses(names []string) error {
	return errors.Join(
		c.signalProcesses(names, syscall.SIGSTOP, stateStopped),
		c.signalProcesses(names, syscall.SIGKILL, stateExited),
	)
}

// stopProcesses sends SIGTERM while all processes are frozen, so that each has it pending before any exits.
func (c *Cluster) stopProcesses(names []string) error {
	return errors.Join(
		c.signalProcesses(names, syscall.SIGSTOP, stateStopped),
		c.signalProcesses(names, syscall.SIGTERM, stateStopped),
		c.signalProcesses(names, syscall.SIGCONT, stateExited),
		c.signalProcesses(names, syscall.SIGKILL, stateExited),
	)
}
