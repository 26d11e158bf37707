package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// diskFindings is what one reading of a data directory shows.
type diskFindings struct {
	// stored is the content of the identity file. It is zero if identityErr is set, which matches fs.ErrNotExist or vfs.ErrCorrupt.
	stored      model.Identity
	identityErr error
	// expected is what stored and the mark prove about the log.
	expected wal.Expectation
	// logged is the newest identity in the log, or zero.
	logged           model.Identity
	log              wal.Replay
	highestTailEpoch uint64
	hasTables        bool
}

// diskState is the verdict on a data directory. The table "Lost files" in docs/reference/node-files.md describes each.
type diskState uint8

const (
	// diskIntact continues its generation. Whether its tail is verified is deriveIdentity's decision.
	diskIntact diskState = iota
	// diskDamaged continues its generation, and is no witness: bad sectors have taken records that it cannot identify.
	diskDamaged
	// diskNew has no identity, and starts a new generation.
	diskNew
	// diskShort has a log that ends early. A bad disk can cause that, which no operator can undo, so it starts a new generation.
	diskShort
	// The last three states need an operator to put files back, or to accept their loss.
	diskLostLogFiles
	diskOlderLog
	diskLostIdentity
)

// readIdentityFile returns findings with stored or identityErr.
func readIdentityFile(fileSystem vfs.FS) (found diskFindings, err error) {
	found.stored, err = readIdentity(fileSystem)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrCorrupt) {
		return diskFindings{identityErr: err}, nil
	}
	return found, err
}

// matchLogToIdentity corrects a scan that relied on an identity file of another run than the log's. A marker or a mark
// shows only where its own run ended, and only that run's records can reach it.
func (f *diskFindings) matchLogToIdentity(scan *wal.Scan, mark HighWaterMark) {
	if identity := f.getIdentity(); identity != &f.stored {
		f.expected = expectLog(identity, mark)
		scan.ReplaceExpectation(f.expected)
	} else if f.lacksLoggedRun() && scan.Shortfall == nil && !scan.UnidentifiedLoss {
		scan.DeclareLoss("the files in log/ are older than the identity file, whose last run they lack")
	}
	f.log = scan.Replay
}

// lacksLoggedRun reports whether the log lacks the newest run that the identity file knows it to have had.
func (f *diskFindings) lacksLoggedRun() bool {
	stored, logged := &f.stored, &f.logged
	return stored.LoggedRun != 0 && logged.Run != stored.LoggedRun && logged.Run != stored.Run && logged.RunCount <= stored.RunCount
}

// classifyDisk is the decision table of a start. The first matching row applies.
func (f *diskFindings) classifyDisk(mark HighWaterMark) diskState {
	switch identity := f.getIdentity(); {
	case identity.Version == 0 && errors.Is(f.identityErr, fs.ErrNotExist) && (f.log.LastLSN > 0 || f.hasTables):
		return diskLostIdentity
	case f.log.Loss != nil:
		return diskLostLogFiles
	case identity.Version == 0:
		return diskNew
	case f.isLogOlder():
		return diskOlderLog
	case f.log.LastLSN < expectLog(identity, mark).MinLastLSN:
		return diskShort
	case f.log.UnidentifiedLoss:
		return diskDamaged
	default:
		return diskIntact
	}
}

// getIdentity returns the identity that belongs to the log.
func (f *diskFindings) getIdentity() *model.Identity {
	switch {
	case f.isLogRestored():
		restored := f.logged
		restored.Stopped, restored.LastLSN = true, f.stored.ShortLSN
		return &restored
	case f.logged.RunCount > f.stored.RunCount: // The file is older than the log, or unusable.
		return &f.logged
	default:
		return &f.stored
	}
}

// isLogRestored reports whether the log is again the one whose end an earlier start found to be missing.
func (f *diskFindings) isLogRestored() bool {
	return f.stored.ShortRun != 0 && f.logged.Run == f.stored.ShortRun && f.log.LastLSN >= wal.LSN(f.stored.ShortLSN) && !f.log.UnidentifiedLoss
}

// isLogOlder reports whether a log that ends early was replaced by an earlier version. It has no bad sector, and yet lacks
// more than its last frame. A disk that loses its newest writes would have lost the identity's first.
func (f *diskFindings) isLogOlder() bool {
	stored, log := &f.stored, &f.log
	hasRecords := f.logged.Version != 0 || log.LastLSN > 0 && !log.UnidentifiedLoss
	if log.Shortfall == nil || !hasRecords || log.BadSectorFound || f.isLogRestored() {
		return false
	}
	hasFrameAfterEnd := stored.Stopped && stored.Registered && stored.Version > oldestFormatVersion
	return hasFrameAfterEnd || f.lacksLoggedRun() || log.UnidentifiedLoss && log.LastLSN < f.expected.MinLastLSN
}

// explainRefusal returns why a disk in state needs an operator, or nil.
func (f *diskFindings) explainRefusal(state diskState) error {
	switch state {
	case diskLostLogFiles:
		return f.log.Loss
	case diskOlderLog:
		return fmt.Errorf("the files in log/ are older than the identity file: %w", f.log.Shortfall)
	case diskLostIdentity:
		return fmt.Errorf("the file %q is missing, and log/ or tables/ holds data", identityFile)
	default:
		return nil
	}
}

// logDamage logs what a start has found wrong with a disk that it did not refuse.
func (f *diskFindings) logDamage(state diskState, logger *slog.Logger) {
	switch {
	case f.isLogRestored():
		logger.Info("the missing end of the log has been put back, so the node takes its identity from the log")
	case f.logged.RunCount > f.stored.RunCount:
		logger.Error("the identity file is unusable or older than the log, so the node takes its identity from the log", "error", f.identityErr)
	case errors.Is(f.identityErr, vfs.ErrCorrupt):
		logger.Error("both copies of the identity are corrupt, so the node starts a new generation")
	}
	if state != diskIntact && state != diskNew {
		logger.Error("the log has lost records, so the node is no witness of a partition until it has caught up",
			"last_record", f.log.LastLSN, "expected_record", f.expected.MinLastLSN)
	}
}
