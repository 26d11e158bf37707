package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// StateMachine is the replicated state. Its methods are never called concurrently. They may call
// Propose and GetLeader.
type StateMachine interface {
	// Apply is called in log order on every member. It may keep command, but must not modify it.
	Apply(revision model.Revision, command []byte)
	// Snapshot captures the state. The result runs concurrently with later calls.
	Snapshot() func(io.Writer) error
	// Restore replaces the state with a snapshot. It is not called on a leader.
	Restore(io.Reader) error
	// BecomeLeader is called at most once for a term, after every earlier entry has been applied.
	BecomeLeader(term uint64)
	// BecomeFollower alternates with BecomeLeader, and precedes every Apply of a later term. Proposals
	// of the ended term that were committed after all are applied after it.
	BecomeFollower()
}

// newProposal returns the entry for a command. The library appends an entry in whichever term it leads
// at that time, so the entry names the term for which it was proposed.
func newProposal(term uint64, command []byte) raft.Log {
	return raft.Log{Data: command, Extensions: binary.LittleEndian.AppendUint64(nil, term)}
}

// isCommand reports whether entry is a proposal that was appended in the term for which it was made.
func isCommand(entry *raft.Log) bool {
	return bytes.Equal(entry.Extensions, newProposal(entry.Term, nil).Extensions)
}

// newLeaderMarker returns the entry that a leader commits before its proposals.
func newLeaderMarker(name string) raft.Log { return raft.Log{Data: []byte(name)} }

// machineAdapter implements raft.FSM, and orders the changes of leadership with the entries.
type machineAdapter struct {
	name   string
	logger *slog.Logger
	fail   func(error)
	log    *logStore

	// elected is set from an election until the library reports the loss of leadership.
	elected atomic.Pointer[leadership]
	// active is set from BecomeLeader until BecomeFollower. Changing it needs mutex.
	active atomic.Pointer[leadership]

	// skipsBarrier is the inverse of the argument of SetCommitBarrier.
	skipsBarrier atomic.Bool

	// applied is the last entry that the state machine reflects, or nil.
	applied atomic.Pointer[position]
	// configuration is the last one that this run has applied from the log, or nil.
	configuration atomic.Pointer[configuration]

	mutex      channelMutex
	machine    StateMachine
	restoreErr error
	// isReplaying is set while a restarted library repeats entries that the state machine already reflects.
	isReplaying bool
}

func (a *machineAdapter) getApplied() position {
	if applied := a.applied.Load(); applied != nil {
		return *applied
	}
	return position{}
}

func (a *machineAdapter) Apply(entry *raft.Log) any {
	leading := a.elected.Load()
	mayLead := leading != nil && leading.term == entry.Term && a.passBarrier(leading, getPosition(entry))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isReplaying = entry.Index < a.getApplied().Index
	if a.restoreErr != nil || entry.Index <= a.getApplied().Index {
		return nil
	}
	defer a.applied.Store(new(getPosition(entry)))
	if active := a.active.Load(); active != nil && (active.term != entry.Term || !mayLead) {
		a.becomeFollower()
	}
	switch elected := a.elected.Load(); {
	case len(entry.Extensions) > 0:
		if isCommand(entry) {
			a.machine.Apply(model.Revision{Term: entry.Term, Index: entry.Index}, entry.Data)
		}
	case mayLead && elected != nil && elected.term == entry.Term && string(entry.Data) == a.name && a.active.Load() == nil:
		a.logger.Info("became the metadata leader", "term", entry.Term)
		a.active.Store(elected)
		a.machine.BecomeLeader(entry.Term)
	}
	return nil
}

// StoreConfiguration implements raft.ConfigurationStore. The entry is applied like one without a command.
func (a *machineAdapter) StoreConfiguration(index uint64, encoded raft.Configuration) {
	var entry raft.Log
	if index > initialPosition.Index && a.log.GetLog(index, &entry) == nil {
		if index > a.getApplied().Index {
			a.configuration.Store(new(decodeConfiguration(index, encoded)))
		}
		a.Apply(&raft.Log{Term: entry.Term, Index: index})
	}
}

func (a *machineAdapter) endLeadership() {
	if elected := a.elected.Swap(nil); elected != nil {
		elected.cancel(nil)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.becomeFollower()
}

func (a *machineAdapter) becomeFollower() {
	if active := a.active.Swap(nil); active != nil {
		a.logger.Info("stopped being the metadata leader", "term", active.term)
		a.machine.BecomeFollower()
	}
}

// startRestore restores value before any other call of the state machine. An election runs meanwhile.
func (a *machineAdapter) startRestore(value snapshot) {
	a.mutex.Lock()
	go func() {
		defer a.mutex.Unlock()
		if err := a.machine.Restore(bytes.NewReader(value.data)); err != nil {
			a.restoreErr = fmt.Errorf("restore the snapshot at index %d: %w", value.position.Index, err)
			a.fail(a.restoreErr)
			return
		}
		a.applied.Store(new(value.position))
	}()
}

// Restore is required by raft.FSM. Snapshots are restored by startRestore only.
func (a *machineAdapter) Restore(io.ReadCloser) error {
	return fmt.Errorf("member %q does not restore snapshots through the Raft library", a.name)
}

func (a *machineAdapter) Snapshot() (raft.FSMSnapshot, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.restoreErr != nil {
		return nil, a.restoreErr
	} else if a.isReplaying {
		return nil, errors.New("the state machine is ahead of the entries that the Raft library has applied")
	}
	return snapshotWriter(a.machine.Snapshot()), nil
}

type snapshotWriter func(io.Writer) error

func (write snapshotWriter) Persist(sink raft.SnapshotSink) error { return write(sink) }

func (write snapshotWriter) Release() {}
