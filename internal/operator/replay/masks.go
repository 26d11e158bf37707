package replay

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The approval of a block masks its records. A masked key has had no write between the last one of the block's table and the
// deletion's checkpoint. So an item that is proven to reach that last write has its newest value, and the replay applies that
// unless the key has changed since the checkpoint.

const (
	unprovenMaskReason      = "no item is proven to have the last write of the key before the loss of its block, so this value may be stale"
	unorderedMaskReason     = "the key also has a lost write, which the replay cannot order after its masked value"
	partialCollectionReason = "a part of the collection is in a lost block of the item"
	changedCollectionReason = "the collection has changed since the item was written, or was deleted"
)

// maskedKey is what one item has of a key with a masked record.
type maskedKey struct {
	record api.QuarantinedWrite
	// elements has the command that writes each element of a collection.
	elements [][][]byte
	// masking is the highest one of the records, and through and file are those of the mask.
	masking api.Masking
	through model.Decree
	file    string
	// hasLostHeader is set if the item has the collection only with the effect of a lost write.
	hasLostHeader bool
}

// maskID identifies an api.Mask within the partition.
type maskID struct {
	sequence uint64
	index    int
}

// maskedKeys collects the keys of all items.
type maskedKeys struct {
	// best has the most useful version of each key.
	best map[string]*maskedKey
	// omitted has the keys of each mask that every item with a proof has lost too, and unread those of the items without one.
	omitted, unread map[maskID][]api.KeyRange
}

func (k *maskedKey) addElement(element *api.QuarantinedWrite) {
	words := newWords("RPUSH", element.Key, element.Value)
	if valueType := model.ParseValueType(k.record.Type); valueType != model.TypeList {
		words = command.FormatMemberWrite(valueType, element.Key, element.Name, element.Value, false)
	}
	if k.masking = max(k.masking, element.Masking); words != nil {
		k.elements = append(k.elements, words)
	}
}

func (k *maskedKey) isComplete() bool {
	return k.record.Operation != api.OperationCollection || int64(len(k.elements)) == k.record.Length
}

// compareUse prefers a later deletion, which has masked any replay of an earlier one, unless only the earlier one has a proof.
func (k *maskedKey) compareUse(other *maskedKey) int {
	getRank := func(key *maskedKey) int {
		if key.masking != api.MaskingProven || key.hasLostHeader {
			return 0
		} else if !key.isComplete() {
			return 1
		}
		return 2
	}
	return cmp.Or(cmp.Compare(getRank(k), getRank(other)), cmp.Compare(k.through, other.through), cmp.Compare(k.record.TableDecree, other.record.TableDecree))
}

// replayMaskedKeys only reports the approved blocks if the cluster cannot tell their keys, or the credential may send no transaction.
func (r *lossReplay) replayMaskedKeys(ctx context.Context) error {
	keys := maskedKeys{best: map[string]*maskedKey{}, omitted: map[maskID][]api.KeyRange{}, unread: map[maskID][]api.KeyRange{}}
	for _, item := range r.Items {
		if hasMasks, err := r.readMaskedKeys(ctx, item, &keys); err != nil {
			return err
		} else if !hasMasks {
			return r.reportApprovedBlocks()
		}
	}
	var transactions []*lostTransaction
	for _, name := range slices.Sorted(maps.Keys(keys.best)) {
		if key := keys.best[name]; key.record.Operation != api.OperationDelete {
			transactions = append(transactions, r.newMaskedTransaction(key))
		}
	}
	if err := r.replayTransactions(ctx, transactions); errors.Is(err, router.ErrForbidden) {
		return r.reportApprovedBlocks()
	} else if err != nil {
		return err
	}
	maps.Copy(keys.unread, keys.omitted)
	var damaged []api.KeyRange
	for _, ranges := range keys.unread {
		damaged = api.MergeKeyRanges(damaged, ranges)
	}
	slices.SortFunc(damaged, func(a, b api.KeyRange) int { return slices.Compare(a.Start, b.Start) })
	return r.reportBlocks(damaged)
}

// readMaskedKeys adds the keys of item to keys.
func (r *lossReplay) readMaskedKeys(ctx context.Context, item api.QuarantineItem, keys *maskedKeys) (hasMasks bool, err error) {
	var mask *api.Mask
	var omitted []api.KeyRange
	read := map[string]*maskedKey{}
	for cursor := []byte{wire.CursorMasks}; len(cursor) > 0; {
		page, err := r.readPage(ctx, item, cursor)
		if err != nil || !page.HasMasks {
			return false, err
		}
		// The last page has no mask.
		if mask != nil && (page.Mask == nil || *page.Mask != *mask) {
			keys.addKeys(mask, read, omitted)
			read, omitted = map[string]*maskedKey{}, nil
		}
		cursor, mask, omitted = page.Cursor, page.Mask, api.MergeKeyRanges(omitted, page.Omitted)
		for _, write := range page.Writes {
			isLost := write.TableDecree != 0 && r.findLossOfWrite(item.LastBallot, write.TableDecree) != nil && item.FindCheckpointLoss(r.Approvals) != nil
			if isLost {
				write.Masking = "" // replayWrites gives it an outcome.
			}
			if key := read[string(write.Key)]; !write.IsOwnedRecord() {
				read[string(write.Key)] = &maskedKey{record: write, masking: write.Masking, through: mask.Through, file: mask.File, hasLostHeader: isLost}
			} else if key != nil && write.Operation == api.OperationElement && write.Incarnation == key.record.Incarnation {
				key.addElement(&write)
			} else if key == nil && write.Operation == api.OperationElement && write.Masking != "" { // The item lacks its header.
				omitted = api.MergeKeyRanges(omitted, []api.KeyRange{{Start: write.Key, End: write.Key}})
			}
		}
	}
	return true, nil
}

// addKeys takes all records of one item in the ranges of mask.
func (m *maskedKeys) addKeys(mask *api.Mask, read map[string]*maskedKey, omitted []api.KeyRange) {
	for name, key := range read {
		if key.masking != "" && (m.best[name] == nil || key.compareUse(m.best[name]) > 0) {
			m.best[name] = key
		}
	}
	id := maskID{mask.Sequence, mask.Index}
	if known, isKnown := m.omitted[id]; !mask.IsReached {
		m.unread[id] = api.MergeKeyRanges(m.unread[id], omitted)
	} else if isKnown {
		m.omitted[id] = intersectKeyRanges(known, omitted)
	} else {
		m.omitted[id] = omitted
	}
}

// newMaskedTransaction returns the transaction that writes key again.
func (r *lossReplay) newMaskedTransaction(key *maskedKey) *lostTransaction {
	record := &key.record
	replay := &model.Replay{Decree: record.TableDecree, Since: key.through, KeptBelow: r.findKeptBelow(record)}
	t := &lostTransaction{request: model.Transaction{Protocol: 2, Replay: replay}, keys: []api.Text{record.Key}}
	t.Operation, t.order.Decree, t.isCommitted, t.loss = record.Operation, record.TableDecree, true, &api.Loss{}
	if key.masking == api.MaskingProven {
		t.maskedFile = key.file
	}
	if record.Operation == api.OperationCollection {
		if record.Masking == "" { // The partition has kept the header, or a later one.
			replay.Since = record.TableDecree
		}
		t.request.Commands = listCollectionCommands(key)
		t.withholdTransaction(model.ReplayExact, OutcomeUndecidable, changedCollectionReason)
	} else {
		t.request.Commands = [][][]byte{newPlainCommand(record)}
	}
	if record.ExpiresAt != 0 {
		t.request.Commands = append(t.request.Commands, newExpiryCommand(record.Key, record.ExpiresAt))
	}
	switch {
	case r.hasLostWrite[string(record.Key)] || key.hasLostHeader:
		t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, unorderedMaskReason)
	case key.masking != api.MaskingProven:
		t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, unprovenMaskReason)
	case !key.isComplete():
		t.withholdTransaction(model.ReplayLookup, OutcomeDamaged, partialCollectionReason)
	case record.IsImporting:
		t.withholdTransaction(model.ReplayLookup, OutcomeUndecidable, "an import had not finished the collection; run the import again")
	}
	return t
}

// findKeptBelow returns model.Replay.KeptBelow. It is 0 unless an approval has lost decrees between an assignment that record keeps and record.
func (r *lossReplay) findKeptBelow(record *api.QuarantinedWrite) model.Decree {
	below := min(cmp.Or(record.ValueBelow, record.TableDecree+1), cmp.Or(record.ExpiryBelow, record.TableDecree+1))
	if record.Operation == api.OperationCollection {
		below = min(below, record.Incarnation+1)
	}
	if r.findLoss(func(loss *api.Loss) bool { return loss.CountDecrees(record.TableDecree) > loss.CountDecrees(below-1) }) == nil {
		return 0
	}
	return below
}

// listCollectionCommands returns the commands that replace a collection by that of key.
func listCollectionCommands(key *maskedKey) [][][]byte {
	commands := [][][]byte{newWords("DEL", key.record.Key)}
	for index, words := range key.elements {
		if index == 0 {
			commands = append(commands, words)
		} else {
			commands[1] = append(commands[1], words[2:]...)
		}
	}
	return commands
}
