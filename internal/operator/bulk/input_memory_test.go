package bulk

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestLongLinesAreParsedOneAtATime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "input.jsonl")
	require.NoError(t, os.WriteFile(path, bytes.Repeat(append(bytes.Repeat([]byte(" "), maxParsedSize/2), '\n'), 3), 0o600))
	files, err := listInputFiles([]string{path})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		var pendingSize, maxPendingSize atomic.Int64
		require.NoError(t, processSegments(t.Context(), files, func(next *segment) func() error {
			pendingSize.Add(int64(len(next.data)))
			return func() error {
				synctest.Wait() // Every parser that may start has finished.
				maxPendingSize.Store(max(maxPendingSize.Load(), pendingSize.Load()))
				pendingSize.Add(-int64(len(next.data)))
				return nil
			}
		}))
		require.EqualValues(t, maxParsedSize/2+1, maxPendingSize.Load())
	})
}
