package server

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

func TestMarkOfEveryRunOutlastsLaterRuns(t *testing.T) {
	const runCount, logCount = 300, 10
	directory, err := os.MkdirTemp("/dev/shm", "salvor-test-")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	for run := model.RunID(1); run <= runCount; run++ {
		mark, err := OpenHighWaterMark(directory, false)
		require.NoError(t, err)
		logID := uint64(run) / 2 % logCount
		mark.Store(logID, run, 0)
		mark.Store(logID, run, wal.LSN(1000-run))
		require.NoError(t, mark.Close())
	}
	for _, readOnly := range []bool{true, false} {
		mark, err := OpenHighWaterMark(directory, readOnly)
		require.NoError(t, err)
		for run := range model.RunID(runCount + 2) {
			lsn, isFound := mark.Load(run)
			require.Equal(t, run >= 1 && run <= runCount, isFound, "run %d", run)
			require.True(t, !isFound || lsn == wal.LSN(1000-run), "run %d has the mark %d", run, lsn)
		}
		require.NoError(t, mark.Close())
	}
}
