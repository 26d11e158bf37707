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

// purgeQuarantine deletes those of the items names that the node has, and the quarantine alarms of their partitions.
func (n *Node) purgeQuarantine(names []string, done func(wire.TaskReply, error)) {
	state := &n.quarantine
	if index := slices.IndexFunc(names, func(name string) bool { return !quarantine.IsName(name) }); index >= 0 {
		n.env.Tables.RunLater(func() { done(wire.TaskReply{}, fmt.Errorf("quarantine item name %q is invalid", names[index])) })
		return
	}
	if state.writing {
		replicaHost{n}.RunAfter(TickInterval, func() { n.purgeQuarantine(names, done) })
		return
	}
	state.writing = true
	isSelected, partitions := make(map[string]bool), make(map[model.PartitionID]bool)
	for _, name := range names {
		isSelected[name], partitions[quarantine.GetPartition(name)] = true, true
	}
	for _, known := range state.notices.notices {
		if known.Contradiction == nil && known.onStored == nil && partitions[known.Partition] {
			isSelected[path.Base(known.path)] = true
		}
	}
	purged := slices.DeleteFunc(slices.Sorted(maps.Keys(state.logged)), func(name string) bool {
		return !isSelected[name] && !state.isPurged(name)
	})
	var err error
	n.driver.Go(func() {
		err = quarantine.WritePurged(n.options.FS, purged)
		if err == nil {
			err = quarantine.Remove(n.options.FS, slices.Sorted(maps.Keys(isSelected))...)
		}
	}, func() {
		if state.writing = false; err == nil {
			state.purged = purged
			state.queue = slices.DeleteFunc(state.queue, func(item quarantineItem) bool { return isSelected[item.name] })
			state.notices.notices = slices.DeleteFunc(state.notices.notices, func(known *notice) bool { return isSelected[path.Base(known.path)] })
			for _, name := range names {
				n.releaseCheckpoint(name)
				n.endQuarantineAlarms(quarantine.GetPartition(name))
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
