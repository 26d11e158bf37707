package triage

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestLeaderWithoutOwnBallotsBoundsTheWritesOfARestoredCluster(t *testing.T) {
	getBallot := model.GetLegacyBallotBase
	bounds := fmt.Sprintf(`"first_ballot":%d,"last_ballot":%d`, getBallot(5), getBallot(9))
	var history, listed api.RestoredHistory
	require.NoError(t, json.Unmarshal([]byte(`{`+bounds+`,"skipped_terms":[{"first":6,"last":7}]}`), &history))
	require.NoError(t, json.Unmarshal([]byte(`{`+bounds+`,"own_ballots":[]}`), &listed))
	for term, expected := range map[uint64]Match{4: MatchReceipt, 5: MatchNone, 7: MatchReceipt, 9: MatchNone, 10: MatchReceipt} {
		receipt := &api.Point{Ballot: getBallot(term), Decree: 1}
		require.Equal(t, expected, matchRestoredHistory(&history, receipt), "term %d", term)
		require.Equal(t, MatchReceipt, matchRestoredHistory(&listed, receipt), "term %d", term)
	}
}
