package node

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/deletion"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const archivedKeysText = "the archive has keys of an approved lost block, which are now in quarantine"

func (h replicaHost) QuarantineMaskedRecords(id uint64, item *model.Quarantined) {
	if name := quarantine.GetName(id, &item.Truncation); !h.quarantine.logged[name] {
		if h.Quarantine(wal.LSN(id), item); !h.quarantine.isPurged(name) {
			h.RaiseLastingAlarm(item.Truncation.Partition, archivedKeysText)
		}
	}
}

// exportMaskedRecords answers a wire.TaskExportQuarantine with a Mask. The Cursor of the task and of the reply is a key.
func (n *Node) exportMaskedRecords(request *wire.Task, done func(wire.TaskReply, error)) {
	queued, mask := slices.Clone(n.quarantine.queue), request.Mask
	var item *model.Quarantined
	var late *deletion.LateCopy
	var err error
	n.driver.Go(func() {
		if item, err = n.readQuarantineItem(queued, request.Name); err != nil || len(mask.Blocks) == 0 {
			return
		} else if item.Mask == nil {
			late = deletion.NewLateCopy(item, mask)
		} else if item.Mask.Sequence == mask.Sequence && item.Mask.GetFile() == mask.GetFile() && item.Mask.Through == mask.Through {
			late = &deletion.LateCopy{Checkpoint: &model.Manifest{}, Entries: item.Entries, Ranges: mask.ListOwnedRanges(), LastWrite: item.Mask.LastWrite.Decree}
		}
	}, func() {
		if late == nil {
			done(wire.TaskReply{}, err)
			return
		}
		late.ReadPage(&n.env.Shared, item.Truncation.Partition, request.Cursor, func(page deletion.Page, err error) {
			done(wire.TaskReply{Entries: page.Records, Cursor: page.Next, Omitted: page.Omitted, LastWrite: late.LastWrite}, err)
		})
	})
}
