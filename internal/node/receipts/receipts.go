// Package receipts finds the outcome of a write that its client retries, so that no write is applied twice.
package receipts

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
)

const (
	// Retention is how long a primary carries a receipt from one checkpoint to the next, unless the writer's
	// later entries show that it has its outcome.
	Retention = time.Minute
	// MaxReceiptCount bounds the receipts of one checkpoint, and MaxOmissionCount the writers of which it omits
	// some. Together they take at most 720 KiB.
	MaxReceiptCount  = 1 << 14
	MaxOmissionCount = 1 << 11
	// maxPreviousSize bounds the replaced values in the receipts of one checkpoint.
	maxPreviousSize = model.MaxValueSize
	// previousSizeDivisor also bounds them to a part of the replica's memory. The install entry repeats them, and no flush frees that.
	previousSizeDivisor = 4
	// The receipts themselves get as much, at about receiptSize bytes each, and at least minReceiptLimit of them stay.
	receiptSize, minReceiptLimit = 40, 256
)

// Index finds the writes of the checkpoint's receipts and of the log's first count entries. It is built only
// when a retry needs it.
type Index struct {
	receipts map[model.WriteID]model.Receipt
	count    int
	// omittedThrough maps writers to the highest sequences of their omitted receipts.
	omittedThrough map[uint64]uint64
	// horizon is as in model.ReceiptTable.
	horizon model.Deadline
}

func (x *Index) addReceipt(receipt model.Receipt) {
	if id := receipt.ID; receipt.Decree == 0 {
		x.omittedThrough[id.Writer] = max(x.omittedThrough[id.Writer], id.Sequence)
	} else {
		x.receipts[id] = receipt
	}
}

// newReceipt returns an omitted receipt for an EntryLost, whose write is neither applied nor safe to apply again.
func newReceipt(entry *model.Entry) model.Receipt {
	if entry.Kind == model.EntryLost {
		return model.Receipt{ID: entry.Write}
	}
	return model.Receipt{ID: entry.Write, Ballot: entry.Ballot, Decree: entry.Decree, Existed: entry.Existed, Previous: entry.Previous}
}

func raiseHorizon(horizon, other model.Deadline) model.Deadline {
	if other.Compare(horizon) > 0 {
		return other
	}
	return horizon
}

// getLossHorizon returns a deadline above that of each write which an approval before ballot may have lost.
func getLossHorizon(record *model.Record, ballot model.Ballot) model.Deadline {
	if since := record.FailoversSince; since != 0 && !record.Rebuilt {
		ballot = min(ballot, since) // No seal after that ballot has lost a write.
	}
	return model.Deadline{Ballot: ballot}
}

// coverApprovedLoss raises horizon above the writes of an approved loss if entry is the first after it.
func coverApprovedLoss(record *model.Record, horizon model.Deadline, entry *model.Entry) model.Deadline {
	if entry.Skipped == 0 {
		return horizon
	}
	return raiseHorizon(horizon, getLossHorizon(record, entry.Ballot))
}

// Extend adds the receipts of the checkpoint and at most limit entries, and returns the count of both.
func (x *Index) Extend(replica component.View, limit int) (addedCount int, isCurrent bool) {
	record, manifest, entries := replica.GetRecord(), replica.GetManifest(), replica.GetEntriesThrough(replica.GetLastDecree())
	if x.receipts == nil {
		x.receipts, x.omittedThrough = make(map[model.WriteID]model.Receipt), make(map[uint64]uint64)
		if stored := manifest.Receipts; stored != nil {
			x.horizon = stored.Horizon
			addedCount = len(stored.Receipts)
			for _, receipt := range stored.Receipts {
				x.addReceipt(receipt)
			}
		}
	}
	for end := min(len(entries), x.count+limit); x.count < end; x.count, addedCount = x.count+1, addedCount+1 {
		entry := &entries[x.count]
		x.horizon = coverApprovedLoss(record, x.horizon, entry)
		if entry.Write.Writer != 0 {
			x.addReceipt(newReceipt(entry))
		}
	}
	return addedCount, x.count >= len(entries)
}

// FindReceipt returns the receipt of the write id, if that has a decree. Otherwise its finding is not model.FindingNone. The
// caller resets the index after each change of the log other than an append.
func (x *Index) FindReceipt(replica component.View, id model.WriteID, retry *model.Retry) (model.Receipt, model.Finding) {
	record, last := replica.GetRecord(), replica.GetLastDecree()
	x.Extend(replica, math.MaxInt32)
	if receipt, found := x.receipts[id]; found {
		return receipt, model.FindingNone
	}
	// A write that an approval has lost may have been read, so it is neither absent nor safe to apply again.
	horizon := x.horizon
	if record.LostThrough > last {
		horizon = raiseHorizon(horizon, getLossHorizon(record, replica.GetBallot()))
	}
	if retry.First.Compare(horizon) <= 0 || id.Sequence <= x.omittedThrough[id.Writer] {
		return model.Receipt{}, model.FindingUndecidable
	}
	return model.Receipt{}, model.FindingAbsent
}

// tableBuilder takes receipts newest first, and keeps the table within its bounds.
type tableBuilder struct {
	model.ReceiptTable
	now int64
	// omissions maps writers to the indexes of the elements that stand for their omitted receipts.
	omissions                       map[uint64]int
	previousSize, previousSizeLimit int
	countLimit                      int
}

func (b *tableBuilder) addReceipt(receipt model.Receipt) {
	index, hasOmission := b.omissions[receipt.ID.Writer]
	isRetained := b.now-receipt.StoredAt < int64(Retention)
	switch {
	case isRetained && receipt.Decree != 0 && len(b.Receipts) < b.countLimit && b.previousSize+len(receipt.Previous) <= b.previousSizeLimit:
		b.Receipts, b.previousSize = append(b.Receipts, receipt), b.previousSize+len(receipt.Previous)
	case isRetained && hasOmission:
		b.Receipts[index].ID.Sequence = max(b.Receipts[index].ID.Sequence, receipt.ID.Sequence)
	case isRetained && len(b.omissions) < MaxOmissionCount:
		b.omissions[receipt.ID.Writer] = len(b.Receipts)
		b.Receipts = append(b.Receipts, model.Receipt{ID: receipt.ID, StoredAt: receipt.StoredAt})
	default:
		// The attempt had been sent when its receipt was first stored.
		b.Horizon = raiseHorizon(b.Horizon, model.Deadline{Ballot: b.Ballot, Time: receipt.StoredAt + int64(model.MaxAttemptDuration)})
	}
}

// BuildTable returns the receipts of a checkpoint that replaces the log's first count entries. memoryShare is the
// replica's share of the memory tables, or 0.
func BuildTable(replica component.View, count int, now time.Duration, memoryShare int) *model.ReceiptTable {
	record, manifest, ballot, entries := replica.GetRecord(), replica.GetManifest(), replica.GetBallot(), replica.GetEntriesThrough(replica.GetLastDecree())
	stored := cmp.Or(manifest.Receipts, &model.ReceiptTable{})
	builder := tableBuilder{
		ReceiptTable: model.ReceiptTable{Ballot: ballot, Horizon: stored.Horizon},
		now:          int64(now), omissions: make(map[uint64]int),
		previousSizeLimit: min(maxPreviousSize, cmp.Or(memoryShare/previousSizeDivisor, maxPreviousSize)),
		countLimit:        min(MaxReceiptCount, max(minReceiptLimit, cmp.Or(memoryShare, math.MaxInt)/previousSizeDivisor/receiptSize)),
	}
	// oldestPending maps each writer to the lowest sequence that it may still retry.
	oldestPending := make(map[uint64]uint64)
	for index := len(entries) - 1; index >= 0; index-- {
		entry := &entries[index]
		id, oldest := entry.Write, oldestPending[entry.Write.Writer]
		if id.Sequence-entry.Lag > oldest {
			oldestPending[id.Writer] = id.Sequence - entry.Lag
		}
		if index >= count {
			continue
		}
		builder.Horizon = coverApprovedLoss(record, builder.Horizon, entry)
		if id.Writer != 0 && id.Sequence >= oldest {
			receipt := newReceipt(entry)
			receipt.StoredAt = builder.now
			builder.addReceipt(receipt)
		}
	}
	for _, receipt := range slices.Backward(stored.Receipts) {
		if stored.Ballot != ballot {
			receipt.StoredAt = builder.now
		}
		if receipt.ID.Sequence >= oldestPending[receipt.ID.Writer] {
			builder.addReceipt(receipt)
		}
	}
	slices.Reverse(builder.Receipts)
	return &builder.ReceiptTable
}
