package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// The iterator reads the next record of each source ahead, here a large one that sorts after all small ones.
func TestLargeValueAheadDoesNotShortenAPage(t *testing.T) {
	const smallCount = 500
	store := openStore(t, vfs.NewMemory(), Options{})
	manifest := flushEntries(t, store, &model.Manifest{}, generateEntries(1, smallCount, 10, 1), 1)
	large := append(generateEntries(0, 1, 10, 2), generateEntries(smallCount+1, 2, 600<<10, 2)...)
	for _, state := range []struct {
		manifest *model.Manifest
		entries  []model.Entry
	}{{manifest, large}, {flushEntries(t, store, manifest, large, 2), nil}} {
		expectedNext := getSuccessor(string(formatKey(smallCount + 1)))
		page, err := store.ListKeys(testPartition, state.manifest, state.entries, KeyQuery{Limit: 1000})
		require.NoError(t, err)
		require.Equal(t, expectedNext, string(page.Next), "the page of keys ends with the first large value")

		_, next, err := store.ReadSnapshot(NewSnapshot(testPartition, state.manifest, state.entries, 0), nil)
		require.NoError(t, err)
		require.Equal(t, expectedNext, string(next), "the page of the snapshot ends with the first large value")
	}
}
