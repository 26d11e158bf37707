package stalltest

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFailureDuringAStallIsRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		sleepDelay    time.Duration
		err           error
		expectedCount int
	}{
		"slow failure":              {0, os.ErrDeadlineExceeded, 1},
		"ordinary delays":           {sampleInterval, os.ErrDeadlineExceeded, 1},
		"success during a stall":    {time.Second, nil, 1},
		"failure during each stall": {time.Second, os.ErrDeadlineExceeded, maxAttemptCount},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				attemptCount := 0
				err := repeatAfterStall(t, func() error {
					attemptCount++
					time.Sleep(time.Minute)
					return test.err
				}, func(duration time.Duration) { time.Sleep(duration + test.sleepDelay) })
				require.Equal(t, test.err, err)
				require.Equal(t, test.expectedCount, attemptCount)
			})
		})
	}
}
