package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/kv"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/admission"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// waitingWrite is one attempt of a client's write that has no decree yet.
type waitingWrite struct {
	kv.Write
	caller   Caller
	deadline model.Deadline
	// timesOutAt is when the client stops waiting for the outcome.
	timesOutAt time.Duration
	// finding accompanies a refusal.
	finding model.Finding
	// mayBeRevived is set if an earlier attempt is void only by a seal that fewer than two disks are known to hold.
	mayBeRevived bool
}

// copyForWait omits the stored value, which the node's bound on pending bytes does not count.
func (w *waitingWrite) copyForWait() waitingWrite {
	waiting := *w
	waiting.ReleaseStoredValue()
	return waiting
}

// pendingWrite is a client's write that has a decree and awaits its commit.
type pendingWrite struct {
	caller   Caller
	ballot   model.Ballot
	decree   model.Decree
	existed  bool
	previous string
}

// writeQueue holds a primary's unanswered writes. The node bounds their total size.
type writeQueue struct {
	// pending is in decree order.
	pending []pendingWrite
	// blocked awaits a higher decree limit, in arrival order.
	blocked []waitingWrite
	// expiryBarrier is the last decree whose write found a key with an expiry present. Until that is committed, the
	// committed state must not show the key as expired.
	expiryBarrier model.Decree
	admission     admission.Controller
}

// HandleRequest starts a valid client request. Host.Respond is called exactly once for caller.
func (r *Replica) HandleRequest(caller Caller, request *wire.Request) {
	switch {
	case !r.isServing():
		r.refuseRequest(caller, wire.StatusWrongNode, "the node does not serve the partition")
	case r.record.IsStopped():
		r.RefuseNewWork(caller, request, wire.Response{
			Status: wire.StatusUnavailable, Detail: "the partition lacks committed writes, and awaits the approval of that loss",
		})
	case r.hasUnstoredApproval():
		r.RefuseNewWork(caller, request, wire.Response{Status: wire.StatusUnavailable, Detail: unconfirmedDetail})
	case r.deletions.NeedsDeletedRange(request):
		r.RefuseNewWork(caller, request, wire.Response{Status: wire.StatusTryAgain, Detail: kv.ErrUndecided.Error()})
	case request.Operation == wire.OperationQuery:
		r.startQuery(caller, request)
	case request.Operation == wire.OperationExport:
		r.startExport(caller, request)
	case !request.Operation.IsWrite():
		r.startRead(caller, request)
	case r.primary == nil:
		r.RefuseNewWork(caller, request, wire.Response{Status: wire.StatusReadOnly, Detail: wire.LoneReplicaDetail})
	case request.Deadline.Ballot != r.grantBallot:
		r.RefuseNewWork(caller, request, wire.Response{Status: wire.StatusWrongNode, Ballot: r.grantBallot})
	default:
		r.startWrite(caller, request)
	}
}

// RefuseNewWork answers a valid request with refusal, unless it is the retry of a write that has a decree.
func (r *Replica) RefuseNewWork(caller Caller, request *wire.Request, refusal wire.Response) {
	if !r.extendReceiptIndex(request) {
		waiting := *request
		r.env.AwaitIndexBudget(func() { r.RefuseNewWork(caller, &waiting, refusal) })
	} else if finding, isAnswered := r.resolveRetry(caller, request); !isAnswered {
		refusal.Finding = r.getFinalFinding(request.Retry, finding)
		r.env.Respond(caller, refusal)
	}
}

func (r *Replica) isServing() bool {
	return r.primary != nil || r.grant.Role == model.RoleReader && r.assembly.complete
}

func (r *Replica) refuseRequest(caller Caller, status wire.Status, detail string) {
	r.env.Respond(caller, wire.Response{Status: status, Detail: detail})
}

func (r *Replica) refuseWrite(write *waitingWrite, refusal wire.Response) {
	refusal.Finding = write.finding
	r.env.Respond(write.caller, refusal)
}

func (r *Replica) startWrite(caller Caller, request *wire.Request) {
	if !r.extendReceiptIndex(request) {
		waiting := *request
		r.env.AwaitIndexBudget(func() { r.HandleRequest(caller, &waiting) })
		return
	}
	finding, isAnswered := r.resolveRetry(caller, request)
	if isAnswered {
		return
	}
	write := waitingWrite{caller: caller, deadline: request.Deadline, timesOutAt: r.env.Now() + request.GetTimeout(), finding: finding}
	if request.Retry != nil && finding != model.FindingAbsent {
		r.refuseWrite(&write, wire.Response{Status: wire.StatusTryAgain, Detail: "the primary cannot tell the fate of an earlier attempt"})
		return
	}
	write.finding = r.getFinalFinding(request.Retry, finding)
	write.mayBeRevived = write.finding != finding
	write.SetRequest(request)
	if write.IsBlind() {
		write.Entry = r.log.cloneEntry(&write.Entry)
	}
	r.advanceWrite(&write)
}

// advanceWrite gives write a decree, refuses it, or makes it wait. It is the only way to a decree, so it runs again
// after each wait.
func (r *Replica) advanceWrite(write *waitingWrite) {
	if r.primary == nil || r.grantBallot != write.deadline.Ballot {
		r.refuseWrite(write, wire.Response{Status: wire.StatusWrongNode, Detail: "the primary changed"})
		return
	}
	switch queue, now := &r.primary.writes, r.env.Now(); {
	case write.hasExpired(now):
		r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Expired: true, Detail: "the write's deadline has passed"})
	case r.env.retries.isSuperseded(retryKey{r.partition, write.Entry.Write}, write.caller.ID):
		r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Detail: "a later attempt of the write has arrived"})
	case r.env.IsUnconfirmed:
		r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Detail: unconfirmedDetail})
	case !queue.admission.AdmitWrite(getEntrySize(&write.Entry), write.timesOutAt-now, now):
		// Response.Overloaded would shrink the client's window for the node's other partitions too.
		r.refuseWrite(write, wire.Response{Status: wire.StatusTryAgain, Detail: wire.OverloadedPartitionDetail})
	case len(queue.blocked) > 0 || !r.canAssignDecree():
		queue.blocked = append(queue.blocked, write.copyForWait())
	case write.IsBlind():
		r.appendWrite(write)
	default:
		r.evaluateWrite(write)
	}
	r.maybeRequestLimit()
}

func (w *waitingWrite) hasExpired(now time.Duration) bool { return int64(now) >= w.deadline.Time }

// appendWrite gives the final entry of write its decree.
func (r *Replica) appendWrite(write *waitingWrite) model.Decree {
	queue, decree := &r.primary.writes, r.appendAdmittedEntry(&write.Entry)
	queue.pending = append(queue.pending, pendingWrite{write.caller, r.grantBallot, decree, write.Entry.Existed, write.Entry.Previous})
	return decree
}

func (r *Replica) appendAdmittedEntry(entry *model.Entry) model.Decree {
	decree := r.assignDecree(*entry)
	r.env.Tables.Merges.AddWrite(int64(len(entry.Key)+len(entry.Value)), r.env.Now())
	r.primary.writes.admission.AddWrite(decree, getEntrySize(entry), r.env.Now())
	return decree
}

func (r *Replica) canAssignDecree() bool {
	return !r.env.IsUnconfirmed && r.getNextDecree() <= r.getDecreeLimit()
}

// assignDecree appends entry as the next of the partition's history.
func (r *Replica) assignDecree(entry model.Entry) model.Decree {
	last := r.log.getLast()
	entry.Ballot, entry.Decree, entry.Time = r.grantBallot, r.getNextDecree(), r.env.GetWallTime()
	entry.Disputed = r.env.GetDisputedTime()
	assertInvariant(entry.Decree <= r.record.DecreeLimit, "no decree exceeds the stored limit")
	entry.Skipped = entry.Decree - last.Decree - 1
	entry.Digest = entry.ComputeDigest(r.partition, last.Digest)
	r.appendEntry(entry)
	r.env.ScheduleFlush(r)
	return entry.Decree
}

func (r *Replica) assignBlockedWrites() {
	queue := &r.primary.writes
	blocked := queue.blocked
	queue.blocked = nil
	for ; len(blocked) > 0 && r.canAssignDecree(); blocked = blocked[1:] {
		r.advanceWrite(&blocked[0])
	}
	queue.blocked = append(queue.blocked, blocked...)
	r.maybeRequestLimit()
}

// awaitCommit answers write, which has a decree, once that is committed.
func (r *Replica) awaitCommit(write pendingWrite) {
	if write.decree <= r.committed {
		r.sendReceipt(&write)
		return
	}
	queue := &r.primary.writes // A lone reader has committed its whole log.
	index, _ := slices.BinarySearchFunc(queue.pending, write.decree, func(other pendingWrite, decree model.Decree) int {
		return cmp.Compare(other.decree, decree)
	})
	queue.pending = slices.Insert(queue.pending, index, write)
}

func (r *Replica) sendReceipt(write *pendingWrite) {
	response := wire.Response{Ballot: write.ballot, Decree: write.decree, Found: write.existed}
	if write.previous != "" {
		response.Value = []byte(write.previous)
	}
	r.env.Respond(write.caller, response)
}

// acknowledgeWrites answers the pending writes up to the decree through, which are now committed.
func (r *Replica) acknowledgeWrites(through model.Decree) {
	queue := &r.primary.writes
	isolated := r.env.IsIsolated()
	count := 0
	for ; count < len(queue.pending) && queue.pending[count].decree <= through; count++ {
		if write := &queue.pending[count]; isolated {
			r.refuseRequest(write.caller, wire.StatusUnknown, "the primary is isolated from the metadata service")
		} else {
			r.sendReceipt(write)
		}
	}
	queue.pending = slices.Delete(queue.pending, 0, count)
	queue.admission.CommitWrites(through, r.env.Now())
}

// endRequests answers the requests of a primary that loses its role. The successor knows the pending writes' fates.
func (r *Replica) endRequests() {
	queue := &r.primary.writes
	for _, write := range queue.pending {
		r.refuseRequest(write.caller, wire.StatusUnknown, "the primary changed while the write was pending")
	}
	for index := range queue.blocked {
		r.refuseWrite(&queue.blocked[index], wire.Response{Status: wire.StatusWrongNode, Detail: "the primary changed"})
	}
	for _, read := range r.primary.reads.unconfirmed {
		r.refuseRequest(read.caller, wire.StatusWrongNode, "the primary changed")
	}
}

// expireWrites refuses the blocked writes whose deadlines have passed.
func (r *Replica) expireWrites(now time.Duration) {
	queue := &r.primary.writes
	r.env.retries.expireAttempts(now)
	queue.admission.Tick(now)
	queue.blocked = slices.DeleteFunc(queue.blocked, func(write waitingWrite) bool {
		if write.hasExpired(now) {
			r.refuseWrite(&write, wire.Response{
				Status: wire.StatusTryAgain, Detail: "the partition awaits a higher decree limit from the metadata service",
			})
		}
		return write.hasExpired(now)
	})
}
