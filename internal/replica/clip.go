package replica

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// getSettledDecree returns the decree through which the log's entries are known to have been committed. A log that
// has lost records may combine the committed point of one history with the entries of another.
func (r *Replica) getSettledDecree() proto.Decree {
	if r.env.Identity.GetTail(r.tailEpoch) == proto.TailUnbounded {
		return r.log.getBase()
	}
	return r.committed
}

// clipLog keeps the longest prefix of the log that the record's seals show to be valid. A replica that keeps its
// role was clipped when it took the role, and has since accepted only valid entries.
func (r *Replica) clipLog() {
	settled := r.getSettledDecree()
	if r.grant.Role != proto.RoleNone || r.record.IsValid(r.log.getLast(), settled) {
		return
	}
	count := len(r.log.entries)
	for count >= 0 && !r.record.IsValid(r.log.getPrefixPosition(count), settled) {
		count--
	}
	if count < 0 {
		r.reportExcess(r.log.manifest.Position)
		r.discardLog(proto.Truncation{})
		return
	}
	r.reportExcess(r.log.getPrefixPosition(count + 1))
	r.truncateLog(proto.Truncation{Keep: r.log.getPrefixPosition(count).Decree})
}

// reportExcess raises an alarm if the log, which is about to lose everything from first on, may hold acknowledged
// writes that the partition lacks.
func (r *Replica) reportExcess(first proto.Position) {
	last := r.log.getLast()
	_, seal := r.record.GetDecreeBound(last.Ballot)
	_, firstSeal := r.record.GetDecreeBound(first.Ballot)
	var cause string
	switch {
	case seal.Approved && r.record.IsVoid(last):
		// A copy's committed point lags, so any entry beyond an approval may have been acknowledged.
		cause = fmt.Sprintf("beyond decree %d of an approved loss", seal.Position.Decree)
	case r.record.IsVoid(r.GetCommitted()):
		cause = fmt.Sprintf("beyond decree %d of a recovery that was taken as proven: a fault outside the fault model occurred",
			seal.Position.Decree)
	case firstSeal.Pruned == proto.PrunedApproved:
		cause = "before an approved loss whose seal is no longer stored"
	default:
		return
	}
	r.env.RaiseAlarm(fmt.Sprintf("partition %d: this copy reached decree %d and had committed %d, %s; the excess is in quarantine",
		r.partition, last.Decree, r.committed, cause))
}
