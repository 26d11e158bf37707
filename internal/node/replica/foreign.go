package replica

import "github.com/pinecrest-freight/salvor/internal/model"

// VoidForeignPromise withdraws a promise that no leadership of lineage, which has a new service epoch, can have asked for. The
// replica would otherwise refuse every role under a lower ballot of that lineage.
func (r *Replica) VoidForeignPromise(lineage *model.Lineage) {
	if r.promised == 0 || lineage.MayHaveIssued(r.promised) {
		return
	}
	if r.promised = 0; r.record != nil && lineage.MayHaveIssued(r.record.Ballot) {
		r.promised = r.record.Ballot
	}
	r.saveState()
}

// QuarantineForeignCopy moves all data to quarantine. No seal can clip it, because the ballots of two branches have no order.
func (r *Replica) QuarantineForeignCopy() {
	r.dropRole()
	r.discardLog(model.Truncation{})
}

// ReportReturnedWrites has the entries from the first with isLost on added to the approved report of a forced rebuild. It precedes their removal.
func (r *Replica) ReportReturnedWrites(isLost func(model.Position) bool) {
	for count := range len(r.log.entries) + 1 {
		if position := r.log.getPrefixPosition(count); position.Decree > 0 && isLost(position) {
			found := r.newContradiction(count - 1)
			found.IsCovered = true
			r.env.StoreContradiction(found, func() {})
			return
		}
	}
}

// precedesForcedRebuild reports whether a forced rebuild has followed ballot. The replaced service may have acknowledged writes
// of that ballot at any time, also after the operator had checked the report.
func (r *Replica) precedesForcedRebuild(ballot model.Ballot) bool {
	omitted := r.record.OmittedBallots
	return len(omitted) > 0 && ballot <= omitted[len(omitted)-1].Last
}

// GetLastBallot returns the ballot of the last entry, committed or not.
func (r *Replica) GetLastBallot() model.Ballot { return r.log.getLast().Ballot }
