package kv

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The entry of a transaction with an idempotency ID also puts its outcome, so a loss takes both or neither. The record's decree is
// that of the receipt, and it expires after model.IdempotencyRetention. One that is written while the wall clocks disagree never
// expires, since a refusal would delay the writes after each start.
//
//	+--------------------------+------------+---------+
//	| hash of the commands (8) | ballot (8) | replies |
//	+--------------------------+------------+---------+
const outcomeHeaderSize = model.OutcomeHeaderSize

var errReusedID = errors.New("an earlier transaction with other commands, or in another RESP version, has the same idempotency ID")

func (r *runner) hasIdempotencyID(write *Write) bool {
	return write.operation == wire.OperationTransaction && len(r.request.IdempotencyID) > 0
}

// formatOutcomeKey returns the table key of the outcome of the request on key. It is valid until the source's next read.
func (r *runner) formatOutcomeKey(key []byte) []byte {
	r.source.tableKey = append(model.AppendElementPrefix(r.source.tableKey[:0], key, 0), r.request.IdempotencyID...)
	return r.source.tableKey
}

// hashCommands covers the protocol too, because the stored replies are in it.
func hashCommands(request *model.Transaction) uint64 {
	hash := uint64(request.Protocol)
	for _, arguments := range request.Commands {
		hash += uint64(len(arguments))
		for _, argument := range arguments {
			hash = xxh3.HashSeed(argument, hash)
		}
	}
	return hash
}

// findOutcome reports whether an earlier transaction on key has the idempotency ID of the request, and if so fills response.
func (r *runner) findOutcome(key []byte, response *wire.Response) bool {
	if r.view.OpenKey(key); r.view.GetError() != nil {
		return true
	}
	stored := r.findOwnedRecord(r.formatOutcomeKey(key))
	if len(stored.Value) < outcomeHeaderSize {
		return false
	}
	if binary.LittleEndian.Uint64(stored.Value) != hashCommands(&r.request) {
		r.view.Fail(errReusedID)
	}
	*response = wire.Response{
		Found: true, Ballot: model.Ballot(binary.LittleEndian.Uint64(stored.Value[8:])), Decree: stored.Decree, Value: stored.Value[outcomeHeaderSize:],
	}
	return true
}

// findOwnedRecord returns the record of model.TypeOutcome at tableKey, or one without a value.
func (r *runner) findOwnedRecord(tableKey []byte) (stored table.Version) {
	if logged, isLogged := r.source.index.outcomes[string(tableKey)]; isLogged {
		stored = logged.getVersion(r.source.entries)
	} else {
		stored = r.source.reads.findVersion(r.source.machine, tableKey)
	}
	if stored.ApplyTime(r.source.machine.env.CommittedTime); stored.Type != model.TypeOutcome {
		return table.Version{}
	}
	r.source.barrier = max(r.source.barrier, stored.Decree)
	return stored
}

// newOutcome returns the operation that stores the outcome of commands with commandHash. Its key is that of formatOutcomeKey.
func (r *runner) newOutcome(key []byte, commandHash uint64, replies []byte) model.Operation {
	value := binary.LittleEndian.AppendUint64(make([]byte, 0, outcomeHeaderSize+len(replies)), commandHash)
	value = binary.LittleEndian.AppendUint64(value, uint64(r.source.machine.log.GetBallot()))
	operation := model.Operation{Key: r.formatOutcomeKey(key), Value: append(value, replies...), Type: model.TypeOutcome}
	if now, isAgreed := r.source.machine.env.Clock.GetExpiryStart(); isAgreed {
		operation.ExpiresAt = now + model.ClusterTime(model.IdempotencyRetention.Milliseconds())
	}
	return operation
}
