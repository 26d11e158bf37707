package node

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The leader keeps a change request until the record reflects it, so a node sends it once for each record and leader. Only a
// heartbeat that the leader has not admitted loses one. The repetition for that case counts renewals and not time, so a
// leader that is behind gets no further work (journal/leader-work-follows-changes.md).
const (
	// A pending request is repeated after minRepeatRenewalCount renewals, and then at doubling intervals up to maxRepeatRenewalCount.
	minRepeatRenewalCount = 8
	maxRepeatRenewalCount = 128
)

// sentRequests is the change requests that one replica has last sent.
type sentRequests struct {
	requests []wire.ChangeRequest
	// revision is that of the replica's record then.
	revision model.Revision
	// The requests are repeated once the renewal sequence+repeatInterval has arrived.
	sequence, repeatInterval uint64
}

// requestFilter omits from periodic heartbeats the change requests that the leader has. The zero value is ready for use.
type requestFilter struct {
	sent map[model.PartitionID]*sentRequests
}

// reset makes every pending request due.
func (f *requestFilter) reset() { f.sent = nil }

// noteSent takes all pending requests of the replica with record. They are sent after the heartbeat sequence, or in it.
func (f *requestFilter) noteSent(record *model.Record, requests []wire.ChangeRequest, sequence uint64) {
	if f.sent == nil {
		f.sent = make(map[model.PartitionID]*sentRequests)
	}
	f.sent[record.Partition] = &sentRequests{slices.Clone(requests), record.Revision, sequence, minRepeatRenewalCount}
}

// noteNone follows a check of partition's replica that has found no pending request.
func (f *requestFilter) noteNone(partition model.PartitionID) { delete(f.sent, partition) }

// takeIfDue reports whether the heartbeat sequence must have requests, and then counts them as sent. renewed is the newest renewal.
func (f *requestFilter) takeIfDue(record *model.Record, requests []wire.ChangeRequest, sequence, renewed uint64) bool {
	switch sent := f.sent[record.Partition]; {
	case sent == nil || sent.revision != record.Revision || !slices.EqualFunc(sent.requests, requests, isRequestKept):
		f.noteSent(record, requests, sequence)
	case renewed >= sent.sequence+sent.repeatInterval:
		sent.sequence, sent.repeatInterval = sequence, min(2*sent.repeatInterval, maxRepeatRenewalCount)
	default:
		return false
	}
	return true
}

// isRequestKept reports whether a leader that has received sent does not need pending.
func isRequestKept(sent, pending wire.ChangeRequest) bool {
	if pending.Kind == wire.ChangeLimit {
		sent.Decree = pending.Decree // It rises with each write. A primary that needs more than sent schedules its request.
	}
	return sent == pending && pending.Kind != wire.ChangeLostBlocks // That report expires after a lease.
}
