package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// At 6 ms for each block, the page must end well within a request's 4 s.
func TestPageOfBlockSizedValuesReadsFewBlocks(t *testing.T) {
	memory := vfs.NewMemory()
	manifest := flushEntries(t, openStore(t, memory, Options{}), &model.Manifest{}, generateEntries(0, 2000, 4000, 1), 1)
	counting := &sectorCountingFS{FS: memory}
	page, err := openStore(t, counting, Options{}).ListKeys(testPartition, manifest, nil, KeyQuery{Limit: 1000})
	require.NoError(t, err)
	require.NotEmpty(t, page.Keys)
	require.Less(t, counting.sectorCount, int64(400))
}
