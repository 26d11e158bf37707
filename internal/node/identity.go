package node

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/commit"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const (
	identityFile = "identity"
	// formatVersion covers the identity file and the headers of log records.
	formatVersion = 2
	// oldestFormatVersion is the oldest version that this program reads.
	oldestFormatVersion = 1
	// maxEpochCount bounds Identity.EpochRuns, and maxRunCountPerEpoch each element. Without a service, a disk gains at most two runs.
	maxEpochCount, maxRunCountPerEpoch = 8, 6
)

// HighWaterMark holds the high-water mark of each run's log, in memory that survives a process crash and not a reboot. A run
// stores only its own mark, so no start on another disk, an image or an empty mount point erases or lowers that of another.
type HighWaterMark interface {
	// Load returns the mark of run, or 0 if this boot has none. Unless isEnd is set, the run may have gone on elsewhere.
	Load(run model.RunID) (lsn wal.LSN, isEnd bool)
	Store(logID uint64, run model.RunID, lsn wal.LSN)
}

// readIdentity returns the content of the identity file. The error matches fs.ErrNotExist or vfs.ErrCorrupt if it has none.
func readIdentity(fileSystem vfs.FS) (identity model.Identity, err error) {
	data, _, err := vfs.ReadMirrored(fileSystem, identityFile)
	if err != nil {
		return identity, err
	}
	if err := model.Decode(data, &identity); err != nil {
		return identity, fmt.Errorf("identity file: %w", err)
	}
	return identity, checkFormatVersion(&identity)
}

func checkFormatVersion(identity *model.Identity) error {
	if identity.Version < oldestFormatVersion || identity.Version > formatVersion {
		return fmt.Errorf("the data directory has format version %d, and this program reads versions %d to %d",
			identity.Version, oldestFormatVersion, formatVersion)
	}
	return nil
}

// expectLog returns what stored and mark prove about the log.
func expectLog(stored *model.Identity, mark HighWaterMark) wal.Expectation {
	expected := wal.Expectation{
		ID: stored.LogID, MustExist: stored.Version != 0, MinLastLSN: wal.LSN(stored.LastLSN), IsEndKnown: stored.Stopped,
	}
	if lsn, isEnd := mark.Load(stored.Run); !stored.Stopped {
		// A mark below the identity's record is an older version of the mark.
		expected.MinLastLSN, expected.IsEndKnown = max(expected.MinLastLSN, lsn), isEnd && lsn >= expected.MinLastLSN
	}
	return expected
}

// deriveIdentity returns a new run's identity. logged is the newest one in the log. Unless something other than the log
// shows where the log ended, it starts a new tail epoch, which leaves every replica unverified across all later restarts.
func deriveIdentity(stored, logged *model.Identity, options *Options, replay wal.Replay, highestTailEpoch uint64) model.Identity {
	identity := model.Identity{
		Version: formatVersion, ClusterID: options.ClusterID, Name: options.Address.Name,
		LastRun: stored.Run, Run: options.NewRun, Generation: stored.Generation, TrustFsync: options.TrustFsync,
		TailEpoch: stored.TailEpoch, UnboundedEpoch: stored.UnboundedEpoch, Definition: stored.Definition,
		RunCount: stored.RunCount + 1, LoggedRun: logged.Run, LogID: replay.ID,
		ShortRun: stored.ShortRun, ShortLSN: stored.ShortLSN, ServiceEpoch: stored.ServiceEpoch,
	}
	expected := expectLog(stored, options.HighWaterMark)
	isShort := replay.LastLSN < expected.MinLastLSN
	if isShort || replay.Loss != nil {
		// The run starts a new generation, so the old one stays free for the files that an operator puts back.
		identity.LastRun = 0
	}
	if identity.LastRun == 0 {
		identity.Generation = 0 // Later runs continue this one, and inherit that it has no generation.
	} else if logged.Run == stored.Run {
		identity.Generation = logged.Generation // The identity file may not have been stored since the registration.
	}
	if identity.LastRun != 0 && stored.LastRun != 0 {
		// A run on a full disk logs no revision, so nothing else shows a rebuild that the disk follows an earlier run.
		runs := append(slices.Clip(stored.EarlierRuns), stored.LastRun)
		identity.EarlierRuns = runs[max(0, len(runs)-model.MaxEarlierRunCount):]
	}
	if identity.LastRun != 0 {
		identity.EpochRuns = addEpochRuns(stored.EpochRuns, &identity)
		identity.RunEnds = addRunEnd(stored)
	}
	if isShort && expected.IsEndKnown {
		recordKnownEnd(&identity, stored, uint64(expected.MinLastLSN))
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

// addEpochRuns returns known, with the last runs of identity if its service epoch is new.
func addEpochRuns(known []model.EpochRuns, identity *model.Identity) []model.EpochRuns {
	if identity.ServiceEpoch.IsZero() || len(known) > 0 && known[len(known)-1].Epoch == identity.ServiceEpoch {
		return known
	}
	runs := identity.ListRuns()
	known = append(slices.Clip(known), model.EpochRuns{Epoch: identity.ServiceEpoch, Runs: runs[max(0, len(runs)-maxRunCountPerEpoch):]})
	return known[max(0, len(known)-maxEpochCount):]
}

// addRunEnd returns the model.Identity.RunEnds of the run that continues stored.
func addRunEnd(stored *model.Identity) []model.RunEnd {
	if stored.LastRun == 0 || stored.LastRunEnd == 0 {
		return stored.RunEnds
	}
	ends := append(slices.Clip(stored.RunEnds), model.RunEnd{Run: stored.LastRun, LSN: stored.LastRunEnd})
	return ends[max(0, len(ends)-model.MaxEarlierRunCount):]
}

// recordKnownEnd stores in identity that the complete log of stored reaches endLSN. It never lowers the end of a run.
func recordKnownEnd(identity, stored *model.Identity, endLSN uint64) {
	identity.ShortRun, identity.ShortLSN = getLoggedRun(stored, endLSN), endLSN
	if identity.ShortRun == stored.ShortRun {
		identity.ShortLSN = max(endLSN, stored.ShortLSN)
	}
}

// getLoggedRun returns the newest run in the complete log of stored, which reaches endLSN.
func getLoggedRun(stored *model.Identity, endLSN uint64) model.RunID {
	if endLSN > stored.LastLSN && stored.Version > oldestFormatVersion {
		return stored.Run // It has appended a record, and its first is its identity.
	}
	return stored.LoggedRun
}

// logRun appends the identity of a run that has just registered to the log, ahead of the run's other records. It then
// stores the identity, which from then on refuses a log without that record.
func (n *Node) logRun() {
	logged := n.identity.current
	logged.LoggedRun, logged.TrustFsync = logged.Run, false // A start that needs this copy has lost a file.
	n.log.identity = logged
	n.appendLazily(func() { n.appendRecord(&model.LogHeader{Run: &logged}, nil) })
	if !n.HasSpace() {
		n.writeIdentity(func() {}) // The record may never become durable.
	}
	n.pipeline.RunWhenDurable(commit.SyncLazily, func() {
		n.identity.current.LoggedRun = logged.Run
		n.writeIdentityLazily()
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
		n.identity.current.LastLSN = uint64(n.pipeline.GetDurableLSN())
	}
	identity, storedDefinition := n.getIdentityToStore(), cmp.Or(n.files.syncedDefinition, n.identity.stored.Definition)
	identity.Registered = identity.Registered && !n.identity.isUnconfirmed // The next run then sends the confirmation.
	mayLackSpace, lacksSpace := n.identity.mayStayUnstored && n.identity.phase == phaseStoring && identity.Run != 0, false
	n.runDiskWork("store the identity", func() error {
		// The identity vouches for the end of the log, so that is durable first.
		err := n.log.FinishOpen()
		if err == nil {
			err = storeIdentity(n.options.FS, &identity, storedDefinition)
		}
		if lacksSpace = mayLackSpace && vfs.IsFull(err); lacksSpace {
			return nil
		}
		return err
	}, func() {
		if n.identity.writing = false; lacksSpace {
			n.beginUnstoredRun()
		} else {
			n.identity.isStored, n.files.syncedDefinition = true, identity.Definition
		}
		for _, done := range waiters {
			done()
		}
		n.startIdentityWrite()
	})
}

// storeIdentity writes the identity file. If a full disk has no room for a definition that has grown, it sets
// identity.Definition to storedDefinition and writes that.
func storeIdentity(fileSystem vfs.FS, identity *model.Identity, storedDefinition *model.Definition) error {
	err := vfs.WriteMirrored(fileSystem, identityFile, model.Append(nil, identity))
	if vfs.IsFull(err) && identity.Definition != storedDefinition {
		identity.Definition = storedDefinition
		return vfs.WriteMirrored(fileSystem, identityFile, model.Append(nil, identity))
	}
	return err
}

// runDiskWork runs work in the background, and then done. It repeats work that lacks descriptors or memory, and
// in an active run also work that meets a full disk or a local error. Any other failure takes the node out of service.
func (n *Node) runDiskWork(description string, work func() error, done func()) {
	var err error
	n.driver.Go(func() { err = work() }, func() {
		switch {
		case n.exited:
		case n.isActive() && n.stopDeadline == 0 && (vfs.IsFull(err) || isLocalError(err)):
			n.noteWriteError(fmt.Errorf("%s: %w", description, err))
			fallthrough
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
