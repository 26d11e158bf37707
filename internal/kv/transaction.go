package kv

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"strconv"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A transaction runs on the event loop, against the end of the log. If it has missed a stored record, a worker loads all that
// it has missed, and it runs again from its start. Only a run without a miss counts, so it is atomic and isolated.

const (
	// maxLoadCount bounds the loads of one attempt. Each flush, and each write that changes which records it needs, can cause one.
	maxLoadCount = 32
	// These bound the buffers of a runner between runs.
	maxRetainedBufferSize   = 1 << 20
	maxRetainedCommandCount = 64
)

// ErrUndecided is the refusal of Log.CheckKey for a key that the replica will soon be able to read.
var ErrUndecided = errors.New("the replica is fetching the tables that apply an approved loss")

var errPanic = errors.New("the transaction has hit a bug in the server, and has no effect; the primary's log has the details")

// runner has the buffers of the one run that a node executes at a time.
type runner struct {
	request                model.Transaction
	source                 source
	view                   transaction.Transaction
	replies, keys, content []byte
	replayRecords          replayRecords
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferSize {
		return nil
	}
	return buffer[:0]
}

// decodeRequest reuses the slices of the last request, unless they are large.
func (r *runner) decodeRequest(encoded []byte) error {
	if r.request = (model.Transaction{Commands: r.request.Commands[:0]}); len(r.content) > maxRetainedBufferSize || cap(r.request.Commands) > maxRetainedCommandCount {
		r.request.Commands = nil
	}
	err := model.Decode(encoded, &r.request)
	if size := len(r.request.IdempotencyID); size > model.MaxIdempotencyIDSize {
		return fmt.Errorf("idempotency ID of %d bytes exceeds the limit of %d", size, model.MaxIdempotencyIDSize)
	}
	return err
}

// evaluateTransaction is Evaluate for a request that has a transaction.
func (m *Machine) evaluateTransaction(write *Write, wait ExpiryWait, result *Result) Outcome {
	run := &m.env.runner
	entries, _ := m.log.GetLogEntries()
	m.transactions.extend(entries)
	run.source = source{machine: m, entries: entries, index: &m.transactions, wait: wait, tableKey: run.source.tableKey, err: run.decodeRequest(write.Entry.Value)}
	defer func() { run.source = source{tableKey: run.source.tableKey} }()
	reads := &run.source.reads
	if write.reads != nil {
		*reads = *write.reads
	}
	reads.startRun(m.log.GetReadManifest())
	run.view.Reset(&run.source, m.log.GetNextDecree())
	run.view.ShareRequest(write.Entry.Value)
	run.replies = resetBuffer(run.replies)
	run.replayRecords = replayRecords{}
	isExecuted := run.source.err == nil && !m.transactions.isBehind && m.executeWithRecovery(run, write, &result.Response)
	result.Barrier, result.StoredExpiry, result.StoredSize = run.source.barrier, run.source.storedExpiry, run.source.storedSize
	switch err := cmp.Or(run.source.err, run.view.GetError()); {
	case m.transactions.isBehind: // The load is empty, and only lets the event loop continue.
		reads.startRun(reads.manifest)
		write.reads = new(*reads)
		return OutcomeNeedsTables
	case reads.hasMisses() && reads.loadCount >= maxLoadCount:
		return refuseTransaction(result, wire.StatusTryAgain, "the transaction's keys change faster than they can be read from the disk")
	case reads.hasMisses():
		if reads.loadCount++; reads.isValueUnused == nil && run.request.Import == nil && run.request.Replay == nil {
			reads.isValueUnused = command.FindUnusedValues(&run.request)
		}
		write.reads = new(*reads)
		return OutcomeNeedsTables
	case run.source.unsettledExpiry != 0:
		result.StoredExpiry = run.source.unsettledExpiry
		return OutcomeAwaitsExpiry
	case errors.Is(err, transaction.ErrIncomplete):
		return refuseTransaction(result, wire.StatusDamaged, err.Error())
	case errors.Is(err, errTimeNotAgreed):
		return refuseTransaction(result, wire.StatusTryAgain, run.source.machine.env.describeUnknownExpiry())
	case errors.Is(err, ErrUndecided):
		return refuseTransaction(result, wire.StatusTryAgain, err.Error())
	case err != nil:
		return refuseTransaction(result, wire.StatusInvalid, err.Error())
	case !isExecuted:
		return OutcomeUnchanged
	}
	return run.finishTransaction(write, result)
}

// executeWithRecovery turns a panic into the failure of the run, which has stored nothing. The client's retries would otherwise
// crash each next primary. It discards the caches that the run may have been changing.
func (m *Machine) executeWithRecovery(run *runner, write *Write, response *wire.Response) bool {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a transaction has panicked, and is refused", "partition", m.partition, "cause", cause, "stack", string(debug.Stack()))
			run.source.err, run.source.reads = errPanic, tableReads{}
			*m = NewMachine(m.env, m.partition, m.log)
		}
	}()
	return run.executeCommands(write, response)
}

func refuseTransaction(result *Result, status wire.Status, detail string) Outcome {
	result.Response = wire.Response{Status: status, Detail: detail}
	return OutcomeRefused
}

// executeCommands returns false, and fills response, if the idempotency ID or a watch keeps the commands from running.
func (r *runner) executeCommands(write *Write, response *wire.Response) bool {
	request := &r.request
	if request.Import != nil {
		return r.executeImport(write, response)
	} else if request.Replay != nil {
		return r.executeReplay(write, response)
	}
	if r.hasIdempotencyID(write) && r.findOutcome(write.Entry.Key, response) {
		return false
	}
	isUnchanged := true
	for _, watch := range request.Watches {
		key := r.view.OpenKey(watch.Key)
		isUnchanged = r.view.GetError() == nil && key.IsUnchanged(watch.Version) && isUnchanged
	}
	if !isUnchanged && !r.source.reads.hasMisses() {
		response.Verdict = wire.VerdictFails
		return false
	}
	r.view.Seed = request.Seed
	r.replies = command.Execute(&r.view, request.Commands, request.Protocol, r.replies)
	return true
}

// findSharedPrefix covers the written keys and the scope of an idempotency ID. The keys of an import's batch are independent.
func (r *runner) findSharedPrefix(write *Write) model.SharedPrefix {
	if r.request.Import != nil {
		return 0
	}
	keys := r.view.AppendChangedKeys(make([][]byte, 0, 8))
	if r.hasIdempotencyID(write) {
		keys = append(keys, write.Entry.Key)
	}
	return model.NewSharedPrefix(keys)
}

// finishTransaction makes the entry of a run that counts, unless it has no operation.
func (r *runner) finishTransaction(write *Write, result *Result) Outcome {
	r.keys, r.content = resetBuffer(r.keys), model.AppendSized(resetBuffer(r.content), write.Entry.Value)
	outcome, prefix := OutcomeDelete, r.findSharedPrefix(write)
	r.view.VisitOperations(func(operation model.Operation, isUserKey bool) {
		if operation.SharedPrefix = prefix.Combine(operation.SharedPrefix); isUserKey {
			r.keys = model.AppendSized(r.keys, operation.Key)
		} else {
			result.ElementKeySize += len(operation.Key)
		}
		if operation.Type == model.TypeElement {
			r.source.machine.hints.notePut(operation.Key)
		}
		if operation.Type == model.TypeString || operation.Type == model.TypeElement {
			outcome = OutcomeSet
		}
		if len(r.content) <= model.MaxTransactionEntrySize {
			r.content = operation.Append(r.content, write.Entry.Value)
		}
	})
	switch {
	case r.request.Replay != nil || r.request.Import != nil:
		r.appendReplayRecords(write.Entry.Key)
	case len(r.keys) == 0 && len(r.replies) > maxReplySize:
		return refuseTransaction(result, wire.StatusInvalid, transaction.ErrReadLimit.Error())
	case len(r.keys) == 0:
		result.Response.Value = append([]byte{}, r.replies...)
		return OutcomeUnchanged
	case write.operation == wire.OperationQuery:
		return refuseTransaction(result, wire.StatusInvalid, "a query has a command that writes")
	case r.hasIdempotencyID(write):
		outcome := r.newOutcome(write.Entry.Key, hashCommands(&r.request), r.replies)
		outcome.SharedPrefix = prefix
		r.content = outcome.Append(r.content, nil)
	}
	size := len(r.keys) + len(r.content) + len(r.replies)
	if size > model.MaxTransactionEntrySize {
		return refuseTransaction(result, wire.StatusInvalid, transaction.ErrWriteLimit.Error())
	}
	if machine := r.source.machine; r.request.Replay != nil { // A further replay may replace what this one writes.
		machine.firstDecree = machine.log.GetNextDecree() + 1
	}
	entry := &write.Entry
	result.AddedSize = max(size-entry.GetSize(), 0)
	entry.Kind, entry.Key, entry.Value, entry.Previous = model.EntryTransaction, r.keys, r.content, string(r.replies)
	return outcome
}

// maxReplySize leaves room for the framing of the records that a transaction may read.
const maxReplySize = model.MaxTransactionReadSize * 3 / 2

// setHeaderExpiry turns entry, the plain set of a collection's header, into the transaction that has the same effect.
func setHeaderExpiry(entry *model.Entry, valueType model.ValueType, inheritance model.Inheritance) {
	arguments := [][]byte{[]byte("PERSIST"), entry.Key}
	if entry.ExpiresAt != 0 {
		arguments = [][]byte{[]byte("PEXPIREAT"), entry.Key, strconv.AppendInt(nil, int64(entry.ExpiresAt), 10)}
	}
	operation := model.Operation{Key: entry.Key, Value: entry.Value, ExpiresAt: entry.ExpiresAt, Type: valueType}
	operation.Inheritance = inheritance
	request := model.Append(nil, &model.Transaction{Commands: [][][]byte{arguments}})
	entry.Kind, entry.Key, entry.Value, entry.ExpiresAt = model.EntryTransaction, model.AppendSized(nil, entry.Key), operation.Append(model.AppendSized(nil, request), nil), 0
}
