package meta

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/confirmation"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A follower applies an entry once it is committed. From model.ConfirmedLogVersion, the leader applies it, and so acts on it,
// only once its holders have released it.

// commitState is the leader's entries between their commit and their application.
type commitState struct {
	tracker *confirmation.Tracker
	// pending holds those entries. Their commands are the first of Leader.proposals.
	pending []pendingEntry
	// runs holds, by name, the runs that they register. A run that is known to have ended is zero.
	runs map[string]registeredRun
	// hasUnconfirmedNodes is set from an unconfirmed assignment until the nodes are told of the confirmation.
	hasUnconfirmedNodes bool
	// keepsEarlierEpochs is wire.HoldRequest.KeepsEarlierEpochs as of checkedBase.
	keepsEarlierEpochs bool
	checkedBase        model.Revision
	nextRosterCheckAt  time.Duration
}

type pendingEntry struct {
	model.HeldEntry
	// position is the term and the index in the Raft log.
	position model.Revision
}

func (l *Leader) startCommits() {
	l.commits = commitState{tracker: confirmation.NewTracker(holderHost{l}, &l.tail), runs: make(map[string]registeredRun), keepsEarlierEpochs: true}
	if l.state.Roster != nil {
		l.commits.tracker.SetRoster(l.state.Roster)
	}
}

// isConfirmed reports whether the committed entry at revision survives the loss of every member.
func (l *Leader) isConfirmed(revision model.Revision) bool { return l.tail.IsConfirmed(revision) }

// isPending reports whether the entry at revision is committed and not applied.
func (l *Leader) isPending(revision model.Revision) bool {
	return slices.ContainsFunc(l.commits.pending, func(entry pendingEntry) bool { return entry.Revision == revision })
}

// GetConfirmed returns the newest revision of the current epoch that the member knows to be confirmed.
func (s *Service) GetConfirmed() model.Revision { return s.tail.GetConfirmed() }

// handleCommitted takes the commit of the first uncommitted proposal. A leader commits exactly its own proposals, in order,
// so it need not decode them.
func (l *Leader) handleCommitted(position model.Revision, data []byte) error {
	command, previous := l.proposals[len(l.commits.pending)], l.tail.GetCommitted()
	revision := l.state.GetNextRevision(previous, position, command)
	if revision.Epoch.IsZero() || command.Rebuild != nil {
		l.applyAllPendingEntries()
		l.proposals = l.proposals[1:]
		return l.applyAtCommit(position, command, data)
	}
	entry := model.HeldEntry{Previous: previous, Revision: revision, Command: data}
	l.commits.pending = append(l.commits.pending, pendingEntry{entry, position})
	l.tail.AppendEntry(entry)
	if command.Roster != nil {
		l.commits.tracker.SetRoster(command.Roster)
	}
	for index := range command.Registrations {
		// No other registration of the node is pending, so the applied state decides its effect.
		request := &command.Registrations[index]
		if _, takesEffect := l.state.GetNode(request.Address.Node).GetGeneration(request); !takesEffect {
			continue
		}
		var started registeredRun
		if !request.Stored {
			started = registeredRun{request.Address.Run, l.getSession(request.Address.Node).registering}
		}
		l.commits.runs[request.Address.Name] = started
		l.commits.tracker.ForgetRun(request.Address.Name)
	}
	if l.now = l.driver.Now(); l.mayUseHolders() {
		l.commits.tracker.Advance(l.now) // A busy leader handles many more events before its next flush.
	}
	return nil
}

// advanceCommits sends the holders what they lack, and applies what they have released.
func (l *Leader) advanceCommits() {
	if !l.mayUseHolders() {
		l.applyAllPendingEntries() // No node learns of them yet.
		return
	}
	l.commits.tracker.Advance(l.now)
	l.applyPendingEntries(l.commits.tracker.IsReleased)
	if l.commits.hasUnconfirmedNodes && l.isConfirmed(l.state.Applied) {
		l.commits.hasUnconfirmedNodes = false
		for _, session := range l.sessions {
			l.scheduleAssignment(session)
		}
	}
}

func (l *Leader) applyAllPendingEntries() {
	l.applyPendingEntries(func(model.Revision) bool { return true })
}

func (l *Leader) applyPendingEntries(isReleased func(model.Revision) bool) {
	for len(l.commits.pending) > 0 && isReleased(l.commits.pending[0].Revision) {
		entry, command := l.commits.pending[0], l.proposals[0]
		l.commits.pending, l.proposals = l.commits.pending[1:], l.proposals[1:]
		for index := range command.Registrations {
			delete(l.commits.runs, command.Registrations[index].Address.Name)
		}
		_ = l.applyCommand(entry.position, command) // A leader proposes no version that its program lacks.
	}
}

// captureState returns a function that may run concurrently with later calls, and whose result is the state once the
// committed entries up to minRevision are applied too.
func (s *Service) captureState(minRevision model.Revision) func() *metastate.State {
	applied := s.state.Clone()
	if s.leader == nil || !minRevision.IsAfter(applied.Applied) {
		return func() *metastate.State { return applied }
	}
	pending := slices.Clone(s.leader.commits.pending)
	return func() *metastate.State {
		state := &metastate.State{} // A clone shares memory that only the original may append to.
		err := metastate.DecodeVersioned(metastate.EncodeVersioned(applied), state)
		for index := 0; err == nil && index < len(pending); index++ {
			err = state.ApplyHeldEntry(pending[index].HeldEntry)
		}
		if err != nil {
			panic(fmt.Sprintf("replay the leader's own entries: %v", err))
		}
		return state
	}
}
