package replica

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// getSettledDecree returns the decree through which the log's entries are known to have been committed. A log that
// has lost records may combine the committed point of one history with the entries of another.
func (r *Replica) getSettledDecree() model.Decree {
	if r.env.Identity.GetTail(r.tailEpoch) == model.TailUnbounded {
		return r.log.getBase()
	}
	return r.committed
}

// clipLog keeps the longest prefix of the log that the record's seals show to be valid. A replica that keeps its
// role was clipped when it took the role, and has since accepted only valid entries. previous is its earlier record, or nil.
func (r *Replica) clipLog(previous *model.Record) {
	if r.grant.Role != model.RoleNone || r.isContradicted {
		return
	}
	settled := r.log.getPrefixPosition(r.log.countThrough(r.getSettledDecree()))
	// count is the number of valid entries, or -1 if the checkpoint is not valid.
	count := len(r.log.entries)
	for count >= 0 && !r.record.IsValid(r.log.getPrefixPosition(count), settled.Decree) {
		count--
	}
	if r.record.HasLostWrite(r.log.manifest) {
		count = -1
	}
	switch missed := r.findPrunedSealBelow(settled); {
	case r.isOnAbandonedBranch(previous):
		r.discardLog(model.Truncation{})
	case missed != nil:
		agreedCount := r.log.countThrough(missed.Decree)
		if missed.Decree < r.log.getBase() {
			agreedCount = -1
		}
		found := r.newContradiction(agreedCount)
		found.First = missed.Decree + 1
		r.removeContradicted(found, func() { r.keepEntries(min(count, agreedCount)) })
	case count >= 0 && r.record.ConflictsWithSeal(r.log.getPrefixPosition(count)):
		r.resetDivergedLog(r.log.getPrefixPosition(count).Decree)
	case count == len(r.log.entries):
	case r.record.IsVoid(settled) && !r.record.MayBeApprovedLoss(settled):
		found := r.newContradiction(count)
		if count < 0 {
			bound, _ := r.record.GetDecreeBound(r.log.manifest.Position.Ballot)
			found.First = min(bound, r.log.getBase()) + 1
		}
		if start := r.record.ReportStart; start != 0 && start <= found.First { // The pending report of a forced rebuild covers them.
			r.env.RaiseLastingAlarm(r.partition, fmt.Sprintf(
				"this copy reached decree %d on a branch that `salvor meta rebuild` did not keep; the excess is in quarantine", found.Last.Decree))
			r.keepEntries(count)
			return
		}
		r.removeContradicted(found, func() { r.keepEntries(count) })
	case r.wasInFlightAtFailover(count):
		r.truncateLog(model.Truncation{Keep: r.log.getPrefixPosition(count).Decree, Retired: true})
	default:
		r.reportExcess(r.log.getPrefixPosition(count + 1))
		r.keepEntries(count)
	}
}

// findPrunedSealBelow returns the seal that this copy has missed, if that voids settled and the record's seals no longer have it.
func (r *Replica) findPrunedSealBelow(settled model.Position) *model.MissedSeal {
	bound, _ := r.record.GetDecreeBound(settled.Ballot)
	for _, missed := range r.record.MissedSeals {
		if missed.Node == r.env.Node && missed.Excludes(settled) && missed.Decree < bound {
			return &missed
		}
	}
	return nil
}

// wasInFlightAtFailover reports whether the entries after the first count are uncommitted, and a witness that never
// stopped has made them void. Whatever any disk has done, they were then never acknowledged.
func (r *Replica) wasInFlightAtFailover(count int) bool {
	first, since := r.log.getPrefixPosition(count+1), r.record.FailoversSince
	return since != 0 && first.Ballot >= since && first.Decree > r.committed && r.record.IsVoid(first)
}

// keepEntries moves everything after the first count entries to quarantine. The count -1 moves the checkpoint too.
func (r *Replica) keepEntries(count int) {
	if count < 0 {
		r.discardLog(model.Truncation{})
	} else {
		r.truncateLog(model.Truncation{Keep: r.log.getPrefixPosition(count).Decree})
	}
}

// reportExcess raises a lasting alarm if the log, which is about to lose everything from first on, may hold acknowledged
// writes that the partition lacks.
func (r *Replica) reportExcess(first model.Position) {
	last := r.log.getLast()
	_, seal := r.record.GetDecreeBound(last.Ballot)
	_, firstSeal := r.record.GetDecreeBound(first.Ballot)
	describe := func(cause string) string {
		return fmt.Sprintf("this copy reached decree %d and had committed %d, %s; the excess is in quarantine", last.Decree, r.committed, cause)
	}
	switch {
	case !r.record.IsVoid(last) && r.record.HasLostWrite(r.log.manifest):
		r.env.RaiseLastingAlarm(r.partition, describe("with a write of an approved loss in its tables"))
	case seal.Approved && r.record.IsVoid(last) && r.precedesForcedRebuild(last.Ballot):
		r.env.RaiseLastingAlarm(r.partition, describe(fmt.Sprintf("beyond decree %d of the approval after `salvor meta rebuild`", seal.Position.Decree)))
		r.ReportReturnedWrites(r.record.IsVoid)
	case seal.Approved && r.record.IsVoid(last):
		// A copy's committed point lags, so any entry beyond an approval may have been acknowledged.
		r.env.RaiseLastingAlarm(r.partition, describe(fmt.Sprintf("beyond decree %d of an approved loss", seal.Position.Decree)))
	case r.record.IsVoid(r.GetCommitted()):
		r.env.RaiseLastingAlarm(r.partition, describe(fmt.Sprintf(
			"beyond decree %d of a proven recovery, but its log has lost records and may be wrong about that", seal.Position.Decree)))
	case firstSeal.Pruned == model.PrunedApproved:
		r.env.RaiseLastingAlarm(r.partition, describe("before an approved loss whose seal is no longer stored"))
	}
}
