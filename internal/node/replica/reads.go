package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/kv"
	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// readTimeout bounds how long a read waits for its check.
const readTimeout = 3 * time.Second

// unconfirmedRead is the answer to a read, held until every backup has echoed check, and barrier is committed.
type unconfirmedRead struct {
	caller   Caller
	response wire.Response
	check    uint64
	barrier  model.Decree
	since    time.Duration
}

// readQueue confirms a primary's ballot with its backups while the node has no lease.
type readQueue struct {
	// check is the newest check number that has been sent.
	check       uint64
	unconfirmed []unconfirmedRead
	// valueSize is the size of the values in unconfirmed.
	valueSize int
}

// maxUnconfirmedSize is the valueSize at which a primary refuses further reads.
const maxUnconfirmedSize = 2 << 20

func (q *readQueue) takeFirst() unconfirmedRead {
	first := q.unconfirmed[0]
	q.unconfirmed[0] = unconfirmedRead{}
	q.unconfirmed, q.valueSize = q.unconfirmed[1:], q.valueSize-len(first.response.Value)
	return first
}

// startCheck takes a new check number if a read needs one. The last queued read may be an older one that awaits its barrier.
// The number never decreases, since an earlier echo would confirm a read that reused it.
func (q *readQueue) startCheck() {
	if count := len(q.unconfirmed); count > 0 {
		q.check = max(q.check, q.unconfirmed[count-1].check)
	}
}

// startedRead is a read that began under ballot and with the checkpoint manifest. It reflects the state once barrier is committed.
type startedRead struct {
	kv.Read
	replica  *Replica
	caller   Caller
	ballot   model.Ballot
	barrier  model.Decree
	manifest *model.Manifest
}

// startRead reads the committed state as of now, or as of the commit of its barrier.
func (r *Replica) startRead(caller Caller, request *wire.Request) {
	read := &startedRead{replica: r, caller: caller, ballot: r.grantBallot, manifest: r.log.manifest}
	read.Request, read.Wait = *request, caller.expiryWait
	needsBarrier := r.needsReadBarrier()
	if request.Operation != wire.OperationScan && !r.machine.ExtendKeyIndex(needsBarrier) {
		r.env.AwaitIndexBudget(read.restart)
		return
	}
	if needsBarrier {
		read.barrier = r.machine.FindLastWrite(request)
	}
	read.IncludesUncommitted = read.barrier > r.committed
	r.machine.StartRead(&read.Read, read)
}

func (read *startedRead) HandleResult(response wire.Response, err error) {
	read.replica.finishRead(read.caller, read.ballot, read.barrier, response, read.replica.replaceStaleDamage(err, read.manifest))
}

func (read *startedRead) HandleUnsettledExpiry(expiresAt model.ClusterTime) {
	r := read.replica
	r.machine.AwaitExpiry(&read.caller.expiryWait, expiresAt, read.restart, func(refusal wire.Response) { r.env.Respond(read.caller, refusal) })
}

// restart handles the request again after a wait.
func (read *startedRead) restart() {
	r := read.replica
	if r.grantBallot != read.ballot {
		read.caller.expiryWait = kv.ExpiryWait{} // A server in between may have used a later time.
	}
	r.HandleRequest(read.caller, &read.Request)
}

// needsReadBarrier reports whether a read must not precede the last entry of its key, as holds without a lease. A lone reader that a
// remote mark has proven may already show that entry, although no member of this write set is fenced. With a lease, only
// writeQueue.expiryBarrier needs one.
func (r *Replica) needsReadBarrier() bool {
	if r.committed == r.log.getLast().Decree || (r.primary == nil || r.primary.writes.expiryBarrier <= r.committed) && r.env.HasLease() {
		return false
	}
	return true
}

// finishRead answers a read that began under ballot, once no later primary can have served before it began.
func (r *Replica) finishRead(caller Caller, ballot model.Ballot, barrier model.Decree, response wire.Response, err error) {
	switch {
	case !r.isServing() || r.grantBallot != ballot:
		r.refuseRequest(caller, wire.StatusWrongNode, "the primary changed")
	case err != nil:
		r.env.Respond(caller, r.handleReadError(err))
	case r.env.HasLease() && barrier <= r.committed:
		r.env.Respond(caller, response)
	case r.primary == nil:
		r.refuseRequest(caller, wire.StatusTryAgain, "the lone reader has no lease")
	case r.primary.reads.valueSize >= maxUnconfirmedSize:
		r.refuseRequest(caller, wire.StatusTryAgain, "too many reads await the primary's backups")
	default:
		reads := &r.primary.reads
		reads.valueSize += len(response.Value)
		reads.unconfirmed = append(reads.unconfirmed, unconfirmedRead{caller, response, reads.check + 1, barrier, r.env.Now()})
		r.env.ScheduleFlush(r)
	}
}

var errStaleDamage = errors.New("the checkpoint with a lost table block was replaced during the read")

// replaceStaleDamage returns the error of a read of manifest. A lost block counts only while that is the checkpoint, because a
// salvage may have restored its keys in a later one.
func (r *Replica) replaceStaleDamage(err error, manifest *model.Manifest) error {
	if manifest != r.log.manifest && errors.Is(err, table.ErrDamaged) {
		return errStaleDamage
	}
	return err
}

// handleReadError reports a failed read of the tables, and returns the refusal of the request that needed it.
func (r *Replica) handleReadError(err error) wire.Response {
	if errors.Is(err, table.ErrDamaged) {
		r.env.ScheduleChanges(r)
		if r.awaitsOwnSalvage() {
			return wire.Response{Status: wire.StatusTryAgain, Detail: "the primary is salvaging a lost table block"}
		}
		return wire.Response{Status: wire.StatusDamaged, Detail: err.Error()}
	}
	if errors.Is(err, transaction.ErrReadLimit) {
		return wire.Response{Status: wire.StatusInvalid, Detail: err.Error()}
	}
	if !errors.Is(err, engine.ErrOverloaded) && !errors.Is(err, errStaleDamage) {
		r.env.ReportError(r.partition, err)
	}
	isOverloaded := errors.Is(err, engine.ErrOverloaded) && !errors.Is(err, engine.ErrScansOverloaded)
	return wire.Response{Status: wire.StatusTryAgain, Detail: err.Error(), Overloaded: isOverloaded}
}

// expireReads refuses the unconfirmed reads that have waited for readTimeout.
func (r *Replica) expireReads(now time.Duration) {
	for reads := &r.primary.reads; len(reads.unconfirmed) > 0 && now-reads.unconfirmed[0].since > readTimeout; {
		r.refuseRequest(reads.takeFirst().caller, wire.StatusTryAgain, "the primary cannot reach its backups to confirm the read")
	}
}

// releaseReads answers the reads whose check every awaited follower has echoed.
func (r *Replica) releaseReads() {
	reads := &r.primary.reads
	if len(reads.unconfirmed) == 0 || r.env.IsIsolated() || r.env.HasLostHolders() {
		return
	}
	confirmed := reads.check
	for _, follower := range r.primary.followers {
		if follower.isAwaited() {
			confirmed = min(confirmed, follower.check)
		}
	}
	var blocked []unconfirmedRead
	for len(reads.unconfirmed) > 0 && reads.unconfirmed[0].check <= confirmed {
		if read := reads.takeFirst(); read.barrier <= r.committed {
			r.env.Respond(read.caller, read.response)
		} else {
			blocked, reads.valueSize = append(blocked, read), reads.valueSize+len(read.response.Value)
		}
	}
	reads.unconfirmed = slices.Insert(reads.unconfirmed, 0, blocked...)
}
