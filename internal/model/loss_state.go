package model

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

//msgp:vartuple LossState

// LossState summarizes a partition's approved losses. With a Position, it identifies the content of the partition.
type LossState struct {
	// LostThrough is Record.LostThrough.
	LostThrough Decree `json:"lost_through,omitempty"`
	// DeletionSequence is the Sequence of the last Deletion, or 0.
	DeletionSequence uint64 `json:"deletion_sequence,omitempty"`
	// RangeHash is a hash of Record.ListInteriorLosses, or 0 if there is none.
	RangeHash uint64 `json:"range_hash,omitempty,string"`
	// RestoreFence is the RestoreSource.Fence of a restored cluster, or 0. No record has it.
	RestoreFence Ballot `json:"restore_fence,omitempty"`
}

// ListInteriorLosses returns the approved losses that leave the history's positions unchanged: LostEntries and contradictions.
func (r *Record) ListInteriorLosses() []DecreeRange {
	ranges := append([]DecreeRange(nil), r.LostEntries...)
	for index := range r.Contradictions {
		if found := &r.Contradictions[index]; found.Approved {
			ranges = append(ranges, DecreeRange{First: found.First, Last: found.Last.Decree})
		}
	}
	return ranges
}

// GetLossState returns the summary of the record's approved losses.
func (r *Record) GetLossState() LossState {
	state := LossState{LostThrough: r.LostThrough, DeletionSequence: r.GetNextDeletionSequence() - 1}
	var encoded []byte
	for _, decrees := range r.ListInteriorLosses() {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(decrees.First)), uint64(decrees.Last))
	}
	if len(encoded) > 0 {
		state.RangeHash = xxh3.Hash(encoded) | 1
	}
	return state
}
