package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIntervalConvergesAlthoughItLengthensItsInputs(t *testing.T) {
	for name, test := range map[string]struct{ roundTrip, writeLatency, maxInterval time.Duration }{
		"no probe yet": {0, time.Millisecond, 0},
		"fast cluster": {100 * time.Microsecond, 400 * time.Microsecond, 50 * time.Microsecond},
		"slow disk":    {100 * time.Microsecond, time.Second, 100 * time.Microsecond},
		"zones":        {2 * time.Millisecond, 3 * time.Millisecond, 320 * time.Microsecond},
		"overload":     {time.Second, time.Second, maxBatchInterval},
	} {
		var interval time.Duration
		for range 100 {
			interval = computeBatchInterval(test.roundTrip+interval, test.writeLatency+5*interval/2)
		}
		require.LessOrEqual(t, interval, test.maxInterval, name)
		require.GreaterOrEqual(t, interval, test.maxInterval/2, name)
	}
}
