package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// foreignMark is the mark of a run that had another address.
type foreignMark struct{ absentMark }

func (foreignMark) Load(model.RunID) (wal.LSN, bool) { return 20, false }

func TestMarkOfAnotherAddressShowsAShortLogAndVerifiesNone(t *testing.T) {
	stored := model.Identity{Version: formatVersion, Run: 3, TailEpoch: 1}
	for lastLSN, expectedLastRun := range map[wal.LSN]model.RunID{19: 0, 20: stored.Run} {
		derived := deriveIdentity(&stored, &model.Identity{}, &Options{HighWaterMark: foreignMark{}}, wal.Replay{LastLSN: lastLSN}, stored.TailEpoch)
		require.Equal(t, expectedLastRun, derived.LastRun)
		require.Equal(t, model.TailUnverified, derived.GetTail(stored.TailEpoch))
	}
}
