package replica

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// requestTimeout bounds how long a write waits for a decree, a read for its check, and an orphaned write
// for the seal that tells its fate.
const requestTimeout = 3 * time.Second

// pendingWrite is a client's write that has a decree and awaits its commit.
type pendingWrite struct {
	caller Caller
	decree proto.Decree
}

// blockedWrite is a client's write that awaits a higher decree limit.
type blockedWrite struct {
	caller Caller
	entry  proto.Entry
	since  time.Duration
}

// writeQueue holds a primary's unanswered writes in arrival order. The node bounds their total size.
type writeQueue struct {
	pending []pendingWrite
	blocked []blockedWrite
}

// orphanedWrites were pending under ballot when the primary lost its role.
type orphanedWrites struct {
	writes []pendingWrite
	ballot proto.Ballot
	since  time.Duration
}

// HandleRequest starts a valid client request. Host.Respond is called exactly once for caller.
func (r *Replica) HandleRequest(caller Caller, request *proto.Request) {
	switch {
	case !r.isServing():
		r.refuseRequest(caller, proto.StatusWrongNode, "the node does not serve the partition")
	case r.isBehindApproval():
		r.refuseRequest(caller, proto.StatusTryAgain, "the replica is fetching the tables that apply an approved loss")
	case !request.Operation.IsWrite():
		r.startRead(caller, request)
	case r.primary == nil:
		r.refuseRequest(caller, proto.StatusReadOnly, "the partition has one live replica")
	default:
		entry := proto.Entry{Kind: proto.EntryDelete, Key: request.Key}
		if request.Operation == proto.OperationSet {
			entry.Kind, entry.Value = proto.EntrySet, request.Value
		}
		if queue := &r.primary.writes; len(queue.blocked) == 0 && r.canAssignDecree() {
			r.assignWrite(caller, r.log.cloneEntry(&entry))
		} else {
			queue.blocked = append(queue.blocked, blockedWrite{caller, r.log.cloneEntry(&entry), r.env.Now()})
		}
		r.maybeRequestLimit()
	}
}

func (r *Replica) isServing() bool {
	return r.primary != nil || r.grant.Role == proto.RoleReader && r.assembly.complete
}

func (r *Replica) refuseRequest(caller Caller, status proto.Status, detail string) {
	r.env.Respond(caller, proto.Response{Status: status, Detail: detail})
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

func (r *Replica) assignWrite(caller Caller, entry proto.Entry) {
	r.primary.writes.pending = append(r.primary.writes.pending, pendingWrite{caller, r.assignDecree(entry)})
}

func (r *Replica) assignBlockedWrites() {
	queue := &r.primary.writes
	for len(queue.blocked) > 0 && r.canAssignDecree() {
		r.assignWrite(queue.blocked[0].caller, queue.blocked[0].entry)
		queue.blocked = queue.blocked[1:]
	}
	r.maybeRequestLimit()
}

// acknowledgeWrites answers the pending writes up to the decree through, which are now committed.
func (r *Replica) acknowledgeWrites(through proto.Decree) {
	queue := &r.primary.writes
	isolated := r.env.IsIsolated()
	count := 0
	for ; count < len(queue.pending) && queue.pending[count].decree <= through; count++ {
		write := queue.pending[count]
		response := proto.Response{Ballot: r.grantBallot, Decree: write.decree}
		switch entry := &r.log.entries[r.log.countThrough(write.decree)-1]; {
		case isolated:
			r.refuseRequest(write.caller, proto.StatusUnknown, "the primary is isolated from the metadata service")
		case entry.Kind == proto.EntryDelete:
			r.acknowledgeDelete(write.caller, response, entry)
		default:
			r.env.Respond(write.caller, response)
		}
	}
	queue.pending = slices.Delete(queue.pending, 0, count)
}

// acknowledgeDelete answers a committed delete with whether its key existed before it.
func (r *Replica) acknowledgeDelete(caller Caller, response proto.Response, entry *proto.Entry) {
	r.lookUpKey(entry.Key, entry.PreviousDecree(), func(_ []byte, found bool, err error) {
		response.Found = found
		if err != nil {
			response.Status, response.Detail = proto.StatusUnknown, "the key is deleted, but its earlier value is unreadable: "+err.Error()
		}
		r.env.Respond(caller, response)
	})
}

// orphanWrites ends the primary's requests. A pending write's fate is known only from the next seal.
func (r *Replica) orphanWrites() {
	r.abandonOrphans()
	r.orphans = orphanedWrites{r.primary.writes.pending, r.grantBallot, r.env.Now()}
	for _, write := range r.primary.writes.blocked {
		r.refuseRequest(write.caller, proto.StatusWrongNode, "the primary changed")
	}
	for _, read := range r.primary.reads.unconfirmed {
		r.refuseRequest(read.caller, proto.StatusWrongNode, "the primary changed")
	}
}

// resolveOrphans answers the orphaned writes once a seal follows their ballot. A void write was never applied.
func (r *Replica) resolveOrphans() {
	if bound, seal := r.record.GetDecreeBound(r.orphans.ballot); len(r.orphans.writes) > 0 && seal != nil {
		r.orphans.writes = slices.DeleteFunc(r.orphans.writes, func(write pendingWrite) bool {
			// A lone reader may have served the write before an approval voided it.
			void := write.decree > bound && !seal.Approved
			if void {
				r.refuseRequest(write.caller, proto.StatusWrongNode, "the primary changed before the write was committed")
			}
			return void
		})
		r.abandonOrphans()
	}
}

func (r *Replica) expireOrphans(now time.Duration) {
	if len(r.orphans.writes) > 0 && now-r.orphans.since > requestTimeout {
		r.abandonOrphans()
	}
}

func (r *Replica) abandonOrphans() {
	for _, write := range r.orphans.writes {
		r.refuseRequest(write.caller, proto.StatusUnknown, "the primary changed while the write was pending")
	}
	r.orphans.writes = nil
}

// expireRequests refuses the blocked writes and unconfirmed reads that have waited for requestTimeout.
func (r *Replica) expireRequests(now time.Duration) {
	writes, reads := &r.primary.writes, &r.primary.reads
	for len(writes.blocked) > 0 && now-writes.blocked[0].since > requestTimeout {
		r.refuseRequest(writes.blocked[0].caller, proto.StatusTryAgain,
			"the partition awaits a higher decree limit from the metadata service")
		writes.blocked = writes.blocked[1:]
	}
	for len(reads.unconfirmed) > 0 && now-reads.unconfirmed[0].since > requestTimeout {
		r.refuseRequest(reads.takeFirst().caller, proto.StatusTryAgain, "the primary has no lease and cannot reach its backups")
	}
}
