package table

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Each lookup needs the top level of a file's index, so it must fit in the cache whatever the keys are.
func TestLongKeysKeepTheTopLevelIndexSmall(t *testing.T) {
	const keyCount = 4000
	for name, format := range map[string]string{"common suffix": "%-4096d", "common prefix": "%4096d"} {
		for _, hasShortFirstKey := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", short first key ", hasShortFirstKey), func(t *testing.T) {
				entries := generateEntries(0, keyCount, 8, 1)
				for index := range entries {
					entries[index].Key = fmt.Appendf(nil, format, 10000+index)
				}
				if hasShortFirstKey {
					entries[0].Key = []byte(" ")
				}
				store := openStore(t, vfs.NewMemory(), Options{})
				manifest := flushEntries(t, store, &model.Manifest{}, entries, 1)
				require.LessOrEqual(t, len(manifest.Files), 2)
				for index := range manifest.Files {
					require.NoError(t, store.useFile(testPartition, &manifest.Files[index], false, func(h *handle) error {
						summary, err := h.getSummary()
						require.NoError(t, err)
						require.Less(t, len(summary.getTopLevel()), 1<<20)
						return err
					}))
				}
				requireEntries(t, store, manifest, entries)
			})
		}
	}
}
