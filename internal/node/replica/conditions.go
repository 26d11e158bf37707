package replica

import (
	"bytes"
	"cmp"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The primary evaluates a write against the end of its log, in the step that assigns the decree. The entry holds the
// result: a plain set or delete, and what a retry must be answered. A write whose condition fails is a read.

// storedVersion is what the tables of manifest hold for the key of a write.
type storedVersion struct {
	table.Version
	manifest *model.Manifest
}

// evaluateWrite continues advanceWrite for a write other than a plain set.
func (r *Replica) evaluateWrite(write *waitingWrite) {
	current, isRead := table.Version{}, true
	if write.operation != wire.OperationSet || write.options.ReadsKey() {
		current, isRead = r.findNewestVersion(write)
	}
	switch {
	case !isRead:
		r.readStoredVersion(*write)
	case r.isExpiryUnsettled(&write.caller, r.env.CommittedTime, current.ExpiresAt):
		waiting := write.copyForWait()
		r.awaitExpiry(write.caller, current.ExpiresAt, write.finding, func(caller Caller) {
			waiting.caller = caller
			r.advanceWrite(&waiting)
		})
	default:
		current.ApplyTime(r.env.CommittedTime)
		r.decideWrite(write, cmp.Or(write.options, &wire.Options{}), &current)
	}
}

// findNewestVersion returns the state of write's key at the end of the log. It returns false if that needs the tables.
func (r *Replica) findNewestVersion(write *waitingWrite) (table.Version, bool) {
	switch newest := r.findNewestEntry(write.entry.Key); {
	case newest != nil:
		return table.NewVersion(newest), true
	case r.log.manifest.IsEmpty():
		return table.NewAbsentVersion(r.log.manifest), true
	case write.stored != nil && write.stored.manifest == r.log.manifest:
		return write.stored.Version, true
	default:
		return table.Version{}, false
	}
}

func (r *Replica) readStoredVersion(write waitingWrite) {
	stored := &storedVersion{manifest: r.log.manifest}
	r.env.Tables.LookupForClient(r.partition, r.getReadManifest(), write.entry.Key, func(version table.Version, err error) {
		if err != nil {
			r.refuseWrite(&write, r.handleReadError(err))
			return
		}
		stored.Version, write.stored = version, stored
		r.advanceWrite(&write)
	})
}

// decideWrite appends the entry that write makes of the key's state current, or answers that it makes none.
func (r *Replica) decideWrite(write *waitingWrite, options *wire.Options, current *table.Version) {
	expiresAt, hasPassed, isKnown := r.computeExpiry(options, current)
	if !isKnown {
		r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Detail: "too few wall clocks agree on the time for a relative expiry"})
		return
	}
	result := wire.Response{Found: current.Exists, Verdict: evaluateCondition(options, current, expiresAt)}
	if options.ReturnsValue {
		result.Value = current.Value
	}
	if write.operation == wire.OperationExpire && !current.Exists {
		result.Verdict = wire.VerdictFails
	}
	if result.Verdict != wire.VerdictHolds && write.mayBeRevived {
		r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Detail: "the seal that voids an earlier attempt is not on two disks yet"})
		return
	}
	if result.Verdict != wire.VerdictHolds {
		r.finishRead(write.caller, r.grantBallot, current.Decree, result, nil)
		return
	}
	entry, addedSize := &write.entry, len(result.Value)
	switch {
	case write.operation == wire.OperationDelete || hasPassed:
		if !r.admitDelete(len(entry.Key), len(current.Value)) {
			r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Detail: "the disks are full, and a merge must first apply the earlier deletes"})
			return
		}
		entry.Kind, entry.Value = model.EntryDelete, nil
	case write.operation == wire.OperationExpire:
		if !r.admitRewrite(len(entry.Key) + len(current.Value)) {
			r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Detail: "the disks are full, and a merge must first free the values of earlier expiries"})
			return
		}
		entry.Value, entry.ExpiresAt, addedSize = current.Value, expiresAt, addedSize+len(current.Value)
	default:
		entry.ExpiresAt = expiresAt
	}
	if write.caller.Size += addedSize; addedSize > 0 && !r.env.AddPendingBytes(addedSize) {
		r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Overloaded: true, Detail: "the node is overloaded: too many pending values"})
		return
	}
	entry.Existed, entry.Previous = current.Exists, string(result.Value)
	write.entry = r.log.cloneEntry(entry)
	if decree := r.appendWrite(write); current.ExpiresAt != 0 {
		r.primary.writes.expiryBarrier = decree
	}
}

// evaluateCondition takes the key's state, and the expiry that the write would give it.
func evaluateCondition(options *wire.Options, current *table.Version, expiresAt model.ClusterTime) wire.Verdict {
	holds, isExpiring := true, current.ExpiresAt != 0
	switch options.Condition {
	case wire.ConditionNone:
	case wire.ConditionAbsent:
		holds = !current.Exists
	case wire.ConditionPresent:
		holds = current.Exists
	case wire.ConditionEqual:
		holds = current.Exists && bytes.Equal(current.Value, options.Expected)
	case wire.ConditionUnchanged:
		if holds = current.Decree <= options.Decree; !holds && current.IsDecreeBound {
			return wire.VerdictUndecidable
		}
	case wire.ConditionPersistent:
		holds = current.Exists && !isExpiring
	case wire.ConditionExpiring:
		holds = isExpiring
	case wire.ConditionExtends:
		holds = isExpiring && expiresAt > current.ExpiresAt
	case wire.ConditionShortens:
		holds = !isExpiring || expiresAt < current.ExpiresAt
	case wire.ConditionShortensExpiring:
		holds = isExpiring && expiresAt < current.ExpiresAt
	}
	if holds {
		return wire.VerdictHolds
	}
	return wire.VerdictFails
}
