package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

type creationCounter struct {
	vfs.FS
	count int
}

func (c *creationCounter) Create(name string) (vfs.File, error) {
	c.count++
	return c.FS.Create(name)
}

func TestSteadyLogCreatesOnlySideFiles(t *testing.T) {
	const warmUpCount, reclaimCount = 4, 10
	fs := &creationCounter{FS: vfs.NewMemory()}
	log, _, _ := openLog(t, fs, Options{MaxSize: 8 << 20})
	for round := -warmUpCount; round < reclaimCount; {
		commitRecord(t, log, 20<<10)
		require.NoError(t, log.Preallocate())
		if cut, needed := log.GetReclaimCut(); needed {
			for range 20 { // The log grows during a reclamation.
				commitRecord(t, log, 20<<10)
				require.NoError(t, log.Preallocate())
			}
			require.NoError(t, log.Reclaim(cut, nil))
			if round++; round == 0 {
				fs.count = 0
			}
		}
	}
	require.Equal(t, reclaimCount, fs.count)
}
