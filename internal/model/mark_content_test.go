package model

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzMarkContent(f *testing.F) {
	f.Add([]byte("key"), uint32(7), uint64(1<<40), false)
	f.Add([]byte{1, 1, 1, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1}, uint32(0), uint64(0), true)
	f.Fuzz(func(t *testing.T, data []byte, partition uint32, decree uint64, isNoWrite bool) {
		for _, known := range ReadMarkedKeys(data) {
			require.Less(t, len(known.Key), len(data))
		}
		require.LessOrEqual(t, 2*len(maps.Collect(ReadMarkedDecrees(data))), len(data))

		id, known := PartitionID(partition), KnownKey{Ballot: Ballot(^decree), Decree: Decree(decree), Key: append([]byte{}, data...), IsNoWrite: isNoWrite}
		keys := AppendMarkedKey(AppendMarkedKey(nil, id, known), id+1, known)
		require.Equal(t, map[PartitionID]KnownKey{id: known, id + 1: known}, maps.Collect(ReadMarkedKeys(keys)))
		require.Equal(t, map[PartitionID]KnownKey{id: known}, maps.Collect(ReadMarkedKeys(keys[:len(keys)-1])))
		require.Equal(t, map[PartitionID]Decree{id: known.Decree}, maps.Collect(ReadMarkedDecrees(AppendMarkedDecree(nil, id, known.Decree))))
	})
}
