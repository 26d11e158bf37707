package consensus

import (
	"errors"
	"io/fs"
	"log/slog"
)

const directoryName = "raft"

// storage is a member's three files.
type storage struct {
	state     *stateStore
	log       *logStore
	snapshots *snapshotStore
}

// loss describes what damage has removed from the log.
type loss struct {
	// floor is the position at which the log ended, if the log now ends earlier.
	floor position
	// isUnbounded is set if it is unknown where the log ended.
	isUnbounded bool
}

// openStorage checks the directory's identity. Every write error of the result is passed to fail.
func openStorage(config Config, fail func(error)) (storage, error) {
	state, err := openStateStore(config, fail)
	if err != nil {
		return storage{}, err
	}
	return storage{
		state:     state,
		log:       &logStore{fileSystem: config.FS, state: state, fail: fail},
		snapshots: &snapshotStore{fileSystem: config.FS, configuration: state.configuration, fail: fail},
	}, nil
}

// load reads the snapshot and the log, records what they have lost, and starts a new run. The result
// has a zero position if there is no snapshot.
func (s storage) load(config Config) (snapshot, error) {
	if err := config.FS.MakeDirectory(directoryName); err != nil {
		return snapshot{}, err
	}
	// A killed process may have left a rename that is visible but not durable.
	if err := config.FS.SyncDirectory(directoryName); err != nil {
		return snapshot{}, err
	}
	value, err := s.snapshots.read()
	switch {
	case err == nil:
		s.snapshots.position.Store(new(value.position))
	case errors.Is(err, errSnapshotDamaged) || errors.Is(err, errNoHeader):
		config.Logger.Warn("Raft snapshot is damaged", "error", err)
	case !errors.Is(err, fs.ErrNotExist):
		return snapshot{}, err
	}
	lost, err := s.loadLog(config.Logger)
	if err != nil {
		return snapshot{}, err
	}
	return value, s.state.update(func(state *memberState) {
		state.Floor = getLaterPosition(state.Floor, lost.floor)
		hasLostStateFile := state.Disk == diskEmpty && getLaterPosition(s.log.getLast(), lost.floor) != initialPosition
		if config.Restored || hasLostStateFile || lost.isUnbounded {
			state.Disk = diskStale
		}
		var previous run
		if len(state.Runs) > 0 {
			previous = state.getRun()
		}
		state.Runs = append(state.Runs[max(0, len(state.Runs)+1-maxRunCount):], newRun(previous.Sequence))
	})
}

// loadLog leaves the log store with the readable entries that continue the snapshot.
func (s storage) loadLog(logger *slog.Logger) (loss, error) {
	base := s.snapshots.getPosition()
	scan, err := scanFrameFile(s.log.fileSystem, logFileName)
	switch {
	case errors.Is(err, fs.ErrNotExist) && s.state.getSaved().Disk == diskEmpty:
		// The log is created before the state file, so that a missing log is always detected.
		s.log.reset(base)
		return loss{}, s.log.write(s.log.rewriteFile)
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, errNoHeader):
		logger.Warn("Raft log is unreadable; recovering from the other members", "error", err)
		s.log.reset(base)
		return loss{isUnbounded: true}, nil
	case err != nil:
		return loss{}, err
	}
	if err := s.log.load(scan); err != nil {
		return loss{}, err
	}
	hasLostSnapshot := scan.header.Base.Index > base.Index
	// Without damage, the log lacks the snapshot's entry if the process stopped while it installed one.
	isObsolete := hasLostSnapshot || !s.log.covers(base)
	if isObsolete {
		s.log.reset(base)
	}
	if hasLostSnapshot || scan.isDamaged() || scan.isEndUncertain {
		logger.Warn("Raft log or snapshot is damaged; recovering from the other members",
			"readable_index", s.log.getLast().Index, "last_index", scan.header.Last.Index, "last_term", scan.header.Last.Term)
		return loss{floor: scan.header.Last, isUnbounded: scan.isEndUncertain}, nil
	}
	if isObsolete {
		return loss{}, nil
	}
	return loss{}, s.log.resume(scan)
}

// isBelowFloor reports whether the log may lack an entry that this member has acknowledged.
func (s storage) isBelowFloor() bool {
	return comparePositions(s.log.getLast(), s.state.getSaved().Floor) < 0
}
