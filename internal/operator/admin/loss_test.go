package admin

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLossReportOfAnEarlierReleaseHasItsBoundAsTheEstimate(t *testing.T) {
	var loss Loss
	require.NoError(t, json.Unmarshal([]byte(`{"first_decree": 1, "last_decree": 900, "to_time": "2027-01-01T00:00:00Z"}`), &loss))
	require.EqualValues(t, 900, loss.LikelyLastDecree)
	require.Equal(t, loss.ToTime, loss.LikelyToTime)

	require.NoError(t, json.Unmarshal([]byte(`{"last_decree": 900, "likely_last_decree": 0, "ballot": 7}`), &loss))
	require.Zero(t, loss.LikelyLastDecree)
}
