package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/kv"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// evaluateWrite continues advanceWrite for a write whose entry depends on the state.
func (r *Replica) evaluateWrite(write *waitingWrite) {
	if write.HasTransaction() && r.env.transactions.isBusy() {
		if r.env.transactions.mayOutlast(r.env.Now(), write.timesOutAt) {
			r.refuseWrite(write, busyLoopRefusal)
			return
		}
		waiting := *write
		r.env.queueTransaction(func(isLate bool) {
			if isLate {
				r.refuseWrite(&waiting, busyLoopRefusal)
			} else {
				r.advanceWrite(&waiting)
			}
		})
		return
	}
	var result kv.Result
	switch outcome := r.evaluateRequest(&write.Write, write.caller.expiryWait, &result); {
	case outcome == kv.OutcomeNeedsTables:
		loading := &loadingWrite{*write, r, r.log.manifest}
		r.machine.LoadStoredValue(&loading.Write, loading)
	case outcome == kv.OutcomeAwaitsExpiry:
		waiting := write.copyForWait()
		r.machine.AwaitExpiry(&waiting.caller.expiryWait, result.StoredExpiry,
			func() { r.advanceWrite(&waiting) }, func(refusal wire.Response) { r.refuseWrite(&waiting, refusal) })
	case outcome == kv.OutcomeRefused:
		r.refuseWrite(write, result.Response)
	case (outcome == kv.OutcomeUnchanged || outcome == kv.OutcomeConfirmation) && write.mayBeRevived:
		r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Detail: "the seal that voids an earlier attempt is not on two disks yet"})
	case outcome == kv.OutcomeUnchanged:
		if result.Response.Status != wire.StatusOK {
			result.Response.Finding = write.finding
		}
		r.finishRead(write.caller, r.grantBallot, result.Barrier, result.Response, nil)
	case outcome == kv.OutcomeSet && write.Entry.Kind == model.EntryTransaction && r.CheckSpace().Status != wire.StatusOK:
		r.refuseWrite(write, r.CheckSpace())
	case outcome == kv.OutcomeDelete && !r.primary.checkpoints.AdmitDelete(len(write.Entry.Key)+result.ElementKeySize, result.StoredSize):
		r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Detail: "the disks are full, and a merge must first apply the earlier deletes"})
	case (outcome == kv.OutcomeRewrite || outcome == kv.OutcomeConfirmation) &&
		!r.primary.checkpoints.AdmitRewrite(len(write.Entry.Key)+result.StoredSize):
		r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Detail: "the disks are full, and a merge must first free the values of earlier expiries or deletes"})
	default:
		if write.caller.Size += result.AddedSize; result.AddedSize > 0 && !r.env.AddPendingBytes(result.AddedSize) {
			r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Overloaded: true, Detail: "the node is overloaded: too many pending values"})
			return
		}
		write.Entry = r.log.cloneEntry(&write.Entry)
		if outcome == kv.OutcomeConfirmation {
			r.finishRead(write.caller, r.grantBallot, r.appendAdmittedEntry(&write.Entry), result.Response, nil)
		} else if decree := r.appendWrite(write); result.StoredExpiry != 0 {
			r.primary.writes.expiryBarrier = decree
		}
	}
}

// evaluateRequest is kv.Machine.Evaluate, and counts the time of a transaction.
func (r *Replica) evaluateRequest(write *kv.Write, wait kv.ExpiryWait, result *kv.Result) kv.Outcome {
	if write.HasTransaction() {
		defer func(startedAt time.Duration) { r.env.transactions.usedTime += r.env.Now() - startedAt }(r.env.Now())
	}
	return r.machine.Evaluate(write, wait, result)
}

// CheckSpace returns the refusal of a write that adds a value, or a response with wire.StatusOK.
func (r *Replica) CheckSpace() wire.Response {
	switch member := r.FindFullMember(); {
	case member != "":
		return wire.Response{Status: wire.StatusReadOnly, Detail: "the disk of " + member + " is full; delete keys, or add disk space"}
	case r.primary != nil && r.primary.checkpoints.GetTableListSize() > maxTableListSize:
		return wire.Response{Status: wire.StatusReadOnly, Detail: "the partition has too many tables for the length of its keys; delete keys, or use more partitions"}
	case !r.env.Tables.Merges.AdmitsWrites(r.partition, r.env.Now()) || r.primary != nil && r.primary.checkpoints.IsMergeOutrun(r.GetMemorySize()):
		return wire.Response{Status: wire.StatusTryAgain, Overloaded: true, Detail: "the node is overloaded: its merges lag, and disk space is low"}
	default:
		return wire.Response{}
	}
}

// loadingWrite is a write whose key is being read from the tables of manifest.
type loadingWrite struct {
	waitingWrite
	replica  *Replica
	manifest *model.Manifest
}

func (w *loadingWrite) HandleLoaded(err error) {
	if r := w.replica; err != nil {
		r.refuseWrite(&w.waitingWrite, r.handleReadError(r.replaceStaleDamage(err, w.manifest)))
	} else {
		r.advanceWrite(&w.waitingWrite)
	}
}
