package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// receiptRetention is how long a primary carries a receipt from one checkpoint to the next, unless the writer's
	// later entries show that it has its outcome.
	receiptRetention = time.Minute
	// maxReceiptCount bounds the receipts of one checkpoint, and maxOmissionCount the writers of which it omits
	// some. Together they take at most 720 KiB.
	maxReceiptCount  = 1 << 14
	maxOmissionCount = 1 << 11
	// maxPreviousSize bounds the replaced values in the receipts of one checkpoint.
	maxPreviousSize = model.MaxValueSize
	// previousSizeDivisor also bounds them to a part of Environment.MemoryShare. The install entry repeats them, and no flush frees that.
	previousSizeDivisor = 4
)

// receiptIndex finds the writes of the checkpoint's receipts and of the log's first count entries. It is built only
// when a retry needs it.
type receiptIndex struct {
	receipts map[model.WriteID]model.Receipt
	count    int
	// omittedThrough maps writers to the highest sequences of their omitted receipts.
	omittedThrough map[uint64]uint64
	// horizon is as in model.ReceiptTable.
	horizon model.Deadline
}

func (x *receiptIndex) addReceipt(receipt model.Receipt) {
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
func (r *Replica) getLossHorizon(ballot model.Ballot) model.Deadline {
	if since := r.record.FailoversSince; since != 0 && !r.record.Rebuilt {
		ballot = min(ballot, since) // No seal after that ballot has lost a write.
	}
	return model.Deadline{Ballot: ballot}
}

// coverApprovedLoss raises horizon above the writes of an approved loss if entry is the first after it.
func (r *Replica) coverApprovedLoss(horizon model.Deadline, entry *model.Entry) model.Deadline {
	if entry.Skipped == 0 {
		return horizon
	}
	return raiseHorizon(horizon, r.getLossHorizon(entry.Ballot))
}

// updateReceiptIndex returns the index of the whole log.
func (r *Replica) updateReceiptIndex() *receiptIndex {
	index := &r.receipts
	if index.receipts == nil {
		index.receipts, index.omittedThrough = make(map[model.WriteID]model.Receipt), make(map[uint64]uint64)
		if stored := r.log.manifest.Receipts; stored != nil {
			index.horizon = stored.Horizon
			for _, receipt := range stored.Receipts {
				index.addReceipt(receipt)
			}
		}
	}
	for ; index.count < len(r.log.entries); index.count++ {
		entry := &r.log.entries[index.count]
		index.horizon = r.coverApprovedLoss(index.horizon, entry)
		if entry.Write.Writer != 0 {
			index.addReceipt(newReceipt(entry))
		}
	}
	return index
}

// receiptTableBuilder takes receipts newest first, and keeps the table within its bounds.
type receiptTableBuilder struct {
	model.ReceiptTable
	now int64
	// omissions maps writers to the indexes of the elements that stand for their omitted receipts.
	omissions                       map[uint64]int
	previousSize, previousSizeLimit int
}

func (b *receiptTableBuilder) addReceipt(receipt model.Receipt) {
	index, hasOmission := b.omissions[receipt.ID.Writer]
	isRetained := b.now-receipt.StoredAt < int64(receiptRetention)
	switch {
	case isRetained && receipt.Decree != 0 && len(b.Receipts) < maxReceiptCount && b.previousSize+len(receipt.Previous) <= b.previousSizeLimit:
		b.Receipts, b.previousSize = append(b.Receipts, receipt), b.previousSize+len(receipt.Previous)
	case isRetained && hasOmission:
		b.Receipts[index].ID.Sequence = max(b.Receipts[index].ID.Sequence, receipt.ID.Sequence)
	case isRetained && len(b.omissions) < maxOmissionCount:
		b.omissions[receipt.ID.Writer] = len(b.Receipts)
		b.Receipts = append(b.Receipts, model.Receipt{ID: receipt.ID, StoredAt: receipt.StoredAt})
	default:
		// The attempt had been sent when its receipt was first stored.
		b.Horizon = raiseHorizon(b.Horizon, model.Deadline{Ballot: b.Ballot, Time: receipt.StoredAt + int64(model.MaxAttemptDuration)})
	}
}

// buildReceiptTable returns the receipts of a checkpoint that replaces the log's first count entries.
func (r *Replica) buildReceiptTable(count int) *model.ReceiptTable {
	stored := cmp.Or(r.log.manifest.Receipts, &model.ReceiptTable{})
	builder := receiptTableBuilder{
		ReceiptTable: model.ReceiptTable{Ballot: r.grantBallot, Horizon: stored.Horizon},
		now:          int64(r.env.Now()), omissions: make(map[uint64]int),
		previousSizeLimit: min(maxPreviousSize, cmp.Or(r.env.MemoryShare/previousSizeDivisor, maxPreviousSize)),
	}
	// oldestPending maps each writer to the lowest sequence that it may still retry.
	oldestPending := make(map[uint64]uint64)
	for index := len(r.log.entries) - 1; index >= 0; index-- {
		entry := &r.log.entries[index]
		id, oldest := entry.Write, oldestPending[entry.Write.Writer]
		if id.Sequence-entry.Lag > oldest {
			oldestPending[id.Writer] = id.Sequence - entry.Lag
		}
		if index >= count {
			continue
		}
		builder.Horizon = r.coverApprovedLoss(builder.Horizon, entry)
		if id.Writer != 0 && id.Sequence >= oldest {
			receipt := newReceipt(entry)
			receipt.StoredAt = builder.now
			builder.addReceipt(receipt)
		}
	}
	for _, receipt := range slices.Backward(stored.Receipts) {
		if stored.Ballot != r.grantBallot {
			receipt.StoredAt = builder.now
		}
		if receipt.ID.Sequence >= oldestPending[receipt.ID.Writer] {
			builder.addReceipt(receipt)
		}
	}
	slices.Reverse(builder.Receipts)
	return &builder.ReceiptTable
}
