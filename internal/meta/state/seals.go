package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A record keeps its newest seals, and of the older ones those of the newest approvals. journal/bounded-state.md
// shows why that is safe.
const (
	maxRecentSealCount   = 3
	maxApprovedSealCount = 8
)

// maxProvenEndCount bounds Record.ProvenEnds.
const maxProvenEndCount = 8

// AppendSeal returns the seals of the record that follows record and ends with seal.
func AppendSeal(record *model.Record, seal model.Seal) []model.Seal {
	return pruneSeals(AppendSealWithoutPruning(record, seal))
}

// AppendSealWithoutPruning is AppendSeal for a record whose seals the state prunes when it opens.
func AppendSealWithoutPruning(record *model.Record, seal model.Seal) []model.Seal {
	// The new seal clips everything that a seal at or beyond its position did.
	seals := slices.DeleteFunc(slices.Clone(record.Seals), func(earlier model.Seal) bool {
		subsumed := earlier.Position.Decree >= seal.Position.Decree
		if subsumed {
			seal.Approved, seal.Pruned = seal.Approved || earlier.Approved, max(seal.Pruned, earlier.Pruned)
		}
		return subsumed
	})
	return append(seals, seal)
}

// AppendProvenEnds returns the ProvenEnds of the record that follows record and ends with seal, if that is approved or subsumes an approved one.
func AppendProvenEnds(record *model.Record, seal model.Seal) []model.ProvenEnd {
	ends, first := slices.Clone(record.ProvenEnds), model.Ballot(0)
	for _, earlier := range append(slices.Clip(record.Seals), seal) {
		switch last := len(ends) - 1; {
		case earlier.Approved || earlier.Pruned == model.PrunedApproved || last >= 0 && earlier.Fence <= ends[last].Fence:
		case last >= 0 && ends[last].Fence == first && ends[last].Decree == earlier.Position.Decree:
			ends[last].Fence = earlier.Fence
		default:
			ends = append(ends, model.ProvenEnd{First: first, Fence: earlier.Fence, Decree: earlier.Position.Decree})
		}
		first = earlier.Fence
	}
	return ends[max(0, len(ends)-maxProvenEndCount):]
}

// pruneSeals returns the seals that a record keeps, each marked with what was removed before it. It does not modify seals.
func pruneSeals(seals []model.Seal) []model.Seal {
	firstRecent := len(seals) - maxRecentSealCount
	if firstRecent <= 0 {
		return seals
	}
	approvedCount := 0
	for _, seal := range seals[:firstRecent] {
		if seal.Approved {
			approvedCount++
		}
	}
	kept := make([]model.Seal, 0, maxRecentSealCount+min(approvedCount, maxApprovedSealCount))
	pruned := model.PrunedNone
	for index, seal := range seals {
		pruned = max(pruned, seal.Pruned)
		switch {
		case index >= firstRecent || seal.Approved && approvedCount <= maxApprovedSealCount:
			seal.Pruned, pruned = pruned, model.PrunedNone
			kept = append(kept, seal)
		case seal.Approved:
			pruned, approvedCount = model.PrunedApproved, approvedCount-1
		default:
			pruned = max(pruned, model.PrunedProven)
		}
	}
	return kept
}

// RecordMissedSeal updates MissedSeals in next, which opens with its last seal.
func RecordMissedSeal(next *model.Record) {
	seal, earlier := next.LastSeal(), next.MissedSeals
	next.MissedSeals = nil
	for _, holder := range next.Copies {
		index := slices.IndexFunc(earlier, func(missed model.MissedSeal) bool { return missed.Node == holder.Node })
		switch {
		case holder.Role.IsMember():
		case index >= 0 && earlier[index].Decree < seal.Position.Decree && !earlier[index].Excludes(seal.Position):
			next.MissedSeals = append(next.MissedSeals, earlier[index])
		case !seal.Approved: // An approval reports the entries beyond it.
			next.MissedSeals = append(next.MissedSeals, model.MissedSeal{Node: holder.Node, Fence: seal.Fence, Decree: seal.Position.Decree})
		}
	}
}
