package wal

import (
	"fmt"
	"syscall"
)

var errSuspended = fmt.Errorf("%w: it is suspended: %w", ErrNoSpace, syscall.ENOSPC)

// Suspend makes the log behave as on a full disk until Resume: it keeps appended records, and writes none.
func (l *Log) Suspend() { l.setSuspended(true) }

// Resume undoes Suspend.
func (l *Log) Resume() { l.setSuspended(false) }

func (l *Log) setSuspended(isSuspended bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSuspended = isSuspended
}

// refusesWrites requires l.mutex.
func (l *Log) refusesWrites() bool { return l.isSuspended || l.pendingRepair != nil }

// FinishOpen repeats the writes for which Open found no space, if any. After it has succeeded, every visited record is prepared.
// It has one caller at a time.
func (l *Log) FinishOpen() error {
	if !l.isOpenUnfinished() {
		return nil
	}
	l.allocationMutex.Lock()
	defer l.allocationMutex.Unlock()
	if err := l.pendingRepair(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pendingRepair = nil
	return nil
}

func (l *Log) isOpenUnfinished() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pendingRepair != nil
}
