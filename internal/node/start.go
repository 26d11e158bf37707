package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/table"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/vfs"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

// AcceptFile is the file that an operator creates in a data directory whose lost files cannot be put back. The next
// start goes on without them, and removes it.
const AcceptFile = "accept-lost-files"

// Start replays the node's log and begins its registration. It blocks until the log has been read. If files have been
// deleted, truncated or replaced, it fails and changes nothing, so that putting them back loses nothing.
func Start(driver Driver, options Options) (*Node, error) {
	started := driver.GetWallTime()
	names, err := options.FS.List(".")
	if err != nil {
		return nil, err
	}
	acceptsLoss := slices.Contains(names, AcceptFile)
	stored, isMissing, err := findIdentity(options.FS, options.Logger)
	if err != nil {
		return nil, err
	}
	if isMissing && !acceptsLoss {
		err = checkEmpty(options.FS)
	}
	if err := cmp.Or(err, checkOwner(&stored, &options), options.applyDefinition(stored.Definition)); err != nil {
		return nil, err
	}
	n, err := openNode(driver, options, stored, acceptsLoss)
	if err != nil {
		return nil, err
	}
	if acceptsLoss {
		if err := errors.Join(options.FS.Remove(AcceptFile), options.FS.SyncDirectory(".")); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	if identity := &n.identity; identity.unidentifiedLoss || identity.current.LastRun != identity.stored.Run {
		options.Logger.Error("the log has lost records, so the node is no witness of a partition until it has caught up",
			"last_record", n.log.durable, "expected_record", expectLog(&identity.stored, options.Mark).MinLastLSN)
	}
	n.identity.startup = proto.Startup{Started: started, Replayed: driver.GetWallTime()}
	n.beginRegistration()
	return n, nil
}

// openNode is loadNode for a node that is to run.
func openNode(driver Driver, options Options, stored proto.Identity, acceptsLoss bool) (*Node, error) {
	logOptions := wal.Options{
		MaxSize: int64(options.Settings.LogSize), NewID: uint64(options.NewRun),
		Expected: expectLog(&stored, options.Mark), AcceptLoss: acceptsLoss,
	}
	openLog := func(visit func(wal.Record) error) (*wal.Log, wal.Replay, error) {
		return wal.Open(options.FS, logOptions, visit)
	}
	n, err := loadNode(driver, options, stored, openLog)
	loss, isLoss := errors.AsType[*wal.LossError](err)
	if !isLoss {
		return n, err
	}
	// A log that is only too short may be the work of a bad disk, which no operator can undo.
	minLastLSN := logOptions.Expected.MinLastLSN
	logOptions.Expected = ignoreEnd(logOptions.Expected)
	logged, replay, err := scanLog(options.FS, logOptions.Expected)
	switch {
	case err != nil:
		return nil, err
	case replay.Loss != nil:
		return nil, newLostFileError(loss)
	case isOlderLog(&stored, &logged, replay, minLastLSN):
		return nil, newLostFileError(fmt.Errorf("the files in log/ are older than the identity file: %w", loss))
	default:
		return loadNode(driver, options, stored, openLog)
	}
}

// ignoreEnd returns what expected says about the log's files, without the end of its records.
func ignoreEnd(expected wal.Expectation) wal.Expectation {
	return wal.Expectation{ID: expected.ID, MustExist: expected.MustExist}
}

// isOlderLog reports whether a log that ends before minLastLSN was replaced by an earlier version. It has no bad sector,
// and yet lacks more than its last frame. A disk that loses its newest writes would have lost the identity's first.
func isOlderLog(stored, logged *proto.Identity, replay wal.Replay, minLastLSN wal.LSN) bool {
	hasRecords := logged.Version != 0 || replay.LastLSN > 0 && !replay.UnidentifiedLoss
	isComplete := replay.LastLSN >= minLastLSN && !replay.UnidentifiedLoss
	if !hasRecords || isComplete || replay.BadSectorFound || isRestored(stored, logged, replay) {
		return false
	}
	hasFrameAfterEnd := stored.Stopped && stored.Version > oldestFormatVersion
	lacksRun := stored.LoggedRun != 0 && logged.Run != stored.LoggedRun && logged.RunCount < stored.RunCount
	return hasFrameAfterEnd || lacksRun || replay.UnidentifiedLoss && replay.LastLSN < minLastLSN
}

// checkEmpty refuses a directory that has no identity, and holds data.
func checkEmpty(fileSystem vfs.FS) error {
	_, replay, err := scanLog(fileSystem, wal.Expectation{})
	if err != nil {
		return err
	}
	store, err := table.Open(vfs.NewReadOnly(fileSystem), table.Options{CacheSize: 1})
	if err != nil {
		return err
	}
	defer store.Close()
	if replay.LastLSN > 0 || replay.Loss != nil || store.GetCompleteBytes() > 0 {
		return newLostFileError(fmt.Errorf("the file %q is missing, and log/ or tables/ holds data", identityFile))
	}
	return nil
}

func newLostFileError(cause error) error {
	return fmt.Errorf("%w. Nothing was changed: put the files back, and start the node again. If they are gone, create the empty file "+
		"%q in the data directory; the node then supplies what it still holds, and proves nothing until it has caught up",
		cause, AcceptFile)
}
