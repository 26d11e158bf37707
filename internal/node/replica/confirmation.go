package replica

import "github.com/pinecrest-freight/salvor/internal/model"

// unconfirmedDetail explains the refusal of a write while Environment.IsUnconfirmed is set.
const unconfirmedDetail = "too few nodes are running to confirm the metadata; `salvor status` names those to start"

// isConfirmed reports whether no proven rebuild of the metadata can lack record.
func (e *Environment) isConfirmed(record *model.Record) bool {
	return record.Revision.Epoch.IsZero() || !record.Revision.IsAfter(e.Confirmed)
}

// hasUnstoredApproval reports whether no disk may show the approval under which a lone reader would serve. A proven rebuild would omit it.
func (r *Replica) hasUnstoredApproval() bool {
	return r.primary == nil && r.record.LastSeal().Approved && !r.env.isConfirmed(r.record) && r.env.IsLogOutOfSpace() && r.releasedLSN < r.stateLSN
}

// HandleConfirmed continues the writes that have waited while Environment.IsUnconfirmed was set.
func (r *Replica) HandleConfirmed() {
	switch {
	case r.primary != nil:
		r.maybeCommit()
		r.releaseReads()
		r.assignBlockedWrites()
	case r.follower != nil:
		r.scheduleAck()
	}
}

func (o owner) IsAssignmentUnconfirmed() bool { return o.env.IsUnconfirmed }
