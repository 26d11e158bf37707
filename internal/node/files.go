package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	// fileCheckInterval is the period at which a node opens its files, besides the tables. Open descriptors and caches would otherwise hide
	// a local error until the file is needed.
	fileCheckInterval = 2 * time.Second
	// writeErrorLifetime is how long a failed write counts as a local error. Its retries renew it.
	writeErrorLifetime = 3 * logRetryInterval
)

// fileState tracks whether the node can use its files.
type fileState struct {
	// identityWaiters awaits the next write of the identity.
	identityWaiters []func()
	// syncedDefinition is the definition in the identity that this run last stored, or nil.
	syncedDefinition *model.Definition

	// checkErr is the result of the last check.
	checkErr error
	// checkWaiters awaits the next check.
	checkWaiters []func()
	isChecking   bool
	checkAt      time.Duration
	// stalledTickCount counts the ticks of the running check since a group commit or one of its reads last finished.
	// Invariant: it measures one read, or those of the catalog's two copies, however many files the check reads.
	stalledTickCount int
	// hasFinishedRead is set by the running check, and cleared by each tick.
	hasFinishedRead atomic.Bool
	// isCheckOverdue is set fileCheckInterval after checkStartedAt. The check then leaves the remaining log files to the
	// next one, because tasks, the log's reclamation and a stop wait for it.
	isCheckOverdue atomic.Bool
	checkStartedAt time.Duration

	reserve startReserve
	// lacksReserve is set while the disk has no space for the reserve file.
	lacksReserve bool
	// readOnly is nil in an ordinary run.
	readOnly *readOnlyRun

	// writeErr is a local error, or a lack of descriptors or memory.
	writeErr      error
	writeErrUntil time.Duration
	isErrorLogged bool

	formerCopies formerCopyState
}

// isLocalError reports whether err needs an operator, and says nothing about the data. Bad sectors, a full disk and
// exhaustion have their own handling.
func isLocalError(err error) bool {
	return err != nil && !vfs.IsExhausted(err) && !vfs.IsBadSector(err) && !vfs.IsFull(err)
}

// getLocalError returns the error that keeps the node from holding roles, or nil.
func (n *Node) getLocalError() error {
	if n.IsReadOnly() {
		return n.files.readOnly.cause
	}
	writeErr := n.files.writeErr
	if !isLocalError(writeErr) {
		writeErr = nil
	}
	return cmp.Or(n.files.checkErr, writeErr, n.heldLog.getSummary().LocalErr, n.env.Tables.GetLocalError())
}

// noteWriteError takes the failure of a write that the node will retry. After EIO no retry proves anything.
func (n *Node) noteWriteError(err error) {
	if errors.Is(err, syscall.EIO) {
		n.exitRun(fmt.Errorf("the disk is out of service: %w", err))
	} else if isLocalError(err) || vfs.IsExhausted(err) {
		n.files.writeErr, n.files.writeErrUntil = err, n.driver.Now()+writeErrorLifetime
	}
}

// runAfterFileCheck calls done once getLocalError is up to date.
func (n *Node) runAfterFileCheck(done func()) {
	n.files.checkWaiters = append(n.files.checkWaiters, done)
	n.tickFiles(n.driver.Now())
}

// tickFiles starts a check when one is due.
func (n *Node) tickFiles(now time.Duration) {
	state := &n.files
	if now >= state.writeErrUntil {
		state.writeErr = nil
	}
	if err := n.env.Tables.GetLocalError(); errors.Is(err, syscall.EIO) {
		n.noteWriteError(err)
	}
	n.logLocalError()
	if state.isChecking {
		state.stalledTickCount++
	}
	if state.hasFinishedRead.Swap(false) {
		state.stalledTickCount = 0
	}
	state.isCheckOverdue.Store(state.isChecking && now >= state.checkStartedAt+fileCheckInterval)
	waiters := state.checkWaiters
	if state.isChecking || now < state.checkAt && len(waiters) == 0 {
		return
	}
	state.isChecking, state.checkStartedAt, state.checkWaiters = true, now, nil
	var result fileCheck
	releasesReserve := n.quarantine.lacksSpace && len(n.quarantine.queue) > 0
	n.driver.Go(func() { result = n.checkFiles(releasesReserve) }, func() {
		state.isChecking, state.stalledTickCount, state.checkAt = false, 0, n.driver.Now()+fileCheckInterval
		n.handleFileCheck(result)
		for _, done := range waiters {
			done()
		}
	})
}

// fileCheck is the result of checkFiles.
type fileCheck struct {
	// err is the first failure.
	err                                       error
	lacksIdentity, lacksLogFile, lacksReserve bool
	// restoreErr is the failure to replace the log's catalog, a spare or the reserve file.
	restoreErr error
}

// checkFiles opens the node's files for writing, and replaces those that hold no record. It runs off the event loop.
func (n *Node) checkFiles(releasesReserve bool) (result fileCheck) {
	file, identityErr := n.options.FS.Open(identityFile)
	if result.lacksIdentity = errors.Is(identityErr, fs.ErrNotExist); result.lacksIdentity {
		_, identityErr = n.options.FS.List(".")
	} else if identityErr == nil {
		// A node that only serves reads has no other way to find its device stalled. The result does not matter.
		_, _ = file.ReadDeviceAt(vfs.NewAlignedBuffer(vfs.SectorSize), 0)
		n.files.hasFinishedRead.Store(true)
		identityErr = file.Close()
	}
	_, quarantineErr := quarantine.List(n.options.FS)
	logErr := n.log.CheckFiles()
	result.restoreErr = n.log.RestoreCatalogAndSpares()
	if result.lacksReserve = releasesReserve; releasesReserve {
		n.emptyStartReserve()
	} else if !n.IsReadOnly() {
		lacksSpace, err := n.allocateStartReserve()
		result.lacksReserve, result.restoreErr = lacksSpace, cmp.Or(result.restoreErr, err)
	}
	result.lacksLogFile = identityErr == nil && isLocalError(logErr) && !errors.Is(logErr, fs.ErrPermission)
	result.lacksLogFile = result.lacksLogFile || logErr == nil && n.hasLostFrames()
	result.err = cmp.Or(identityErr, logErr, quarantineErr)
	return result
}

// hasLostFrames is the last step of checkFiles.
func (n *Node) hasLostFrames() bool {
	noteRead := func() { n.files.hasFinishedRead.Store(true) }
	noteRead() // That of the catalog.
	return n.log.HasLostFrames(noteRead, func() bool { return !n.files.isCheckOverdue.Load() })
}

func (n *Node) handleFileCheck(result fileCheck) {
	n.files.lacksReserve = result.lacksReserve
	n.noteWriteError(result.restoreErr)
	if result.err != nil && !isLocalError(result.err) {
		return // The check has shown nothing.
	}
	// After a repair the identity names a record that only the rewritten log has, in case the former files return, as on a remount.
	isRepaired := n.files.checkErr != nil
	n.files.checkErr = result.err
	// The log's records are all in memory, so a rewrite replaces a file that was deleted, truncated or overwritten.
	n.log.damaged = n.log.damaged || result.lacksLogFile
	lacksDefinition := n.files.syncedDefinition.GetRevision() != n.identity.current.Definition.GetRevision() && !n.identity.writing && n.HasSpace()
	if (result.lacksIdentity || lacksDefinition || isRepaired) && result.err == nil && n.isActive() {
		n.writeIdentity(func() {})
	}
}

// logLocalError logs the start and the end of a local error.
func (n *Node) logLocalError() {
	err := n.getLocalError()
	if err != nil && !n.files.isErrorLogged {
		n.options.Logger.Error("the node holds no role until this local error ends", "error", err)
	} else if err == nil && n.files.isErrorLogged {
		n.options.Logger.Info("the local error has ended")
	}
	n.files.isErrorLogged = err != nil
}
