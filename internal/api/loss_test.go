package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCompleteEstimateReplacesOnlyAMissingEstimate(t *testing.T) {
	missing := Loss{LastDecree: 900, ToTime: time.Unix(9, 0)}
	missing.CompleteEstimate()
	require.Equal(t, Loss{LastDecree: 900, ToTime: time.Unix(9, 0), LikelyLastDecree: 900, LikelyToTime: time.Unix(9, 0)}, missing)

	expected := Loss{LastDecree: 900, ToTime: time.Unix(9, 0), LikelyToTime: time.Unix(1, 0), Ballot: 7}
	present := expected
	present.CompleteEstimate()
	require.Equal(t, expected, present)
}
