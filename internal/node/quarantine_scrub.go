package node

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// scrubQuarantine verifies the items and the notices, and rewrites those with one bad copy. It runs off the event loop.
func (n *Node) scrubQuarantine(counts *wire.ScrubCounts) error {
	names, err := quarantine.ListAll(n.options.FS)
	for _, name := range names {
		switch isRepaired, itemErr := quarantine.Repair(n.options.FS, name); {
		case errors.Is(itemErr, fs.ErrNotExist): // It has just been purged.
		case isDamaged(itemErr):
			counts.Checked++
			counts.Unrepairable++
			err = errors.Join(err, fmt.Errorf("%w; remove its file to clear this", itemErr))
		case itemErr != nil:
			err = errors.Join(err, itemErr)
		case isRepaired:
			counts.Checked++
			counts.Repaired++
		default:
			counts.Checked++
		}
	}
	return err
}

// scrubQuarantinedTables verifies the tables that only the quarantine keeps. Any copy of the partition may repair them.
func (n *Node) scrubQuarantinedTables(throttled bool, done func()) *scrub.Pass {
	listTables := func(partition model.PartitionID) *model.Manifest { return n.listQuarantinedTables(partition, true) }
	return n.env.Tables.Scrub(listTables, slices.Sorted(maps.Keys(n.quarantine.checkpoints)), throttled, done)
}

func (n *Node) listQuarantinedTables(partition model.PartitionID, includesDisplaced bool) *model.Manifest {
	tables, current := &model.Manifest{}, n.getOrEmptyReplica(partition).GetManifest().Files
	for _, kept := range n.quarantine.checkpoints[partition] {
		for _, file := range kept.manifest.Files {
			isReadable := file.BlockSize != 0 // The manifest of a damaged item only identifies its files.
			if isReadable && (includesDisplaced || !kept.isDisplaced) && !slices.Contains(current, file) && !slices.Contains(tables.Files, file) {
				tables.Files = append(tables.Files, file)
			}
		}
	}
	return tables
}

// findQuarantineDamage counts and describes the blocks of quarantined tables that no copy can supply. It omits displaced
// checkpoints: they are kept for a salvage, and their own lost blocks have had a loss report.
func (n *Node) findQuarantineDamage() (blockCount int64, err error) {
	for _, partition := range slices.Sorted(maps.Keys(n.quarantine.checkpoints)) {
		if lost := n.env.Tables.GetLostBlocks(partition, n.listQuarantinedTables(partition, false)); len(lost) > 0 {
			blockCount += int64(len(lost))
			err = errors.Join(err, fmt.Errorf("%d blocks of the quarantined tables of partition %d are lost on this node, and another "+
				"node's item may have their keys; start every former copy, and run `salvor quarantine replay --partition %[2]d`. "+
				"`salvor quarantine purge --partition %[2]d` then clears this, unless a write still needs its items", len(lost), partition))
		}
	}
	return blockCount, err
}
