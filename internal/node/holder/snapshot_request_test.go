package holder

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// countEntriesUntilSnapshotRequest sends small entries until a reply asks for a snapshot.
func (f *fixture) countEntriesUntilSnapshotRequest() (entryCount int) {
	for isRequested := false; !isRequested; entryCount++ {
		_, reply := f.sendEntry(10)
		require.Empty(f.t, reply.Failure)
		isRequested = reply.NeedsSnapshot
	}
	return entryCount
}

func TestEachBasePermitsAsManyEntriesAsTheFirst(t *testing.T) {
	f := newFixture(t)
	expectedCount := f.countEntriesUntilSnapshotRequest()
	require.Greater(t, expectedCount, 10)
	for round := range 4 {
		require.True(t, f.sendSnapshot([]byte("state"), 5))
		if round%2 == 0 {
			f.restart()
		}
		require.Equal(t, expectedCount, f.countEntriesUntilSnapshotRequest(), "base %d", round+1)
	}
}

func TestRepairedFrameCostsOneSnapshot(t *testing.T) {
	f := newFixture(t)
	f.fillThreeFrames()
	f.overwriteSectors(formatSegmentName(0), 2, 1)
	f.restart()
	require.True(t, f.GetSummary().NeedsSnapshot)
	require.True(t, f.sendSnapshot([]byte("state"), 5))
	f.sendEntry(10)
	f.restart() // The start reads the repaired frame again, because its segment has the snapshot.
	require.False(t, f.GetSummary().NeedsSnapshot)
}
