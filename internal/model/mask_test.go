package model

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func TestOwnedRangesHaveEachCollectionOfABlockWhole(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		owners := rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 'a'}), 1, 3), 1, 4).Draw(t, "owners")
		listRecords := func(owner []byte) [][]byte {
			return [][]byte{owner, append(AppendElementPrefix(nil, owner, 5), 'x'), append(AppendElementPrefix(nil, owner, 5), 'y')}
		}
		// A bound is a record, a prefix of one, or the successor of either.
		drawBound := func() []byte {
			record := rapid.SampledFrom(listRecords(rapid.SampledFrom(owners).Draw(t, "owner"))).Draw(t, "record")
			prefix := record[:rapid.IntRange(1, len(record)).Draw(t, "size")]
			return slices.Concat(prefix, make([]byte, rapid.IntRange(0, 1).Draw(t, "zeros")))
		}
		bounds := [][]byte{drawBound(), drawBound()}
		slices.SortFunc(bounds, bytes.Compare)
		keys := KeyRange{Start: bounds[0], End: bounds[1]}
		ranges := (&Mask{Blocks: []LostBlock{{Keys: keys}}}).ListOwnedRanges()
		for _, owner := range owners {
			if records := listRecords(owner); slices.ContainsFunc(records, keys.Contains) {
				for _, record := range records {
					require.True(t, ranges.Contains(record), "record %q, block %q", record, bounds)
				}
			}
		}
	})
}
