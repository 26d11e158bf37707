package node

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/commit"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Invariant: a write's outcome depends only on confirmed metadata entries, and every log that has prepared the write shows
// those entries to be confirmed. Any such disk then contradicts a metadata log that lacks one of them.

// GetRevisions returns the revision that the run has applied, and the newest one that an assignment has shown to be confirmed.
func (n *Node) GetRevisions() (applied, confirmed model.Revision) {
	return n.lease.applied, n.env.Confirmed
}

// IsAssignmentUnconfirmed reports whether the node withholds writes for lack of a confirmation.
func (n *Node) IsAssignmentUnconfirmed() bool { return n.env.IsUnconfirmed }

// applyConfirmation precedes the records of assignment.
func (n *Node) applyConfirmation(assignment *wire.Assignment) {
	revision := assignment.Revision
	if revision.Epoch.IsZero() || !revision.IsAfter(n.env.Confirmed) {
		return
	}
	if assignment.IsUnconfirmed {
		n.env.IsUnconfirmed, n.lease.lastUnconfirmed = true, revision
		return
	}
	n.env.Confirmed = revision
	if len(assignment.Records) > 0 || n.env.IsUnconfirmed {
		n.pipeline.Append(n.newRevisionHeader(), nil, commit.SyncLazily)
	}
	if n.env.IsUnconfirmed {
		n.runWhenDurable(func() { n.resumeWrites(revision) })
	}
}

func (n *Node) resumeWrites(confirmed model.Revision) {
	if !n.env.IsUnconfirmed || n.lease.lastUnconfirmed.IsAfter(confirmed) {
		return
	}
	n.env.IsUnconfirmed = false
	for _, r := range n.replicas {
		r.HandleConfirmed()
	}
}

func (n *Node) addConfirmedRevisions(header *model.LogHeader) *model.LogHeader {
	if held := n.heldLog.getSummary().Newest; !n.env.Confirmed.Epoch.IsZero() || !held.Epoch.IsZero() {
		header.Confirmed, header.Held = &n.env.Confirmed, &held
	}
	return header
}

func (n *Node) replayConfirmedRevisions(header *model.LogHeader) {
	if header.Confirmed != nil && header.Held != nil {
		n.env.Confirmed = model.GetLaterRevision(n.env.Confirmed, *header.Confirmed)
		n.heldLog.loggedNewest = model.GetLaterRevision(n.heldLog.loggedNewest, *header.Held)
	}
}
