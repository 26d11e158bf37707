package clustertime

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func TestReadingSetHasTheMediansOfAllReadings(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var set readingSet
		expected, drawOffset := map[model.NodeID]Offset{}, func() Offset { return Offset(rapid.IntRange(-9, 9).Draw(t, "offset")) }
		for range rapid.IntRange(1, 40).Draw(t, "count") {
			node, reading := model.NodeID(rapid.IntRange(0, 15).Draw(t, "node")), drawOffset()
			expected[node] = reading
			set.setReading(node, reading)
			require.Equal(t, slices.Sorted(maps.Values(expected)), set.sorted)
			for _, further := range [][]Offset{nil, {drawOffset()}} {
				expectedLower, expectedUpper := GetMedians(slices.Concat(set.sorted, further))
				lower, upper := set.getMedians(further...)
				require.Equal(t, []Offset{expectedLower, expectedUpper}, []Offset{lower, upper})
			}
		}
	})
}
