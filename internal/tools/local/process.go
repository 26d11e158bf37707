package local

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// signalTimeout bounds the wait for a signal's effect. It includes a graceful shutdown.
const signalTimeout = 30 * time.Second

type processState int

const (
	stateExited processState = iota
	stateRunning
	stateStopped
)

// process identifies one run. With the start time and the boot ID, a reused PID is never mistaken for it.
type process struct {
	name      string
	pid       int
	startTime string
}

var readBootID = sync.OnceValues(func() (string, error) {
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(text)), err
})

// readProcessStatus returns the state and the start time of whichever process has the PID.
func readProcessStatus(pid int) (state processState, startTime string, err error) {
	text, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) {
		return stateExited, "", nil
	} else if err != nil {
		return stateExited, "", err
	}
	// The command name can contain any character. The indexes count from the field after it.
	const stateIndex, threadCountIndex, startTimeIndex = 0, 17, 19
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	switch fields[stateIndex] {
	case "T", "t":
		return stateStopped, fields[startTimeIndex], nil
	case "Z", "X":
		// While a zombie has other threads, it still holds its files and may complete a write.
		if threadCount := fields[threadCountIndex]; threadCount == "0" || threadCount == "1" {
			return stateExited, fields[startTimeIndex], nil
		}
	}
	return stateRunning, fields[startTimeIndex], nil
}

// readState returns the state of the process, and reaps it if it is an exited child of this one.
func (p process) readState() (processState, error) {
	state, startTime, err := readProcessStatus(p.pid)
	if startTime != p.startTime {
		return stateExited, err
	}
	if state == stateExited {
		_, _ = syscall.Wait4(p.pid, nil, syscall.WNOHANG, nil) // Fails if another process is the parent.
	}
	return state, err
}

// writePIDFile records a child that has not been reaped.
func (c *Cluster) writePIDFile(name string, pid int) error {
	bootID, err := readBootID()
	if err != nil {
		return err
	}
	_, startTime, err := readProcessStatus(pid)
	if err != nil {
		return err
	}
	return os.WriteFile(c.getPIDFile(name), fmt.Appendln(nil, pid, startTime, bootID), 0o644)
}

// findProcess returns the named process, or nil if it has exited.
func (c *Cluster) findProcess(name string) (*process, error) {
	bootID, err := readBootID()
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(c.getPIDFile(name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	found, recordedBootID := process{name: name}, ""
	if _, err := fmt.Sscan(string(text), &found.pid, &found.startTime, &recordedBootID); err != nil || recordedBootID != bootID {
		return nil, nil
	}
	if state, err := found.readState(); err != nil || state == stateExited {
		return nil, err
	}
	return &found, nil
}

// findProcesses returns those of the named processes that have not exited, and the names of the others.
func (c *Cluster) findProcesses(names []string) (processes []process, exited []string, err error) {
	for _, name := range names {
		switch found, err := c.findProcess(name); {
		case err != nil:
			return nil, nil, err
		case found == nil:
			exited = append(exited, name)
		default:
			processes = append(processes, *found)
		}
	}
	return processes, exited, nil
}

// sendSignal signals processes in one pass with no other system call, so that they receive it together.
func sendSignal(processes []process, signal syscall.Signal) error {
	var failures []error
	for _, process := range processes {
		if err := syscall.Kill(process.pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			failures = append(failures, fmt.Errorf("signal %s (PID %d): %w", process.name, process.pid, err))
		}
	}
	return errors.Join(failures...)
}

// signalAndWait signals processes, and waits until each is in the expected state or has exited.
func signalAndWait(processes []process, signal syscall.Signal, expected processState) error {
	if err := sendSignal(processes, signal); err != nil {
		return err
	}
	deadline := time.Now().Add(signalTimeout)
	var late []string
	for _, process := range processes {
		for {
			state, err := process.readState()
			if err != nil {
				return err
			}
			if state == expected || state == stateExited {
				break
			}
			if time.Now().After(deadline) {
				late = append(late, process.name)
				break
			}
			time.Sleep(time.Millisecond)
		}
	}
	if len(late) > 0 {
		return fmt.Errorf("%s did not respond to a signal within %s", strings.Join(late, ", "), signalTimeout)
	}
	return nil
}
