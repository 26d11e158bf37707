// Package proposal batches the metadata leader's changes into Raft entries.
package proposal

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// MaxChangeCount is the size of a full entry.
const MaxChangeCount = 2048

// Queue is the entries of one leadership that are not applied yet. Each component adds its changes to Next.
type Queue struct {
	*leadership.View

	// command is the next Raft entry, and proposals holds those in flight.
	Next     metastate.Command
	inFlight []*metastate.Command
	// appliedCount counts the proposals that have been applied.
	appliedCount int
}

func NewQueue(view *leadership.View) *Queue {
	return &Queue{View: view}
}

func (q *Queue) GetAppliedCount() int               { return q.appliedCount }
func (q *Queue) ListInFlight() []*metastate.Command { return q.inFlight }

// IsDecommissionProposed reports whether node is decommissioned once every proposal has been applied.
func (q *Queue) IsDecommissionProposed(node model.NodeID) bool {
	result := q.State.GetNode(node).Decommissioned
	for _, command := range q.ListPendingCommands() {
		result = (result || slices.Contains(command.Decommissions, node)) && !slices.Contains(command.Recommissions, node)
	}
	return result
}

// SubmitNext hands the next entry to Raft.
func (q *Queue) SubmitNext() {
	command := q.Next
	command.Stamp, q.Next, q.inFlight = q.Stamp, metastate.Command{}, append(q.inFlight, &command)
	if q.State.Definition.HasVersion(model.ZstandardCommandVersion) && command.Rebuild == nil { // A rebuilt state may have an earlier version.
		q.Driver.Propose(q.Term, command.EncodeWithZstandard)
	} else {
		q.Driver.Propose(q.Term, command.Encode)
	}
}

// TakeOldest removes the first entry in flight, which the caller applies.
func (q *Queue) TakeOldest() *metastate.Command {
	command := q.inFlight[0]
	q.inFlight = q.inFlight[1:]
	q.appliedCount++
	return command
}

// GetNextSequence returns the applied count from which the next entry has been applied.
func (q *Queue) GetNextSequence() int { return q.appliedCount + len(q.inFlight) + 1 }

// InheritProposals takes the entries in flight of the leadership that a rebuild has ended.
func (q *Queue) InheritProposals(inFlight []*metastate.Command) { q.inFlight = inFlight }

// ListPendingCommands returns the entries in flight and the next one, in order.
func (q *Queue) ListPendingCommands() []*metastate.Command {
	return append(slices.Clip(q.inFlight), &q.Next)
}
