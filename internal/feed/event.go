package feed

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Operation is the kind of an Event.
type Operation string

// Operations.
const (
	// OperationSet replaces the key by a string or a whole collection.
	OperationSet Operation = "set"
	// OperationUpdate changes elements of a collection, and replaces its expiry.
	OperationUpdate Operation = "update"
	OperationDelete Operation = "delete"
	// OperationGap reports decrees whose changes the feed cannot deliver.
	OperationGap Operation = "gap"
	// OperationLoss reports writes that the partition has lost.
	OperationLoss Operation = "loss"
)

var lossCauses = map[wire.FeedNoticeKind]string{
	wire.NoticeLostDecrees: "decrees", wire.NoticeLostEntries: "entries", wire.NoticeLostBlocks: "blocks", wire.NoticeDiverged: "diverged",
}

// Event is one change of one key, a gap or a loss.
type Event struct {
	Operation Operation
	Partition int

	// Ballot and Decree complete the receipt of a change. Time is the primary's wall clock, without an unconfirmed jump ahead.
	Ballot, Decree uint64
	Time           time.Time
	// RemainingCount is the number of further events of the same transaction. They follow directly, in the same batch.
	RemainingCount int
	Key            []byte
	// Type is "string", "hash", "list", "set" or "zset". It is empty for a delete.
	Type string
	// Value belongs to a string.
	Value []byte
	// ExpiresAt is the zero Time for a key without an expiry.
	ExpiresAt time.Time
	// Length counts the elements of a collection after the change. A list has the positions from Head up to Head + Length.
	Length, Head int64
	Elements     []wire.FeedElement

	// Cause is "decrees", "entries", "blocks" or "diverged" for a loss.
	Cause string
	// FirstDecree and LastDecree bound a gap or a loss, unless Cause is "blocks". The cursor had passed those through DeliveredThrough;
	// a consumer that has resumed from an earlier cursor may have applied more.
	FirstDecree, LastDecree, DeliveredThrough uint64
	KeyRanges                                 []model.KeyRange
}

func appendEvents(events []Event, result *wire.FeedResult) []Event {
	for _, notice := range result.Notices {
		event := Event{
			Operation: OperationLoss, Partition: int(result.Partition), Cause: lossCauses[notice.Kind], KeyRanges: notice.KeyRanges,
			FirstDecree: uint64(notice.Decrees.First), LastDecree: uint64(notice.Decrees.Last), DeliveredThrough: uint64(notice.DeliveredThrough),
		}
		if notice.Kind == wire.NoticeGap {
			event.Operation = OperationGap
		}
		events = append(events, event)
	}
	first := len(events)
	for index := range result.Changes {
		events = append(events, NewChangeEvent(result.Partition, &result.Changes[index]))
	}
	for index := len(events) - 2; index >= first; index-- {
		if next := &events[index+1]; next.Decree == events[index].Decree {
			events[index].RemainingCount = next.RemainingCount + 1
		}
	}
	return events
}

// NewChangeEvent returns the event of change, without RemainingCount.
func NewChangeEvent(partition model.PartitionID, change *wire.FeedChange) Event {
	event := Event{
		Operation: OperationSet, Partition: int(partition), Ballot: uint64(change.Ballot), Decree: uint64(change.Decree), Time: time.Unix(0, change.Time),
		Key: change.Key, Type: change.Type.String(), Value: change.Value, Length: change.Length, Head: change.Head, Elements: change.Elements,
	}
	if change.ExpiresAt != 0 {
		event.ExpiresAt = time.UnixMilli(int64(change.ExpiresAt))
	}
	if change.Type == model.TypeNone {
		event.Operation, event.Type = OperationDelete, ""
	} else if change.IsUpdate {
		event.Operation = OperationUpdate
	}
	return event
}
