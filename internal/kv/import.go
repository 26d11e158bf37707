package kv

import (
	"encoding/binary"
	"errors"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The entry of an import's batch also puts the model.ImportProgress of its job, so a crash or a loss takes both or neither. That is
// a record of model.TypeOutcome, which never expires. Its name is model.ReservedKeyPart, recordImport and the job. A lost block or
// entry can take earlier batches and spare the record, so the name also identifies such losses, and the job starts again after each.
const recordImport = 'i'

var (
	errInvalidBatch = errors.New("the batch of an import has another key than an import's, a replay, a watch or an idempotency ID")
	errApprovedLoss = errors.New("the partition has had an approved loss; first run `salvor quarantine replay --all`, and then the import with " +
		"--after-loss keep-deleted, or recreate-deleted if it should bring back deleted keys")
)

// executeImport is executeCommands for the batch of an import.
func (r *runner) executeImport(write *Write, response *wire.Response) bool {
	request, batch := &r.request, r.request.Import
	if !model.IsImportKey(write.Entry.Key) || request.Replay != nil || len(request.Watches)+len(request.IdempotencyID) > 0 {
		r.view.Fail(errInvalidBatch)
	} else if batch.AfterLoss == model.LossRefuse && r.source.GetLossMark() != 0 {
		r.view.Fail(errApprovedLoss)
	}
	r.view.KeepsDeleted = batch.AfterLoss == model.LossKeepDeleted && r.source.GetLossMark() != 0
	// With any other policy the key would be absent after a lost delete, whether the replay precedes the import or follows it.
	r.view.ConfirmsExisting = batch.AfterLoss == model.LossRecreateDeleted
	if r.view.OpenKey(write.Entry.Key); r.view.GetError() != nil {
		return false
	}
	tableKey := append(append(append(model.AppendElementPrefix(nil, write.Entry.Key, 0), model.ReservedKeyPart...), recordImport), batch.Job[:]...)
	if losses := r.source.machine.log.GetLossState(); losses.DeletionSequence|losses.RangeHash != 0 {
		tableKey = binary.AppendUvarint(binary.AppendUvarint(tableKey, losses.DeletionSequence), losses.RangeHash)
	}
	progress := model.DecodeImportProgress(r.findOwnedRecord(tableKey).Value)
	isNext := progress.Sequence == batch.Previous && batch.Sequence > batch.Previous
	if !isNext && !r.source.reads.hasMisses() { // A run that has missed continues, so that one load reads all its keys.
		response.Value = progress.Append(nil)
		return false
	}
	r.replies = command.Execute(&r.view, request.Commands, request.Protocol, r.replies)
	progress.Sequence = batch.Sequence
	command.CountLoads(r.replies, &progress)
	r.replies = progress.Append(r.replies)
	r.replayRecords.putRecord(model.Operation{Key: tableKey, Value: progress.Append(nil), Type: model.TypeOutcome})
	return true
}
