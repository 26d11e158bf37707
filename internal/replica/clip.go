package replica

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// clipLog discards the entries that the record's seals void.
func (r *Replica) clipLog() {
	if !r.record.IsVoid(r.log.getLast()) {
		return
	}
	count := len(r.log.entries)
	for count > 0 && r.record.IsVoid(r.log.entries[count-1].Position()) {
		count--
	}
	keep := r.log.getPrefixPosition(count)
	// A copy's committed point lags, so any entry beyond an approval may have been acknowledged.
	_, seal := r.record.GetDecreeBound(r.log.getLast().Ballot)
	if keep.Decree < r.committed || r.record.IsVoid(keep) || seal.Approved {
		cause := "a recovery that was taken as proven: a fault outside the fault model occurred"
		if seal.Approved {
			cause = "an approved loss"
		}
		r.env.RaiseAlarm(fmt.Sprintf("partition %d: this copy reached decree %d and had committed %d, beyond decree %d of %s; "+
			"the excess is in quarantine", r.partition, r.log.getLast().Decree, r.committed, seal.Position.Decree, cause))
	}
	if r.record.IsVoid(keep) {
		r.discardLog(proto.Truncation{})
		return
	}
	r.truncateLog(proto.Truncation{Keep: keep.Decree})
}
