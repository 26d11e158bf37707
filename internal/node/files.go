package node

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/table"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/quarantine"
	"github.com/pinecrest-freight/salvor/internal/vfs"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

const (
	// fileCheckInterval is the period at which a node opens its files. Open descriptors and caches would otherwise hide
	// a local error until the file is needed.
	fileCheckInterval = 2 * time.Second
	// fileCheckTableCount is the number of tables after which a periodic check leaves the rest to the next one.
	fileCheckTableCount = 256
	// writeErrorLifetime is how long a failed write counts as a local error. Its retries renew it.
	writeErrorLifetime = 3 * logRetryInterval
)

// fileState tracks whether the node can use its files.
type fileState struct {
	// identityWaiters awaits the next write of the identity.
	identityWaiters []func()

	// checkErr is the result of the last check.
	checkErr error
	// checkWaiters awaits the next check, which then covers every table.
	checkWaiters []func()
	isChecking   bool
	// checkAt is 0 until the first check. nextReplica is the index at which the next periodic one starts.
	checkAt     time.Duration
	nextReplica int

	writeErr      error
	writeErrUntil time.Duration

	formerCopies formerCopyState
}

// isLocalError reports whether err needs an operator, and says nothing about the data. Bad sectors, a full disk and
// exhaustion have their own handling.
func isLocalError(err error) bool {
	return err != nil && !vfs.IsExhausted(err) && !vfs.IsBadSector(err) && !vfs.IsFull(err) && !errors.Is(err, wal.ErrNoSpace)
}

// getLocalError returns the error that keeps the node from holding roles, or nil.
func (n *Node) getLocalError() error {
	return cmp.Or(n.files.checkErr, n.files.writeErr, n.env.Tables.GetLocalError())
}

// noteWriteError takes the failure of a write that the node will retry.
func (n *Node) noteWriteError(err error) {
	if isLocalError(err) {
		n.files.writeErr, n.files.writeErrUntil = err, n.driver.Now()+writeErrorLifetime
	}
}

// checkAllFiles calls done once getLocalError reflects every file.
func (n *Node) checkAllFiles(done func()) {
	n.files.checkWaiters = append(n.files.checkWaiters, done)
	n.tickFiles(n.driver.Now())
}

// tickFiles starts a check when one is due.
func (n *Node) tickFiles(now time.Duration) {
	state := &n.files
	if now >= state.writeErrUntil {
		state.writeErr = nil
	}
	waiters := state.checkWaiters
	if state.isChecking || now < state.checkAt && len(waiters) == 0 {
		return
	}
	replicas := n.selectCheckedReplicas(state.checkAt == 0 || state.checkErr != nil || len(waiters) > 0)
	state.isChecking, state.checkWaiters = true, nil
	var result fileCheck
	n.driver.Go(func() { result = n.checkFiles(replicas) }, func() {
		state.isChecking, state.checkAt = false, n.driver.Now()+fileCheckInterval
		n.handleFileCheck(&result)
		for _, done := range waiters {
			done()
		}
	})
}

// selectCheckedReplicas returns the partitions whose tables the next check opens.
func (n *Node) selectCheckedReplicas(all bool) (partitions []proto.PartitionID) {
	state := &n.files
	for tableCount := 0; len(partitions) < len(n.replicas) && (all || tableCount < fileCheckTableCount); state.nextReplica++ {
		r := n.replicas[state.nextReplica%len(n.replicas)]
		partitions, tableCount = append(partitions, r.GetPartition()), tableCount+len(r.GetManifest().Files)
	}
	return partitions
}

// fileCheck is the result of checkFiles.
type fileCheck struct {
	// err is the first failure, and logErr that of the log.
	err, logErr   error
	lacksIdentity bool
	// lackingTables lists the partitions of which a table has been deleted.
	lackingTables []proto.PartitionID
}

// checkFiles opens the node's files for writing, and writes nothing. It runs off the event loop.
func (n *Node) checkFiles(partitions []proto.PartitionID) (result fileCheck) {
	fileSystem := n.options.FS
	open := func(name string) (isMissing bool) {
		file, err := fileSystem.Open(name)
		if isMissing = errors.Is(err, fs.ErrNotExist); err == nil {
			err = file.Close()
		} else if isMissing && path.Dir(name) == "." {
			_, err = fileSystem.List(".")
		} else if isMissing {
			err = nil
		}
		result.err = cmp.Or(result.err, err)
		return isMissing
	}
	result.lacksIdentity = open(identityFile)
	_, quarantineErr := quarantine.List(fileSystem)
	result.logErr = n.log.CheckFiles()
	result.err = cmp.Or(result.err, result.logErr, quarantineErr)
	for _, partition := range partitions {
		keys := n.store.ListFiles(partition)
		slices.SortFunc(keys, table.FileKey.Compare)
		for _, key := range keys {
			isComplete := func() bool { return n.store.GetPresence(key) == proto.FileComplete }
			if result.err == nil && isComplete() && open(key.GetPath(true)) && isComplete() {
				result.lackingTables = append(result.lackingTables, partition)
			}
		}
	}
	return result
}

func (n *Node) handleFileCheck(result *fileCheck) {
	state := &n.files
	if result.err != nil && !isLocalError(result.err) {
		return // The check has shown nothing.
	}
	// The log's records are all in memory, so a rewrite replaces a file that was deleted or truncated.
	n.log.damaged = n.log.damaged || isLocalError(result.logErr) && !errors.Is(result.logErr, fs.ErrPermission)
	if result.err != nil && state.checkErr == nil {
		n.options.Logger.Error("the node holds no role until this local error ends", "error", result.err)
	} else if result.err == nil && state.checkErr != nil {
		n.options.Logger.Info("the local error has ended", "error", state.checkErr)
	}
	if state.checkErr = result.err; result.err != nil || !n.isActive() {
		return
	}
	if result.lacksIdentity {
		n.writeIdentity(func() {})
	}
	for _, partition := range result.lackingTables {
		if r := n.byPartition[partition]; r != nil {
			n.scheduleScrub(r)
		}
	}
}
