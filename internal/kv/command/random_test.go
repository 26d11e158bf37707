package command

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
)

func TestSampleOfAHashHasDifferentFields(t *testing.T) {
	for _, fieldCount := range []int{1, 8, 9, 20, 32, 33, 100} {
		s := newStore(t)
		s.fillCollections(fieldCount)
		for start := uint64(0); start < hashCount; start += hashCount / 64 {
			require.NoError(t, s.Run(func(view *transaction.Transaction) {
				var names []string
				for _, field := range sampleFields(view.OpenKey([]byte("hash")), start, 1) {
					names = append(names, string(field.Name))
				}
				require.Len(t, names, min(fieldCount, minSampleSize))
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(names))), len(names))
			}))
		}
	}
}
