package consensus

import (
	"errors"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const directoryName = "raft"

// storage is a member's three files.
type storage struct {
	state     *stateStore
	log       *logStore
	snapshots *snapshotStore
}

// loss describes what the log lacks.
type loss struct {
	// floor is the position at which the log ended, if the log now ends earlier.
	floor position
	// unbounded, if not nil, is why it is unknown where the log ended.
	unbounded error
}

// isResourceShortage reports whether err says nothing about the disk or its data, and may end without an operator.
func isResourceShortage(err error) bool { return vfs.IsFull(err) || vfs.IsExhausted(err) }

// openStorage checks the directory's identity. Every write error of the result is passed to fail.
func openStorage(config Config, fail func(error)) (storage, error) {
	state, err := openStateStore(config, fail)
	if err != nil {
		return storage{}, err
	}
	log := &logStore{fileSystem: config.FS, state: state, fail: fail}
	snapshots := &snapshotStore{fileSystem: config.FS, state: state, log: log, fail: fail, decodeLeaderships: config.DecodeLeaderships}
	return storage{state: state, log: log, snapshots: snapshots}, nil
}

// load reads the snapshot and the log, records what they have lost, and starts a new run. It replaces no file that
// holds an entry, so putting a missing file back undoes its loss. The result has a zero position if there is no snapshot.
func (s storage) load(config Config) (snapshot, error) {
	if err := config.FS.MakeDirectory(directoryName); err != nil {
		return snapshot{}, err
	}
	// A killed process may have left a rename that is visible but not durable.
	if err := config.FS.SyncDirectory(directoryName); err != nil {
		return snapshot{}, err
	}
	value, err := s.snapshots.read()
	hasUnusableSnapshot := errors.Is(err, errSnapshotDamaged) || errors.Is(err, errNoHeader) || errors.Is(err, errForeignFile)
	switch {
	case err == nil:
		s.snapshots.storeStamps(value.position.Index, value.data)
		s.snapshots.configuration.Store(&value.configuration)
		s.snapshots.position.Store(new(value.position))
		s.snapshots.size.Store(int64(len(value.data)))
	case hasUnusableSnapshot:
		config.Logger.Warn("Raft snapshot is unusable", "error", err)
	case !isFileLost(err):
		return snapshot{}, err
	}
	lost, err := s.loadLog(config, hasUnusableSnapshot)
	if err != nil {
		return snapshot{}, err
	}
	if lost.unbounded == nil {
		lost.unbounded = s.compareWithState(lost.floor)
	}
	if lost.unbounded != nil {
		config.Logger.Warn("Raft files are incomplete; recovering from the other members unless the files are put back", "error", lost.unbounded)
	}
	if err := s.state.update(func(state *memberState) { s.startRun(state, lost, config) }); err != nil {
		return snapshot{}, err
	}
	return value, s.log.raiseOlderEnd(getLaterPosition(s.state.getSaved().LogEnd, lost.floor))
}

// loadLog leaves the log store with the readable entries that continue the snapshot.
func (s storage) loadLog(config Config, hasUnusableSnapshot bool) (loss, error) {
	base, state := s.snapshots.getPosition(), s.state.getSaved()
	scanner, err := openFrameFile(config.FS, logFileName, state.DiskID, readDurable)
	if isFileLost(err) {
		s.log.reset(base)
		hadEntries := hasUnusableSnapshot || errors.Is(err, errNoHeader) || scanner.header.Last.Index > initialPosition.Index
		if state.Disk != diskEmpty || hadEntries {
			return loss{unbounded: err}, nil
		}
		// The log is created before the state file, so that a missing log is always detected.
		return loss{}, s.log.write(s.log.rewriteFile)
	} else if err != nil {
		return loss{}, err
	}
	defer scanner.file.Close()
	if err := s.log.load(scanner); err != nil {
		return loss{}, err
	}
	header := scanner.header
	hasLostSnapshot := header.Base.Index > base.Index
	// Without damage, the log lacks the snapshot's entry if the process stopped while it installed one.
	isObsolete := hasLostSnapshot || !s.log.covers(base)
	if isObsolete {
		s.log.reset(base)
	}
	switch {
	case scanner.isEndUncertain:
		return loss{header.Last, fmt.Errorf("%s has lost a header and its end", logFileName)}, nil
	case hasLostSnapshot || scanner.isDamaged():
		cause := logFileName + " is damaged or truncated"
		if hasLostSnapshot {
			cause = fmt.Sprintf("%s is missing, unusable or older than %s", snapshotFileName, logFileName)
		}
		config.Logger.Warn("Raft entries are lost; recovering from the other members", "error", cause,
			"readable_index", s.log.getLast().Index, "last_index", header.Last.Index, "last_term", header.Last.Term)
		return loss{floor: header.Last}, nil
	case isObsolete || header.Version < formatVersion:
		return loss{}, nil
	}
	return loss{}, s.log.resume(scanner.scanResult)
}

// compareWithState returns an error if the log and the state file are from different times.
func (s storage) compareWithState(floor position) error {
	state, last := s.state.getSaved(), s.log.getLast()
	switch {
	case comparePositions(getLaterPosition(last, getLaterPosition(floor, state.Floor)), state.LogEnd) < 0:
		return fmt.Errorf("%s is an older version: it ends at index %d, and %s records that it reached index %d",
			logFileName, last.Index, stateFileName, state.LogEnd.Index)
	case last.Term > state.Term:
		return fmt.Errorf("%s is missing or an older version: it has term %d, and the log has term %d", stateFileName, state.Term, last.Term)
	}
	return nil
}

// startRun records in state what load has found, and a new run.
func (s storage) startRun(state *memberState, lost loss, config Config) {
	state.Floor = getLaterPosition(state.Floor, lost.floor)
	state.LogEnd = getLaterPosition(state.LogEnd, s.log.getLast())
	hasLostStateFile := state.Disk == diskEmpty && (lost.unbounded != nil || getLaterPosition(state.LogEnd, lost.floor) != initialPosition)
	switch {
	case config.Restored && state.Disk != diskEmpty || hasLostStateFile:
		state.Disk = diskStale
	case state.Disk == diskValid && lost.unbounded != nil:
		state.Disk = diskIncomplete
	case state.Disk == diskIncomplete && lost.unbounded == nil:
		state.Disk = diskValid
	}
	state.appendRun(s.state.listFounders())
}

// isBelowFloor reports whether the log may lack an entry that this member has acknowledged.
func (s storage) isBelowFloor() bool {
	return comparePositions(s.log.getLast(), s.state.getSaved().Floor) < 0
}
