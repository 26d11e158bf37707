package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIntervalConvergesAlthoughItLengthensTheRoundTrip(t *testing.T) {
	for name, test := range map[string]struct{ roundTrip, syncDuration, maxInterval time.Duration }{
		"no probe yet": {0, time.Millisecond, 0},
		"fast cluster": {100 * time.Microsecond, 100 * time.Microsecond, 50 * time.Microsecond},
		"slow disk":    {100 * time.Microsecond, time.Second, 100 * time.Microsecond},
		"zones":        {2 * time.Millisecond, 100 * time.Microsecond, 320 * time.Microsecond},
		"overload":     {time.Second, time.Second, maxBatchInterval},
	} {
		var interval time.Duration
		for range 100 {
			interval = computeBatchInterval(test.roundTrip+interval, test.syncDuration)
		}
		require.LessOrEqual(t, interval, test.maxInterval, name)
		require.GreaterOrEqual(t, interval, test.maxInterval/2, name)
	}
}
