package node

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

func (h replicaHost) ReadQuarantine(partition model.PartitionID, done func([]*model.Quarantined)) {
	queued := slices.Clone(h.quarantine.queue)
	var items []*model.Quarantined
	h.driver.Go(func() {
		names, _ := listQuarantineNames(h.options.FS, queued)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return quarantine.GetPartition(name) != partition }) {
			if item, err := h.readQuarantineItem(queued, name); err == nil {
				items = append(items, item)
			}
		}
	}, func() { done(items) })
}

func (h replicaHost) ReleaseQuarantine(lsn wal.LSN, truncation *model.Truncation, alarm string) bool {
	state, name := &h.quarantine, quarantine.GetName(uint64(lsn), truncation)
	if len(state.queue) > 0 {
		return false
	}
	var err error
	h.driver.Go(func() { err = quarantine.Remove(h.options.FS, name) }, func() {
		h.alarms = slices.DeleteFunc(h.alarms, func(text string) bool { return text == alarm })
		if err == nil {
			h.releaseCheckpoint(name)
		}
	})
	return true
}
