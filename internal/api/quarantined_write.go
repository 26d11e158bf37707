package api

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// The values of QuarantinedWrite.Operation.
const (
	OperationSet    = "set"
	OperationDelete = "delete"
	// OperationTransaction has the first key that it writes.
	OperationTransaction = "transaction"
	// OperationDamaged is a set or a transaction whose value is lost.
	OperationDamaged = "damaged"

	// The remaining operations are records of a checkpoint. Their Key is the user's key to which they belong.
	OperationCollection    = "collection"
	OperationElement       = "element"
	OperationElementDelete = "element_delete"
	// OperationOutcome records an idempotency ID or a replay.
	OperationOutcome = "outcome"
)

// QuarantinedWrite is one discarded write. A key from a discarded checkpoint has decree 0.
type QuarantinedWrite struct {
	Ballot    model.Ballot `json:"ballot"`
	Decree    model.Decree `json:"decree"`
	Time      time.Time    `json:"time"`
	Operation string       `json:"operation"`
	Key       Text         `json:"key"`
	Value     Text         `json:"value"`
	// TableDecree is the decree of a key from a checkpoint, if its table stores one.
	TableDecree model.Decree      `json:"table_decree,omitempty"`
	ExpiresAt   model.ClusterTime `json:"expires_at_ms,omitempty"`
	// ValueBelow is nonzero if the write has kept or extended a value, and no write from that decree on is known to have
	// assigned it. Only the writes that follow an approval have it.
	ValueBelow model.Decree `json:"value_below,omitempty"`
	// ExpiryBelow is the same for an expiry that the write has kept.
	ExpiryBelow model.Decree `json:"expiry_below,omitempty"`
	// SharedPrefix is set for a record of a checkpoint whose transaction had further keys.
	SharedPrefix model.SharedPrefix `json:"shared_prefix,omitempty"`
	// Type and Length describe a collection. Its elements have its Incarnation; those with another are obsolete.
	Type        string       `json:"type,omitempty"`
	Length      int64        `json:"length,omitempty"`
	Incarnation model.Decree `json:"incarnation,omitempty"`
	// IsImporting is set for a collection that an import has not finished.
	IsImporting bool `json:"importing,omitempty"`
	// Name is that of an element, or an idempotency ID.
	Name Text `json:"name,omitempty"`
	// Masking is set only in the pages of a Mask.
	Masking Masking `json:"masking,omitempty"`
	// Transaction belongs to OperationTransaction. A damaged transaction has only its Results' keys.
	Transaction *QuarantinedTransaction `json:"transaction,omitempty"`
}

// QuarantinedTransaction is the content of a transaction's entry.
type QuarantinedTransaction struct {
	Commands [][]Text `json:"commands"`
	// Replies holds one reply for each command, in the RESP version Protocol.
	Replies  Text   `json:"replies"`
	Protocol uint8  `json:"protocol"`
	Seed     uint64 `json:"seed,omitempty"`
	Watched  []Text `json:"watched,omitempty"`
	// Results has the new state of each written key, without its value and its elements, and the outcome of an idempotency ID.
	Results []QuarantinedWrite `json:"results"`
	// Replay is set if a replay has made the entry.
	Replay *model.Replay `json:"replay,omitempty"`
}

// IsOwnedRecord reports whether the write is a record of a checkpoint other than that of Key itself.
func (w *QuarantinedWrite) IsOwnedRecord() bool {
	return w.Operation == OperationElement || w.Operation == OperationElementDelete || w.Operation == OperationOutcome
}

// MayShareTransaction reports whether the transaction of the record may have had another key in one of ranges.
func (w *QuarantinedWrite) MayShareTransaction(ranges []KeyRange) bool {
	return w.SharedPrefix != 0 && slices.ContainsFunc(ranges, func(keys KeyRange) bool {
		prefix := w.Key[:min(int(w.SharedPrefix)-1, len(w.Key))]
		return bytes.HasPrefix(keys.Start, prefix) || model.KeyRange{Start: keys.Start, End: keys.End}.Contains(prefix)
	})
}

// DescribeWrite converts a client's write, or a record of a checkpoint. damaged lists, in order, the decrees whose values are lost.
func DescribeWrite(entry *model.Entry, damaged []model.Decree) (write QuarantinedWrite, err error) {
	write = QuarantinedWrite{Operation: OperationSet, Key: entry.Key, Value: entry.Value}
	if entry.Kind == model.EntryTransaction && entry.Ballot != 0 && !entry.IsPlainWrite() {
		write, err = describeTransaction(entry)
	} else {
		for _, operation := range entry.Operations() {
			write = describeOperation(operation)
		}
	}
	write.Ballot, write.Decree, write.Time = entry.Ballot, entry.Decree, time.Unix(0, entry.Time).UTC()
	if entry.Ballot == 0 {
		write.Decree, write.TableDecree = 0, entry.Decree
	}
	if _, isDamaged := slices.BinarySearch(damaged, entry.Decree); isDamaged && entry.Kind != model.EntryDelete {
		write.Operation = OperationDamaged
	}
	return write, cmp.Or(entry.Validate(), err)
}

// describeAssignment returns QuarantinedWrite.ValueBelow or ExpiryBelow.
func describeAssignment(assignment model.Assignment) model.Decree {
	switch {
	case assignment == 0:
		return 0
	case assignment.HasFlag(model.AssignmentIsBound):
		return 1
	default:
		return assignment.GetDecree() + 1
	}
}

func describeOperation(operation model.Operation) QuarantinedWrite {
	write := QuarantinedWrite{Operation: OperationSet, Key: operation.Key, Value: operation.Value, ExpiresAt: operation.ExpiresAt, SharedPrefix: operation.SharedPrefix}
	write.ValueBelow, write.ExpiryBelow = describeAssignment(operation.Inheritance.Value), describeAssignment(operation.Inheritance.Expiry)
	switch owner, incarnation, name, isOwned := model.ParseElementKey(operation.Key); {
	case operation.Type.IsCollection():
		header, _ := model.DecodeCollectionHeader(operation.Value) // A replay lists a collection without an incarnation.
		write.Operation, write.Value, write.Type = OperationCollection, nil, operation.Type.String()
		write.Length, write.Incarnation, write.IsImporting = header.Length, header.Incarnation, header.ImportTag != 0
	case isOwned && operation.Type != model.TypeString:
		write.Key, write.Incarnation, write.Name = owner, incarnation, name
		switch {
		case incarnation == 0:
			write.Operation = OperationOutcome
		case operation.Type == model.TypeNone:
			write.Operation = OperationElementDelete
		default:
			write.Operation = OperationElement
		}
	case operation.Type == model.TypeNone:
		write.Operation = OperationDelete
	}
	return write
}

func describeTransaction(entry *model.Entry) (QuarantinedWrite, error) {
	request, err := entry.DecodeTransaction()
	content := &QuarantinedTransaction{Replies: Text(entry.Previous), Protocol: request.Protocol, Seed: request.Seed, Replay: request.Replay}
	for _, words := range request.Commands {
		texts := make([]Text, len(words))
		for index, word := range words {
			texts[index] = word
		}
		content.Commands = append(content.Commands, texts)
	}
	for _, watch := range request.Watches {
		content.Watched = append(content.Watched, watch.Key)
	}
	for _, operation := range entry.Operations() {
		if result := describeOperation(operation); !result.IsOwnedRecord() {
			result.Value = nil
			content.Results = append(content.Results, result)
		} else if result.Operation == OperationOutcome && bytes.Equal(result.Name, request.IdempotencyID) {
			content.Results = append(content.Results, result)
		}
	}
	write := QuarantinedWrite{Operation: OperationTransaction, Transaction: content}
	for key := range entry.UserKeys() {
		if write.Key == nil {
			write.Key = key
		}
		if len(entry.Value) == 0 {
			content.Results = append(content.Results, QuarantinedWrite{Operation: OperationDamaged, Key: key})
		}
	}
	return write, err
}
