package api

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// QuarantineList lists what recoveries discarded.
type QuarantineList struct {
	Items       []QuarantineItem `json:"items"`
	Unreachable []string         `json:"unreachable"`
	// Decommissioned names the decommissioned nodes that are down. Their disks may hold discarded writes too.
	Decommissioned []string `json:"decommissioned"`
	// Errors describes each failure of a node to read its quarantine.
	Errors []string `json:"errors"`
	// Pending names those of Unreachable that are live, and may still be reading.
	Pending []string `json:"pending,omitempty"`
}

// SortItems orders Items by partition, time and node.
func (l *QuarantineList) SortItems() {
	slices.SortFunc(l.Items, func(a, b QuarantineItem) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), a.Time.Compare(b.Time), cmp.Compare(a.Node, b.Node))
	})
}

// QuarantineItem is the data that one seal removed from one replica.
type QuarantineItem struct {
	Node        string            `json:"node"`
	Name        string            `json:"name"`
	Partition   model.PartitionID `json:"partition"`
	Time        time.Time         `json:"time"`
	FirstDecree model.Decree      `json:"first_decree"`
	LastDecree  model.Decree      `json:"last_decree"`
	Committed   model.Decree      `json:"committed"`
	EntryCount  int               `json:"entry_count"`
	TableBytes  int64             `json:"table_bytes"`
	// LastBallot is the ballot of LastDecree. CheckpointDecree is 0 without a checkpoint.
	LastBallot       model.Ballot `json:"last_ballot,omitempty"`
	CheckpointDecree model.Decree `json:"checkpoint_decree,omitempty"`
	// ErasedBelow is above the decree of each delete that merges have erased from the checkpoint, or 0 if that is unknown.
	ErasedBelow model.Decree `json:"erased_below,omitempty"`
	// IsUnreported is set while the node has found a loss of the partition that the metadata service has yet to store.
	IsUnreported bool `json:"unreported,omitempty"`
}

// GetLastErasedDecree bounds the deletes of which the item's checkpoint has no record.
func (i *QuarantineItem) GetLastErasedDecree() model.Decree {
	return cmp.Or(i.ErasedBelow, i.CheckpointDecree+1) - 1
}

// FindCheckpointLoss returns the oldest of approvals that has removed the item's checkpoint from the history, or nil.
func (i *QuarantineItem) FindCheckpointLoss(approvals []Event) *Loss {
	for _, approval := range approvals {
		if loss := approval.Loss; loss != nil {
			hasDamagedEntry := len(loss.DamagedDecrees) > 0 && loss.FirstDecree <= i.CheckpointDecree && i.CheckpointDecree <= loss.LastDecree
			if hasDamagedEntry || loss.HasReceipt(i.LastBallot, i.CheckpointDecree) {
				return loss
			}
		}
	}
	// LastDecree may be the last damaged decree. A checkpoint from before that approval can end anywhere in the best copy.
	for _, approval := range approvals {
		if loss := approval.Loss; loss != nil && len(loss.DamagedDecrees) > 0 &&
			loss.FirstDecree <= i.CheckpointDecree && i.CheckpointDecree <= loss.BestCopy.Decree {
			return loss
		}
	}
	return nil
}

// QuarantinePage is one page of an item's content.
type QuarantinePage struct {
	Writes []QuarantinedWrite `json:"writes"`
	// Cursor starts the next page, and is empty after the last.
	Cursor []byte `json:"cursor"`
	// Omitted lists the keys of the checkpoint's lost blocks, as far as they are known.
	Omitted []KeyRange `json:"omitted,omitempty"`
	// IsPending is set instead of a result while the node still reads the page.
	IsPending bool `json:"pending,omitempty"`
	// HasMasks answers a cursor of masks, unless the cluster version has none. Mask is then set for each page with Writes, and not for the last.
	HasMasks bool  `json:"has_masks,omitempty"`
	Mask     *Mask `json:"mask,omitempty"`
}

// Mask describes the approved blocks of one table, which the deletion Sequence has removed from the checkpoint at the decree Through.
type Mask struct {
	Sequence uint64       `json:"sequence"`
	Index    int          `json:"index"`
	Through  model.Decree `json:"through"`
	// File is that of the blocks' KeyRange.
	File string `json:"file"`
	// IsReached is set if the item is proven to have the last write of those blocks.
	IsReached bool `json:"reached"`
}

// Masking is set for a record whose key a Mask has made absent. The values are ordered.
type Masking string

// Values of Masking.
const (
	// MaskingProven: the record is the newest one of its key.
	MaskingProven Masking = "proven"
	// MaskingUnproven: the record may be stale.
	MaskingUnproven Masking = "unproven"
)

// MergeKeyRanges appends those of added that known lacks. A block that one page omits may be repaired before the next.
func MergeKeyRanges(known, added []KeyRange) []KeyRange {
	for _, keys := range added {
		if !slices.ContainsFunc(known, func(other KeyRange) bool {
			return bytes.Equal(other.Start, keys.Start) && bytes.Equal(other.End, keys.End)
		}) {
			known = append(known, keys)
		}
	}
	return known
}
