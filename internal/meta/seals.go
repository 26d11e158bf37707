package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// appendSeal returns the seals of the record that follows record and ends with seal.
func appendSeal(record *proto.Record, seal proto.Seal) []proto.Seal {
	// The new seal clips everything that a seal at or beyond its position did.
	seals := slices.DeleteFunc(slices.Clone(record.Seals), func(earlier proto.Seal) bool {
		subsumed := earlier.Position.Decree >= seal.Position.Decree
		seal.Approved = seal.Approved || subsumed && earlier.Approved
		return subsumed
	})
	return append(seals, seal)
}
