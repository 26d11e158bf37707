package node

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/responder"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// exportPageSize bounds the entries of one page of an export.
const exportPageSize = 4 << 20

// exportQuarantine reads one page of an item: the keys of its checkpoint first, and then its entries.
func (n *Node) exportQuarantine(name string, cursor []byte, done func(wire.TaskReply, error)) {
	queued := slices.Clone(n.quarantine.queue)
	var data *model.Quarantined
	var err error
	n.driver.Go(func() { data, err = n.readQuarantineItem(queued, name) }, func() {
		switch {
		case err != nil:
			done(wire.TaskReply{}, err)
		case data.Truncation.Manifest != nil && (len(cursor) == 0 || cursor[0] == wire.CursorTables):
			n.exportTables(&data.Truncation, cursor[min(1, len(cursor)):], done)
		default:
			first, _ := binary.Uvarint(cursor[min(1, len(cursor)):])
			done(exportEntries(data, first), nil)
		}
	})
}

// exportTables omits the keys of lost blocks, so that a lost block does not hide the rest of the item.
func (n *Node) exportTables(truncation *model.Truncation, start []byte, done func(wire.TaskReply, error)) {
	lost := n.env.Tables.GetLostBlocks(truncation.Partition, truncation.Manifest)
	readable := table.HideLostBlocks(truncation.Manifest, lost, table.GapDeleted)
	n.env.Tables.ExportKeys(truncation.Partition, readable, nil, model.KeyRange{Start: start}, func(entries []model.Entry, next []byte, err error) {
		if errors.Is(err, table.ErrDamaged) && len(n.env.Tables.GetLostBlocks(truncation.Partition, truncation.Manifest)) > len(lost) {
			n.exportTables(truncation, start, done)
			return
		}
		reply := wire.TaskReply{Cursor: []byte{wire.CursorEntries}, Entries: entries}
		if next != nil {
			reply.Cursor = append([]byte{wire.CursorTables}, next...)
		}
		for _, block := range lost {
			reply.Omitted = append(reply.Omitted, truncation.Manifest.FindAffectedKeys(block.Keys))
		}
		done(reply, err)
	})
}

// isExported reports whether entry is a client's write, or is invalid, which the export then reports.
func isExported(entry *model.Entry) bool {
	return entry.IsWrite() || entry.Validate() != nil
}

func exportEntries(data *model.Quarantined, first uint64) wire.TaskReply {
	reply, entries, size := wire.TaskReply{Damaged: data.Damaged}, data.Entries, 0
	for index := first; index < uint64(len(entries)); index++ {
		if size >= exportPageSize {
			reply.Cursor = binary.AppendUvarint([]byte{wire.CursorEntries}, index)
			break
		}
		if entry := entries[index]; isExported(&entry) {
			reply.Entries = append(reply.Entries, entry)
			size += entry.GetSize() + responder.RequestOverhead
		}
	}
	return reply
}
