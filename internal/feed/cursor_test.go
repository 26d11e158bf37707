package feed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestCursorRoundTripsAndDetectsDamage(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		cursor := Cursor{"cluster", rapid.SliceOfN(rapid.Make[wire.FeedPosition](), 1, 8).Draw(t, "positions")}
		data := cursor.Encode()
		for index := range cursor.Positions {
			cursor.Positions[index].IsLatest = false
		}
		decoded, err := DecodeCursor(data)
		require.NoError(t, err)
		require.Equal(t, cursor, decoded)

		index := rapid.IntRange(0, len(data)-1).Draw(t, "index")
		_, err = DecodeCursor(data[:index])
		require.ErrorContains(t, err, "damaged")
		data[index] ^= rapid.ByteMin(1).Draw(t, "mask")
		_, err = DecodeCursor(data)
		require.ErrorContains(t, err, "damaged")
	})
}

func TestSavedCursorNeverStartsAtTheRestart(t *testing.T) {
	saved, err := DecodeCursor(NewCursor("c", 2, true).Encode())
	require.NoError(t, err)
	require.Equal(t, NewCursor("c", 2, false), saved)
}

func TestCursorOfAnotherClusterIsRefused(t *testing.T) {
	cursor := NewCursor("first", 4, false)
	require.NoError(t, cursor.CheckCluster("first", 4))
	require.ErrorContains(t, cursor.CheckCluster("second", 4), `belongs to cluster "first"`)
	require.ErrorContains(t, cursor.CheckCluster("first", 8), "4 partitions")
}

func formatExport(partitionCount int, partitions ...string) []byte {
	return fmt.Appendf(nil, `{"cluster_id":"c","partition_count":%d,"partitions":[%s]}`, partitionCount, strings.Join(partitions, ","))
}

func formatPartition(id int) string {
	return fmt.Sprintf(`{"id":%d,"ballot":7,"decree":9,"digest":"01%030d","losses":{"lost_through":5,"range_hash":"3"}}`, id, 0)
}

func TestExportCursorNeedsEachPartitionOnce(t *testing.T) {
	cursor, err := DecodeExportCursor(formatExport(2, formatPartition(1), formatPartition(0)))
	require.NoError(t, err)
	position := wire.FeedPosition{Position: model.Position{Ballot: 7, Decree: 9, Digest: model.Digest{1}}, Losses: model.LossState{LostThrough: 5, RangeHash: 3}}
	require.Equal(t, Cursor{"c", []wire.FeedPosition{position, position}}, cursor)

	for expected, data := range map[string][]byte{
		"positions of 1 partitions": formatExport(2, formatPartition(0)),
		"0 is repeated":             formatExport(2, formatPartition(0), formatPartition(0)),
		"outside 0 to 0":            formatExport(1, formatPartition(1)),
		"invalid digest":            formatExport(1, `{"digest":"01"}`),
	} {
		_, err := DecodeExportCursor(data)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeCursor(f *testing.F) {
	f.Add(NewCursor("c", 2, true).Encode())
	f.Add(formatExport(1, formatPartition(0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, decode := range []func([]byte) (Cursor, error){DecodeCursor, DecodeExportCursor} {
			if cursor, err := decode(data); err == nil && !strings.Contains(cursor.ClusterID, "\n") {
				decoded, err := DecodeCursor(cursor.Encode())
				require.NoError(t, err)
				require.Equal(t, cursor.Encode(), decoded.Encode())
			}
		}
	})
}
