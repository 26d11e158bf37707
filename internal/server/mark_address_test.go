package server

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestMarkCountsOnlyAtTheAddressOfItsRun(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "salvor-test-")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	// Run 1 is of a release that stores no address.
	addresses := []string{1: "", 2: "original:7000", 3: "clone:7000", 4: "original:7000"}
	for run := model.RunID(1); int(run) < len(addresses); run++ {
		mark, err := OpenHighWaterMark(directory, false)
		require.NoError(t, err)
		if addresses[run] != "" {
			require.NoError(t, mark.bindAddress(directory, run, addresses[run]))
		}
		for earlier := model.RunID(1); earlier < run; earlier++ {
			_, isFound := mark.Load(earlier)
			require.Equal(t, earlier == 1 || addresses[earlier] == addresses[run], isFound, "run %d loads run %d", run, earlier)
		}
		mark.Store(1, run, 10)
		require.NoError(t, mark.Close())
	}
}
