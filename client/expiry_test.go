package client

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryTimeBeyondTheRangeOfMillisecondsSaturates(t *testing.T) {
	const maxUnixSeconds = math.MaxInt64 - 62135596800
	for seconds, expected := range map[int64]int64{5: 5000, 1 << 62: math.MaxInt64, maxUnixSeconds: math.MaxInt64, -1 << 54: 0} {
		options, err := convertOptions(&Request{Operation: OperationSet, ExpiresAt: time.Unix(seconds, 0)})
		require.NoError(t, err)
		require.Equal(t, expected, options.Expiry, "%d seconds", seconds)
	}
}
