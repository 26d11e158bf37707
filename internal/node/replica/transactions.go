package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/kv"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// query is a transaction that only reads. It sees the end of the log, so its answer waits for the commit of what it has read.
type query struct {
	kv.Write
	replica  *Replica
	caller   Caller
	request  wire.Request
	ballot   model.Ballot
	manifest *model.Manifest
}

func (r *Replica) startQuery(caller Caller, request *wire.Request) {
	started := &query{replica: r, caller: caller, request: *request, ballot: r.grantBallot}
	started.SetRequest(request)
	started.evaluate()
}

func (q *query) evaluate() {
	if env := q.replica.env; env.transactions.isBusy() {
		env.queueTransaction(func(isLate bool) {
			if isLate {
				env.Respond(q.caller, busyLoopRefusal)
			} else {
				q.resume()
			}
		})
		return
	}
	var result kv.Result
	switch r := q.replica; r.evaluateRequest(&q.Write, q.caller.expiryWait, &result) {
	case kv.OutcomeNeedsTables:
		q.manifest = r.log.manifest
		r.machine.LoadStoredValue(&q.Write, q)
	case kv.OutcomeAwaitsExpiry:
		q.ReleaseStoredValue()
		r.machine.AwaitExpiry(&q.caller.expiryWait, result.StoredExpiry, q.resume, func(refusal wire.Response) { r.env.Respond(q.caller, refusal) })
	case kv.OutcomeUnchanged:
		r.finishRead(q.caller, q.ballot, result.Barrier, result.Response, nil)
	default:
		r.env.Respond(q.caller, result.Response)
	}
}

func (q *query) HandleLoaded(err error) {
	if r := q.replica; err != nil {
		r.finishRead(q.caller, q.ballot, 0, wire.Response{}, r.replaceStaleDamage(err, q.manifest))
	} else {
		q.resume()
	}
}

// resume continues the query after a wait, or starts it again if the replica may no longer answer it.
func (q *query) resume() {
	if r := q.replica; r.grantBallot == q.ballot && r.isServing() && !r.record.IsStopped() && !r.hasUnstoredApproval() {
		q.evaluate()
	} else {
		q.caller.expiryWait = kv.ExpiryWait{}
		r.HandleRequest(q.caller, &q.request)
	}
}

// CheckKey implements kv.Log.
func (o owner) CheckKey(key []byte) error {
	if partition := o.env.Identity.Definition.GetKeyMap().FindPartition(key); partition != o.partition {
		return fmt.Errorf("key %q belongs to partition %d, and the transaction to partition %d", key, partition, o.partition)
	}
	if o.deletions.NeedsDeletedRange(&wire.Request{Operation: wire.OperationQuery, Key: key}) {
		return kv.ErrUndecided
	}
	return nil
}

// lossMark is the result of GetLossMark for record and manifest.
type lossMark struct {
	record   *model.Record
	manifest *model.Manifest
	value    uint64
}

// GetLossMark implements kv.Log. A record names a loss before a checkpoint does, and may forget it later.
func (o owner) GetLossMark() uint64 {
	manifest := cmp.Or(o.installer.FindCommittedInstall(), o.log.manifest) // Reads already apply the approvals of that install.
	if mark, record := &o.lossMark, o.record; mark.record != record || mark.manifest != manifest {
		*mark = lossMark{record, manifest, computeLossMark(record, manifest)}
	}
	return o.lossMark.value
}

func computeLossMark(record *model.Record, manifest *model.Manifest) (mark uint64) {
	add := func(a, b uint64) { mark += xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, a), b) }
	if sequence := max(record.GetNextDeletionSequence()-1, manifest.DeletionSequence); sequence > 0 || record.LostThrough > 0 {
		add(sequence, ^uint64(record.LostThrough))
	}
	for index, decrees := range slices.Concat(record.LostEntries, manifest.LostEntries) {
		if index < len(record.LostEntries) || !slices.Contains(record.LostEntries, decrees) {
			add(uint64(decrees.First), uint64(decrees.Last))
		}
	}
	for index := range record.Contradictions {
		if found := &record.Contradictions[index]; found.Approved {
			add(uint64(found.First), uint64(found.Last.Ballot))
		}
	}
	return mark
}
