package node

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// purgeQuarantine deletes those of the items names that the node has. It ends the quarantine alarms of each of their partitions that
// has no further item: one may have arrived after the operator's listing.
func (n *Node) purgeQuarantine(names []string, done func(wire.TaskReply, error)) {
	state := &n.quarantine
	if index := slices.IndexFunc(names, func(name string) bool { return !quarantine.IsName(name) }); index >= 0 {
		n.env.Tables.RunLater(func() { done(wire.TaskReply{}, fmt.Errorf("quarantine item name %q is invalid", names[index])) })
		return
	}
	if state.writing || state.notices.writing {
		replicaHost{n}.RunAfter(TickInterval, func() { n.purgeQuarantine(names, done) })
		return
	}
	state.writing, state.notices.writing = true, true
	isSelected, isEmptied := make(map[string]bool), make(map[model.PartitionID]bool)
	for _, name := range names {
		isSelected[name], isEmptied[quarantine.GetPartition(name)] = true, true
	}
	noteItem := func(name string) {
		if !isSelected[name] {
			delete(isEmptied, quarantine.GetPartition(name))
		}
	}
	isEnded := func(known *notice) bool { return known.Contradiction == nil && isEmptied[known.Partition] }
	purged := state.listPurged(isSelected)
	queued, notices := slices.Clone(state.queue), slices.Clone(state.notices.notices)
	var err error
	n.driver.Go(func() {
		var present []string
		if present, err = listQuarantineNames(n.options.FS, queued); err != nil {
			return
		}
		for _, name := range present {
			noteItem(name)
		}
		removed := slices.Clone(names)
		notices = slices.DeleteFunc(notices, func(known *notice) bool { return !isEnded(known) })
		for _, known := range notices {
			removed = append(removed, path.Base(known.path))
		}
		if err = quarantine.WritePurged(n.options.FS, purged); err == nil {
			err = quarantine.Remove(n.options.FS, removed...)
		}
	}, func() {
		if state.writing, state.notices.writing = false, false; err == nil {
			state.purged = purged
			state.queue = slices.DeleteFunc(state.queue, func(item quarantineItem) bool { return isSelected[item.name] })
			for _, item := range state.queue {
				noteItem(item.name)
			}
			state.notices.removeNotices(notices)
			for _, name := range names {
				n.releaseCheckpoint(name)
				if partition := quarantine.GetPartition(name); isEmptied[partition] {
					n.endQuarantineAlarms(partition)
				}
			}
		}
		done(wire.TaskReply{}, err)
	})
}

func (n *Node) loadPurged() (err error) {
	if n.quarantine.purged, err = quarantine.ReadPurged(n.options.FS); !isDamaged(err) {
		return err
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.options.Logger.Warn("purged quarantine items may return", "error", err)
	}
	return nil
}

// listPurged returns the value of purged after the removal of the selected items.
func (s *quarantineState) listPurged(isSelected map[string]bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.logged)), func(name string) bool { return !isSelected[name] && !s.isPurged(name) })
}

func (s *quarantineState) isPurged(name string) bool {
	_, found := slices.BinarySearch(s.purged, name)
	return found
}

// releaseCheckpoint deletes the tables that only the removed item name needed.
func (n *Node) releaseCheckpoint(name string) {
	state, partition := &n.quarantine, quarantine.GetPartition(name)
	if !quarantine.HasTables(name) || !n.isActive() {
		return
	}
	state.checkpoints[partition] = slices.DeleteFunc(state.checkpoints[partition], func(kept keptCheckpoint) bool { return kept.name == name })
	if r := n.byPartition[partition]; r != nil {
		r.MaybeReleaseTables()
	} else {
		replicaHost{n}.RetainTables(partition, nil)
	}
}

func (n *Node) endQuarantineAlarms(partition model.PartitionID) {
	n.alarms = slices.DeleteFunc(slices.Clone(n.alarms), func(text string) bool {
		return strings.HasPrefix(text, fmt.Sprintf("partition %d: ", partition)) && strings.Contains(text, "quarantine")
	})
}
