package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The source may still run, and reach ballots above the fence of the restore.
func TestSourceRecordVoidsWhatTheSourceWritesAtAnyLaterBallot(t *testing.T) {
	source, restored := &RestoreSource{Fence: 100}, Position{Ballot: 7, Decree: 20}
	record := source.GetSourceRecord(&Record{Ballot: 101, Seals: []Seal{{Position: restored, Fence: source.Fence, Approved: true}}})
	require.False(t, record.IsVoid(restored))
	for _, ballot := range []Ballot{7, 100, 1 << 50} {
		require.True(t, record.IsVoid(Position{Ballot: ballot, Decree: 21}), ballot)
	}
}
