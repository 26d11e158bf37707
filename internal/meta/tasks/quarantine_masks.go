package tasks

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maskCursor follows wire.CursorMasks. It selects the page from key on, in the mask maskIndex of the deletion deletionIndex+1.
type maskCursor struct {
	deletionIndex, maskIndex uint32
	key                      []byte
}

const maskCursorHeaderSize = 9

func (c maskCursor) encodeCursor() []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{wire.CursorMasks}, c.deletionIndex), c.maskIndex), c.key...)
}

// decodeMaskCursor takes a cursor without a whole header for that of the first page.
func decodeMaskCursor(encoded []byte) maskCursor {
	if len(encoded) < maskCursorHeaderSize {
		return maskCursor{}
	}
	return maskCursor{binary.BigEndian.Uint32(encoded[1:]), binary.BigEndian.Uint32(encoded[5:]), encoded[maskCursorHeaderSize:]}
}

// pollMaskedPage is PollQuarantinePage for a cursor that starts with wire.CursorMasks.
func (p *Poller) pollMaskedPage(request *api.Request, done func(api.QuarantinePage, error)) {
	if !quarantine.IsName(request.Name) || int(quarantine.GetPartition(request.Name)) >= len(p.State.Partitions) {
		done(api.QuarantinePage{}, fmt.Errorf("quarantine item name %q is invalid", request.Name))
		return
	}
	partition, cursor := &p.State.Partitions[quarantine.GetPartition(request.Name)], decodeMaskCursor(request.Cursor)
	sequence, page := uint64(cursor.deletionIndex)+1, api.QuarantinePage{HasMasks: p.GetDefinition().HasVersion(model.MaskVersion)}
	if !page.HasMasks || sequence >= partition.Record.GetNextDeletionSequence() {
		done(page, nil)
		return
	}
	stored := partition.FindWholeDeletion(sequence)
	masks := stored.ListMasks()
	if int(cursor.maskIndex) >= len(masks) {
		page.Cursor = maskCursor{deletionIndex: cursor.deletionIndex + 1}.encodeCursor()
		done(page, nil)
		return
	}
	mask := &masks[cursor.maskIndex]
	task := p.newPolledTask(request, wire.TaskExportQuarantine)
	task.Name, task.Cursor, task.Mask = request.Name, cursor.key, mask
	p.pollPage(request, task, done, func(page *api.QuarantinePage, reply *wire.TaskReply) {
		page.HasMasks, page.Mask = true, &api.Mask{
			Sequence: sequence, Index: int(cursor.maskIndex), Through: mask.Through, File: mask.GetFile().FormatName(), IsReached: reply.LastWrite != 0,
		}
		markMaskedWrites(page.Writes, reply, partition, &stored, mask)
		if cursor.key = reply.Cursor; len(cursor.key) == 0 {
			cursor.maskIndex++
		}
		page.Cursor = cursor.encodeCursor()
	})
}

// maskedKeys is the keys that one mask has made absent. set is nil if the deletion lacks it.
type maskedKeys struct {
	ranges model.KeyRangeSet
	set    *model.DeletedKeySet
}

func newMaskedKeys(stored *model.Deletion, mask *model.Mask) maskedKeys {
	return maskedKeys{model.JoinBlockKeys(mask.Blocks), stored.FindKeySet(mask.GetFile())}
}

func (k maskedKeys) mayContainKey(key []byte) bool {
	return k.ranges.Contains(key) && (k.set == nil || table.IsKeyDeleted(k.set, key))
}

// markMaskedWrites sets the Masking of writes, which describe reply.Entries.
func markMaskedWrites(writes []api.QuarantinedWrite, reply *wire.TaskReply, partition *metastate.Partition, stored *model.Deletion, mask *model.Mask) {
	own := newMaskedKeys(stored, mask)
	// A block of a newer file may have a later write of the key. The pages of that mask then decide it.
	var newer []maskedKeys
	for _, other := range stored.ListMasks() {
		if other.GetFile() != mask.GetFile() && (other.LastWrite.Decree == 0 || other.LastWrite.Decree > reply.LastWrite) {
			newer = append(newer, newMaskedKeys(stored, &other))
		}
	}
	for index := range reply.Entries {
		record := &reply.Entries[index]
		for _, operation := range record.Operations() {
			switch key := operation.Key; {
			case !own.mayContainKey(key):
			case own.set == nil || model.KeyRangeSet(own.set.UndecidedRanges).Contains(key) ||
				slices.ContainsFunc(newer, func(other maskedKeys) bool { return other.mayContainKey(key) }) ||
				cmp.Or(record.Decree, reply.LastWrite+1) > reply.LastWrite || model.ContainsDecree(partition.Record.LostEntries, record.Decree):
				writes[index].Masking = api.MaskingUnproven
			default:
				writes[index].Masking = api.MaskingProven
			}
		}
	}
}
