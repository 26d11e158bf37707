package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// A record keeps its newest seals, and of the older ones those of the newest approvals. journal/bounded-state.md
// shows why that is safe.
const (
	maxRecentSealCount   = 3
	maxApprovedSealCount = 8
)

// appendSeal returns the seals of the record that follows record and ends with seal.
func appendSeal(record *proto.Record, seal proto.Seal) []proto.Seal {
	// The new seal clips everything that a seal at or beyond its position did.
	seals := slices.DeleteFunc(slices.Clone(record.Seals), func(earlier proto.Seal) bool {
		subsumed := earlier.Position.Decree >= seal.Position.Decree
		if subsumed {
			seal.Approved, seal.Pruned = seal.Approved || earlier.Approved, max(seal.Pruned, earlier.Pruned)
		}
		return subsumed
	})
	return pruneSeals(append(seals, seal))
}

// pruneSeals returns the seals that a record keeps, each marked with what was removed before it. It does not modify seals.
func pruneSeals(seals []proto.Seal) []proto.Seal {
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
	kept := make([]proto.Seal, 0, maxRecentSealCount+min(approvedCount, maxApprovedSealCount))
	pruned := proto.PrunedNone
	for index, seal := range seals {
		pruned = max(pruned, seal.Pruned)
		switch {
		case index >= firstRecent || seal.Approved && approvedCount <= maxApprovedSealCount:
			seal.Pruned, pruned = pruned, proto.PrunedNone
			kept = append(kept, seal)
		case seal.Approved:
			pruned, approvedCount = proto.PrunedApproved, approvedCount-1
		default:
			pruned = max(pruned, proto.PrunedProven)
		}
	}
	return kept
}
