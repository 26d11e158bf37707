package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/vfs"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

const (
	identityFile = "identity"
	// formatVersion covers the identity file and the headers of log records.
	formatVersion = 2
	// oldestFormatVersion is the oldest version that this program reads.
	oldestFormatVersion = 1
)

// Mark holds the high-water mark of a node's log, in memory that survives a process crash and not a reboot. Each log
// has its own, so a start on another disk or an empty mount point does not erase it.
type Mark interface {
	// Load returns the stored mark of the log logID, or run 0 when this boot has none.
	Load(logID uint64) (proto.RunID, wal.LSN)
	Store(logID uint64, run proto.RunID, lsn wal.LSN)
}

// readIdentity returns the content of the identity file. The error matches fs.ErrNotExist or vfs.ErrCorrupt if it has none.
func readIdentity(fileSystem vfs.FS) (identity proto.Identity, err error) {
	data, _, err := vfs.ReadMirrored(fileSystem, identityFile)
	if err != nil {
		return identity, err
	}
	if err := proto.Decode(data, &identity); err != nil {
		return identity, fmt.Errorf("identity file: %w", err)
	}
	return identity, checkFormatVersion(&identity)
}

func checkFormatVersion(identity *proto.Identity) error {
	if identity.Version < oldestFormatVersion || identity.Version > formatVersion {
		return fmt.Errorf("the data directory has format version %d, and this program reads versions %d to %d",
			identity.Version, oldestFormatVersion, formatVersion)
	}
	return nil
}

// findIdentity returns the identity from its file or else from the log, or the zero Identity if neither has one.
// isMissing is then set, unless the file exists and is corrupt.
func findIdentity(fileSystem vfs.FS, logger *slog.Logger) (identity proto.Identity, isMissing bool, err error) {
	identity, fileErr := readIdentity(fileSystem)
	isMissing = errors.Is(fileErr, fs.ErrNotExist)
	if !isMissing && !errors.Is(fileErr, vfs.ErrCorrupt) {
		return identity, false, fileErr
	}
	logged, _, err := scanLog(fileSystem, wal.Expectation{})
	switch {
	case err != nil:
		return identity, false, err
	case logged.Version != 0:
		logger.Error("the identity file is unusable, so the node takes its identity from the log", "error", fileErr)
		return logged, false, nil
	case !isMissing:
		logger.Error("both copies of the identity are corrupt, so the node starts a new generation")
	}
	return identity, isMissing, nil
}

// expectLog returns what stored and mark prove about the log.
func expectLog(stored *proto.Identity, mark Mark) wal.Expectation {
	expected := wal.Expectation{
		ID: stored.LogID, MustExist: stored.Version != 0, MinLastLSN: wal.LSN(stored.LastLSN), IsEndKnown: stored.Stopped,
	}
	if run, lsn := mark.Load(stored.LogID); !stored.Stopped && run != 0 && (run == stored.Run || run == stored.LastRun) {
		// A mark below the identity's record is an older version of the mark.
		expected.MinLastLSN, expected.IsEndKnown = max(expected.MinLastLSN, lsn), lsn >= expected.MinLastLSN
	}
	return expected
}

// deriveIdentity returns a new run's identity. logged is the newest one in the log. Unless something other than the log
// shows where the log ended, it starts a new tail epoch, which leaves every replica unverified across all later restarts.
func deriveIdentity(stored, logged *proto.Identity, options *Options, replay wal.Replay, highestTailEpoch uint64) proto.Identity {
	identity := proto.Identity{
		Version: formatVersion, ClusterID: options.ClusterID, Name: options.Address.Name,
		LastRun: stored.Run, Run: options.NewRun, Generation: stored.Generation, TrustFsync: options.TrustFsync,
		TailEpoch: stored.TailEpoch, UnboundedEpoch: stored.UnboundedEpoch, Definition: stored.Definition,
		RunCount: stored.RunCount + 1, LoggedRun: logged.Run, LogID: replay.ID,
		ShortRun: stored.ShortRun, ShortLSN: stored.ShortLSN,
	}
	expected := expectLog(stored, options.Mark)
	isShort := replay.LastLSN < expected.MinLastLSN
	if isShort || replay.Loss != nil {
		// The run starts a new generation, so the old one stays free for the files that an operator puts back.
		identity.LastRun = 0
	}
	if isShort && expected.IsEndKnown {
		identity.ShortRun, identity.ShortLSN = stored.LoggedRun, uint64(expected.MinLastLSN)
	}
	if isShort || replay.UnidentifiedLoss || stored.Version == 0 || !expected.IsEndKnown && !stored.TrustFsync {
		identity.TailEpoch = max(stored.TailEpoch, highestTailEpoch) + 1
	}
	// A short log is a prefix without holes. In the write sets of the new generation it is a witness like any other.
	if replay.UnidentifiedLoss {
		identity.UnboundedEpoch = identity.TailEpoch
	}
	return identity
}

// reconcileIdentity returns the identity that belongs to the log, in which logged is the newest.
func reconcileIdentity(stored, logged proto.Identity, replay wal.Replay, logger *slog.Logger) proto.Identity {
	switch {
	case isRestored(&stored, &logged, replay):
		logger.Info("the missing end of the log has been put back, so the node takes its identity from the log")
		logged.Stopped, logged.LastLSN = true, stored.ShortLSN
		return logged
	case logged.RunCount > stored.RunCount:
		logger.Error("the identity file is older than the log, so the node takes its identity from the log")
		return logged
	default:
		return stored
	}
}

// isRestored reports whether the log is again the one whose end an earlier start found to be missing.
func isRestored(stored, logged *proto.Identity, replay wal.Replay) bool {
	return stored.ShortRun != 0 && logged.Run == stored.ShortRun && replay.LastLSN >= wal.LSN(stored.ShortLSN) && !replay.UnidentifiedLoss
}

// logRun appends the identity of a run that has just registered to the log, ahead of the run's other records. It then
// stores the identity, which from then on refuses a log without that record.
func (n *Node) logRun() {
	logged := n.identity.current
	logged.LoggedRun, logged.TrustFsync = logged.Run, false // A start that needs this copy has lost a file.
	n.log.identity = logged
	n.appendRecord(&proto.LogHeader{Run: &logged}, nil)
	if !n.HasSpace() {
		n.writeIdentity(func() {}) // The record may never become durable.
	}
	n.runWhenDurable(func() {
		n.identity.current.LoggedRun = logged.Run
		n.writeIdentity(func() {})
	})
}

// writeIdentity stores the current identity, and calls done if that succeeds. The calls that arrive during a write
// share the next one.
func (n *Node) writeIdentity(done func()) {
	n.files.identityWaiters = append(n.files.identityWaiters, done)
	n.startIdentityWrite()
}

func (n *Node) startIdentityWrite() {
	waiters := n.files.identityWaiters
	if n.identity.writing || len(waiters) == 0 {
		return
	}
	n.files.identityWaiters, n.identity.writing = nil, true
	if !n.identity.current.Stopped {
		n.identity.current.LastLSN = uint64(n.log.durable)
	}
	data := proto.Append(nil, &n.identity.current)
	n.runDiskWork("store the identity", func() error { return vfs.WriteMirrored(n.options.FS, identityFile, data) }, func() {
		n.identity.writing = false
		for _, done := range waiters {
			done()
		}
		n.startIdentityWrite()
	})
}

// runDiskWork runs work in the background, and then done. It repeats work that lacks descriptors or memory. Any
// other failure takes the node out of service.
func (n *Node) runDiskWork(description string, work func() error, done func()) {
	var err error
	n.driver.Go(func() { err = work() }, func() {
		switch {
		case n.exited:
		case vfs.IsExhausted(err):
			n.options.Logger.Warn("failed to "+description, "error", err)
			n.driver.RunAfter(logRetryInterval, func() { n.runDiskWork(description, work, done) })
		case err != nil:
			n.exitRun(fmt.Errorf("%s: %w", description, err))
		default:
			done()
		}
	})
}
