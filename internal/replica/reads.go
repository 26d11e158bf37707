package replica

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
	"github.com/pinecrest-freight/salvor/internal/transfer"
)

// readTimeout bounds how long a read waits for its check.
const readTimeout = 3 * time.Second

// unconfirmedRead is the answer to a read, held until every backup has echoed check.
type unconfirmedRead struct {
	caller   Caller
	response proto.Response
	check    uint64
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

// startCheck takes a new check number if a read needs one.
func (q *readQueue) startCheck() {
	if count := len(q.unconfirmed); count > 0 {
		q.check = q.unconfirmed[count-1].check
	}
}

// lookUpKey calls done, at once or later, with key's committed value.
func (r *Replica) lookUpKey(key []byte, done func(value []byte, found bool, err error)) {
	if entry := r.findCommittedEntry(key); entry != nil {
		done(entry.Value, entry.Kind == proto.EntrySet, nil)
	} else if r.log.manifest.IsEmpty() {
		done(nil, false, nil)
	} else {
		r.env.Tables.Get(r.partition, r.getReadManifest(), key, done)
	}
}

// startRead reads the committed state as of now.
func (r *Replica) startRead(caller Caller, request *proto.Request) {
	ballot := r.grantBallot
	if request.Operation == proto.OperationScan {
		r.scanKeys(request.Key, request.Limit, func(response proto.Response, err error) { r.finishRead(caller, ballot, response, err) })
		return
	}
	withValue := request.Operation == proto.OperationGet
	r.lookUpKey(request.Key, func(value []byte, found bool, err error) {
		response := proto.Response{Found: found}
		if withValue {
			response.Value = value
		}
		r.finishRead(caller, ballot, response, err)
	})
}

// finishRead answers a read that began under ballot, once no later primary can have served before it began.
func (r *Replica) finishRead(caller Caller, ballot proto.Ballot, response proto.Response, err error) {
	switch {
	case !r.isServing() || r.grantBallot != ballot:
		r.refuseRequest(caller, proto.StatusWrongNode, "the primary changed")
	case err != nil:
		r.env.Respond(caller, r.handleReadError(err))
	case r.env.HasLease():
		r.env.Respond(caller, response)
	case r.primary == nil:
		r.refuseRequest(caller, proto.StatusTryAgain, "the lone reader has no lease")
	case r.primary.reads.valueSize >= maxUnconfirmedSize:
		r.refuseRequest(caller, proto.StatusTryAgain, "the primary has no lease, and too many reads await its backups")
	default:
		reads := &r.primary.reads
		reads.valueSize += len(response.Value)
		reads.unconfirmed = append(reads.unconfirmed, unconfirmedRead{caller, response, reads.check + 1, r.env.Now()})
		r.env.ScheduleFlush(r)
	}
}

// handleReadError reports a failed read of the tables, and returns the refusal of the request that needed it.
func (r *Replica) handleReadError(err error) proto.Response {
	if errors.Is(err, transfer.ErrDamaged) {
		r.env.ScheduleChanges(r)
		return proto.Response{Status: proto.StatusDamaged, Detail: err.Error()}
	}
	if !errors.Is(err, transfer.ErrOverloaded) {
		r.env.ReportError(r.partition, err)
	}
	return proto.Response{Status: proto.StatusTryAgain, Detail: err.Error()}
}

// expireReads refuses the unconfirmed reads that have waited for readTimeout.
func (r *Replica) expireReads(now time.Duration) {
	for reads := &r.primary.reads; len(reads.unconfirmed) > 0 && now-reads.unconfirmed[0].since > readTimeout; {
		r.refuseRequest(reads.takeFirst().caller, proto.StatusTryAgain, "the primary has no lease and cannot reach its backups")
	}
}

// releaseReads answers the reads whose check every awaited follower has echoed.
func (r *Replica) releaseReads() {
	reads := &r.primary.reads
	if len(reads.unconfirmed) == 0 || r.env.IsIsolated() {
		return
	}
	confirmed := reads.check
	for _, follower := range r.primary.followers {
		if follower.awaited {
			confirmed = min(confirmed, follower.check)
		}
	}
	for len(reads.unconfirmed) > 0 && reads.unconfirmed[0].check <= confirmed {
		read := reads.takeFirst()
		r.env.Respond(read.caller, read.response)
	}
}

// scanKeys lists up to limit committed keys from start on.
func (r *Replica) scanKeys(start []byte, limit int, done func(proto.Response, error)) {
	entries := r.log.entries[:r.log.countThrough(r.committed)]
	r.env.Tables.Scan(r.partition, r.getReadManifest(), start, limit, false, func(pairs []table.Pair, err error) {
		var response proto.Response
		r.env.Go(func() { response = mergeKeys(pairs, entries, start, limit) }, func() { done(response, err) })
	})
}

// mergeKeys applies entries to the first limit keys of the tables from start on.
func mergeKeys(pairs []table.Pair, entries []proto.Entry, start []byte, limit int) proto.Response {
	live := make(map[string]struct{}, len(pairs))
	for _, pair := range pairs {
		live[string(pair.Key)] = struct{}{}
	}
	var response proto.Response
	var end []byte // The last key that this page covers, if response.Found is set.
	if len(pairs) == limit {
		response.Found, end = true, pairs[limit-1].Key
	}
	for index := range entries {
		entry := &entries[index]
		isOutsidePage := bytes.Compare(entry.Key, start) < 0 || response.Found && bytes.Compare(entry.Key, end) > 0
		switch {
		case entry.Kind == proto.EntryInstall || isOutsidePage:
		case entry.Kind == proto.EntrySet:
			live[string(entry.Key)] = struct{}{}
		default:
			delete(live, string(entry.Key))
		}
	}
	keys := slices.Sorted(maps.Keys(live))
	if len(keys) > limit {
		keys, response.Found, end = keys[:limit], true, []byte(keys[limit-1])
	}
	for _, key := range keys {
		response.Keys = append(response.Keys, []byte(key))
	}
	if response.Found {
		response.Value = append(slices.Clone(end), 0)
	}
	return response
}
