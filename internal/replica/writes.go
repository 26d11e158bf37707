package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// waitingWrite is one attempt of a client's write that has no decree yet.
type waitingWrite struct {
	caller   Caller
	entry    proto.Entry
	deadline proto.Deadline
	// finding accompanies a refusal.
	finding proto.Finding
	// readManifest is the checkpoint from which a delete's entry.Existed was read, or nil.
	readManifest *proto.Manifest
}

// pendingWrite is a client's write that has a decree and awaits its commit.
type pendingWrite struct {
	caller  Caller
	ballot  proto.Ballot
	decree  proto.Decree
	existed bool
}

// writeQueue holds a primary's unanswered writes. The node bounds their total size.
type writeQueue struct {
	// pending is in decree order.
	pending []pendingWrite
	// blocked awaits a higher decree limit, in arrival order.
	blocked []waitingWrite
}

// HandleRequest starts a valid client request. Host.Respond is called exactly once for caller.
func (r *Replica) HandleRequest(caller Caller, request *proto.Request) {
	switch {
	case !r.isServing():
		r.refuseRequest(caller, proto.StatusWrongNode, "the node does not serve the partition")
	case r.needsDeletedRange(request):
		r.RefuseNewWork(caller, request, proto.Response{
			Status: proto.StatusTryAgain, Detail: "the replica is fetching the tables that apply an approved loss",
		})
	case !request.Operation.IsWrite():
		r.startRead(caller, request)
	case r.primary == nil:
		r.RefuseNewWork(caller, request, proto.Response{Status: proto.StatusReadOnly, Detail: "the partition has one live replica"})
	case request.Deadline.Ballot != r.grantBallot:
		r.RefuseNewWork(caller, request, proto.Response{Status: proto.StatusWrongNode, Ballot: r.grantBallot})
	default:
		r.startWrite(caller, request)
	}
}

// RefuseNewWork answers a valid request with refusal, unless it is the retry of a write that has a decree.
func (r *Replica) RefuseNewWork(caller Caller, request *proto.Request, refusal proto.Response) {
	var isAnswered bool
	if refusal.Finding, isAnswered = r.resolveRetry(caller, request); !isAnswered {
		r.env.Respond(caller, refusal)
	}
}

func (r *Replica) isServing() bool {
	return r.primary != nil || r.grant.Role == proto.RoleReader && r.assembly.complete
}

func (r *Replica) refuseRequest(caller Caller, status proto.Status, detail string) {
	r.env.Respond(caller, proto.Response{Status: status, Detail: detail})
}

func (r *Replica) refuseWrite(write *waitingWrite, refusal proto.Response) {
	refusal.Finding = write.finding
	r.env.Respond(write.caller, refusal)
}

func (r *Replica) startWrite(caller Caller, request *proto.Request) {
	finding, isAnswered := r.resolveRetry(caller, request)
	if isAnswered {
		return
	}
	write := waitingWrite{caller: caller, deadline: request.Deadline, finding: finding}
	if request.Retry != nil && finding != proto.FindingAbsent {
		r.refuseWrite(&write, proto.Response{Status: proto.StatusTryAgain, Detail: "the primary cannot tell the fate of an earlier attempt"})
		return
	}
	entry := proto.Entry{Kind: proto.EntryDelete, Key: request.Key, Write: request.Write, Lag: request.Lag}
	if request.Operation == proto.OperationSet {
		entry.Kind, entry.Value = proto.EntrySet, request.Value
	}
	write.entry = r.log.cloneEntry(&entry)
	r.advanceWrite(&write)
}

// advanceWrite gives write a decree, refuses it, or makes it wait. It is the only way to a decree, so it runs again
// after each wait.
func (r *Replica) advanceWrite(write *waitingWrite) {
	if r.primary == nil || r.grantBallot != write.deadline.Ballot {
		r.refuseWrite(write, proto.Response{Status: proto.StatusWrongNode, Detail: "the primary changed"})
		return
	}
	switch queue := &r.primary.writes; {
	case write.hasExpired(r.env.Now()):
		r.refuseWrite(write, proto.Response{Status: proto.StatusTryAgain, Expired: true, Detail: "the write's deadline has passed"})
	case r.env.retries.isSuperseded(retryKey{r.partition, write.entry.Write}, write.caller.ID):
		r.refuseWrite(write, proto.Response{Status: proto.StatusTryAgain, Detail: "a later attempt of the write has arrived"})
	case len(queue.blocked) > 0 || !r.canAssignDecree():
		queue.blocked = append(queue.blocked, *write)
	case write.entry.Kind == proto.EntryDelete && !r.resolveExisted(write):
		r.readExisted(*write)
	default:
		queue.pending = append(queue.pending, pendingWrite{write.caller, r.grantBallot, r.assignDecree(write.entry), write.entry.Existed})
	}
	r.maybeRequestLimit()
}

func (w *waitingWrite) hasExpired(now time.Duration) bool { return int64(now) >= w.deadline.Time }

// resolveExisted sets the result that a delete has as the log's next entry. It returns false if that needs the tables.
func (r *Replica) resolveExisted(write *waitingWrite) bool {
	switch newest := r.findNewestEntry(write.entry.Key); {
	case newest != nil:
		write.entry.Existed = newest.Kind == proto.EntrySet
	case r.log.manifest.IsEmpty():
		write.entry.Existed = false
	default:
		return write.readManifest == r.log.manifest
	}
	return true
}

func (r *Replica) readExisted(write waitingWrite) {
	write.readManifest = r.log.manifest
	r.env.Tables.Get(r.partition, r.getReadManifest(), write.entry.Key, func(_ []byte, found bool, err error) {
		if err != nil {
			r.refuseWrite(&write, r.handleReadError(err))
			return
		}
		write.entry.Existed = found
		r.advanceWrite(&write)
	})
}

func (r *Replica) canAssignDecree() bool { return r.getNextDecree() <= r.record.DecreeLimit }

// assignDecree appends entry as the next of the partition's history.
func (r *Replica) assignDecree(entry proto.Entry) proto.Decree {
	last := r.log.getLast()
	entry.Ballot, entry.Decree, entry.Time = r.grantBallot, r.getNextDecree(), r.env.GetWallTime()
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
	index, _ := slices.BinarySearchFunc(queue.pending, write.decree, func(other pendingWrite, decree proto.Decree) int {
		return cmp.Compare(other.decree, decree)
	})
	queue.pending = slices.Insert(queue.pending, index, write)
}

func (r *Replica) sendReceipt(write *pendingWrite) {
	r.env.Respond(write.caller, proto.Response{Ballot: write.ballot, Decree: write.decree, Found: write.existed})
}

// acknowledgeWrites answers the pending writes up to the decree through, which are now committed.
func (r *Replica) acknowledgeWrites(through proto.Decree) {
	queue := &r.primary.writes
	isolated := r.env.IsIsolated()
	count := 0
	for ; count < len(queue.pending) && queue.pending[count].decree <= through; count++ {
		if write := &queue.pending[count]; isolated {
			r.refuseRequest(write.caller, proto.StatusUnknown, "the primary is isolated from the metadata service")
		} else {
			r.sendReceipt(write)
		}
	}
	queue.pending = slices.Delete(queue.pending, 0, count)
}

// endRequests answers the requests of a primary that loses its role. The successor knows the pending writes' fates.
func (r *Replica) endRequests() {
	queue := &r.primary.writes
	for _, write := range queue.pending {
		r.refuseRequest(write.caller, proto.StatusUnknown, "the primary changed while the write was pending")
	}
	for index := range queue.blocked {
		r.refuseWrite(&queue.blocked[index], proto.Response{Status: proto.StatusWrongNode, Detail: "the primary changed"})
	}
	for _, read := range r.primary.reads.unconfirmed {
		r.refuseRequest(read.caller, proto.StatusWrongNode, "the primary changed")
	}
}

// expireWrites refuses the blocked writes whose deadlines have passed.
func (r *Replica) expireWrites(now time.Duration) {
	queue := &r.primary.writes
	r.env.retries.expireAttempts(now)
	queue.blocked = slices.DeleteFunc(queue.blocked, func(write waitingWrite) bool {
		if write.hasExpired(now) {
			r.refuseWrite(&write, proto.Response{
				Status: proto.StatusTryAgain, Detail: "the partition awaits a higher decree limit from the metadata service",
			})
		}
		return write.hasExpired(now)
	})
}
