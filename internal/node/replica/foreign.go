package replica

import "github.com/pinecrest-freight/salvor/internal/model"

// VoidForeignPromise lowers a promise above every ballot of the leadership with base, the newest of a new service epoch. Only
// a leadership that the rebuild did not hear can have asked for it, and the replica would refuse every role.
func (r *Replica) VoidForeignPromise(base model.Ballot) {
	if r.promised >= base+model.BallotsPerLeadership {
		r.promised = base
		r.saveState()
	}
}

// QuarantineForeignCopy moves all data to quarantine. No seal can clip it, because the ballots of two branches have no order.
func (r *Replica) QuarantineForeignCopy() {
	r.dropRole()
	r.discardLog(model.Truncation{})
}

// precedesForcedRebuild reports whether a forced rebuild has followed ballot. The replaced service may have acknowledged writes
// of that ballot at any time, also after the operator had checked the report.
func (r *Replica) precedesForcedRebuild(ballot model.Ballot) bool {
	omitted := r.record.OmittedBallots
	return len(omitted) > 0 && ballot <= omitted[len(omitted)-1].Last
}

// GetLastBallot returns the ballot of the last entry, committed or not.
func (r *Replica) GetLastBallot() model.Ballot { return r.log.getLast().Ballot }
