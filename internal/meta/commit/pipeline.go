// Package commit has the leader's committed entries confirmed by the nodes of the roster, and then applies them.
package commit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/assignment"
	"github.com/pinecrest-freight/salvor/internal/meta/confirmation"
	"github.com/pinecrest-freight/salvor/internal/meta/definition"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A follower applies an entry once it is committed. The leader applies it, and so acts on it, only once its holders have released it.

const (
	// maxProposalCount bounds the Raft entries in flight. Work that arrives meanwhile shares the next one.
	maxProposalCount = 2
	// maxAwaitedEntryCount is the number of further entries that may await their holders.
	maxAwaitedEntryCount = 2
	// maxBacklogProposalCount replaces both while there is work for a full entry, which gains nothing by waiting.
	maxBacklogProposalCount = 16
)

// Pipeline is the leader's entries between their commit and their application.
type Pipeline struct {
	*leadership.View
	proposals   *proposal.Queue
	nodes       *liveness.Tracker
	outbox      *assignment.Outbox
	partitions  *partitions.Table
	definitions *definition.Editor

	machine StateMachine
	// tail ends at the last committed entry.
	tail    *confirmation.Tail
	tracker *confirmation.Tracker
	// pending holds those entries. Their commands are the first of those in flight.
	pending []pendingEntry
	// runs holds, by name, the runs that they register. A run that is known to have ended is zero.
	runs map[string]registeredRun
	// hasUnconfirmedNodes is set from an unconfirmed assignment until the nodes are told of the confirmation.
	hasUnconfirmedNodes bool
	// keepsEarlierEpochs is wire.HoldRequest.KeepsEarlierEpochs as of checkedBase.
	keepsEarlierEpochs bool
	checkedBase        model.Revision
	nextRosterCheckAt  time.Duration
	// definition is the last committed one, or nil.
	definition *model.Definition
	// hasLastEntry is set by ProposeLastEntry.
	hasLastEntry bool
}

func NewPipeline(
	view *leadership.View, proposals *proposal.Queue, nodes *liveness.Tracker, outbox *assignment.Outbox, partitions *partitions.Table,
	definitions *definition.Editor, machine StateMachine, tail *confirmation.Tail,
) *Pipeline {
	return &Pipeline{
		View: view, proposals: proposals, nodes: nodes, outbox: outbox, partitions: partitions, definitions: definitions, machine: machine,
		tail: tail, runs: map[string]registeredRun{}, keepsEarlierEpochs: true, definition: view.State.Definition,
	}
}

type pendingEntry struct {
	model.HeldEntry
	// position is the term and the index in the Raft log.
	position model.Revision
}

func (p *Pipeline) StartCommits() {
	p.tracker = confirmation.NewTracker(p, p.tail)
	if p.State.Roster != nil {
		p.tracker.SetRoster(p.State.Roster)
	}
}

// IsConfirmed reports whether the committed entry at revision survives the loss of every member.
func (p *Pipeline) IsConfirmed(revision model.Revision) bool { return p.tail.IsConfirmed(revision) }

// IsPending reports whether the entry at revision is committed and not applied.
func (p *Pipeline) IsPending(revision model.Revision) bool {
	return slices.ContainsFunc(p.pending, func(entry pendingEntry) bool { return entry.Revision == revision })
}

// HandleCommitted takes the commit of the first uncommitted proposal. A leader commits exactly its own proposals, in order,
// so it need not decode them.
func (p *Pipeline) HandleCommitted(position model.Revision, data []byte) error {
	command, previous := p.proposals.ListInFlight()[len(p.pending)], p.tail.GetCommitted()
	p.definition = cmp.Or(command.Definition, p.definition)
	revision := p.State.GetNextRevision(previous, position, command)
	if revision.Epoch.IsZero() || command.Rebuild != nil || command.Start.ChangesEpoch() {
		p.ApplyAllPendingEntries()
		return p.machine.ApplyAtCommit(position, p.proposals.TakeOldest(), data)
	}
	entry := model.HeldEntry{Previous: previous, Revision: revision, Command: data}
	p.pending = append(p.pending, pendingEntry{entry, position})
	p.tail.AppendEntry(entry)
	if command.Roster != nil {
		p.tracker.SetRoster(command.Roster)
	}
	for index := range command.Registrations {
		// No other registration of the node is pending, so the applied state decides its effect.
		request := &command.Registrations[index]
		if _, takesEffect := p.State.GetNode(request.Address.Node).GetGeneration(request); !takesEffect {
			continue
		}
		var started registeredRun
		if !request.Stored {
			started = registeredRun{request.Address.Run, p.nodes.GetSession(request.Address.Node).GetRegisteringConnection()}
		}
		p.runs[request.Address.Name] = started
		p.tracker.ForgetRun(request.Address.Name)
	}
	if p.ReadClock(); p.mayUseHolders() {
		p.tracker.Advance(p.Now()) // A busy leader handles many more events before its next flush.
	}
	return nil
}

// AdvanceCommits sends the holders what they lack, and applies what they have released.
func (p *Pipeline) AdvanceCommits() {
	if !p.mayUseHolders() {
		p.ApplyAllPendingEntries() // No node learns of them yet.
		return
	}
	p.tracker.Advance(p.Now())
	p.applyPendingEntries(p.tracker.IsReleased)
	if p.hasUnconfirmedNodes && p.IsConfirmed(p.State.Applied) {
		p.hasUnconfirmedNodes = false
		for _, session := range p.nodes.ListSessions() {
			p.outbox.ScheduleAssignment(session.GetNode())
		}
	}
}

func (p *Pipeline) ApplyAllPendingEntries() {
	p.applyPendingEntries(func(model.Revision) bool { return true })
}

func (p *Pipeline) applyPendingEntries(isReleased func(model.Revision) bool) {
	for len(p.pending) > 0 && isReleased(p.pending[0].Revision) {
		entry, command := p.pending[0], p.proposals.TakeOldest()
		p.pending = p.pending[1:]
		for index := range command.Registrations {
			delete(p.runs, command.Registrations[index].Address.Name)
		}
		_ = p.machine.ApplyCommand(entry.position, command) // A leader proposes no version that its program lacks.
	}
}

// CaptureState returns a function that may run concurrently with later calls, and whose result is the state once the
// committed entries up to minRevision are applied too.
func (p *Pipeline) CaptureState(minRevision model.Revision) func() *metastate.State {
	applied := p.State.Clone()
	if !minRevision.IsAfter(applied.Applied) {
		return func() *metastate.State { return applied }
	}
	pending := slices.Clone(p.pending)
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

// StateMachine executes committed entries.
type StateMachine interface {
	// ApplyAtCommit is ApplyCommand for an entry that the tail lacks.
	ApplyAtCommit(position model.Revision, command *metastate.Command, data []byte) error
	ApplyCommand(position model.Revision, command *metastate.Command) error
}

// MarkUnconfirmed sets assignment.IsUnconfirmed. The nodes are then told of the confirmation.
func (p *Pipeline) MarkUnconfirmed(assignment *wire.Assignment) {
	assignment.IsUnconfirmed = !p.IsConfirmed(assignment.Revision)
	p.hasUnconfirmedNodes = p.hasUnconfirmedNodes || assignment.IsUnconfirmed
}

func (p *Pipeline) HandleHoldReply(name string, reply *wire.HoldReply) {
	p.tracker.HandleReply(p.Now(), name, reply)
}

func (p *Pipeline) ProposeCommand() {
	if p.proposals.Next.IsEmpty() || p.hasLastEntry {
		return
	}
	p.addConfirmationFields()
	p.proposals.SubmitNext()
}

// ProposeProbeEntry proposes an entry even if there is no change, so that every member's disk must take a write. isCommitted
// reports its commit. It proposes nothing while the holders could not confirm the entry.
func (p *Pipeline) ProposeProbeEntry() (isCommitted func() bool) {
	if p.hasLastEntry || p.State.Roster != nil && !p.CanConfirm(p.State.Roster) {
		return func() bool { return true }
	}
	sequence := p.proposals.GetNextSequence()
	p.addConfirmationFields()
	p.proposals.SubmitNext()
	return func() bool { return p.proposals.GetAppliedCount()+len(p.pending) >= sequence }
}

// ProposeLastEntry proposes start, for which model.LeadershipStart.ChangesEpoch holds, and nothing after it. Its commit starts a
// new Leader, so that no later entry has a ballot of the former base.
func (p *Pipeline) ProposeLastEntry(start *model.LeadershipStart) {
	p.ProposeCommand()
	p.proposals.Next.Start = start
	p.ProposeCommand()
	p.hasLastEntry = true
}

// MaybeProposeCommand proposes the next entry unless too many are in flight.
func (p *Pipeline) MaybeProposeCommand() {
	hasCapacity := len(p.proposals.ListInFlight()) < maxProposalCount+min(len(p.pending), maxAwaitedEntryCount)
	if hasCapacity || len(p.proposals.Next.Changes) >= proposal.MaxChangeCount && len(p.proposals.ListInFlight()) < maxBacklogProposalCount {
		p.ProposeCommand()
	}
}
