package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseFollowsTheEventRate(t *testing.T) {
	const interval, batchDuration = time.Millisecond, 100 * time.Microsecond
	b, now := batcher{interval: interval}, time.Duration(0)
	for _, phase := range []struct{ eventGap, expectedPause time.Duration }{
		{interval / minBatchEventCount, interval - batchDuration},
		{interval / 2, 0},
		{interval / 100, interval - batchDuration},
		{time.Second, 0},
	} {
		for end := now + 2*rateWindow; now < end; {
			now += phase.eventGap
			b.lastBatchAt = now
			b.countEvents(1, now)
		}
		require.Equal(t, phase.expectedPause, b.computePause(now+batchDuration), "events %s apart", phase.eventGap)
		require.Zero(t, b.computePause(now+interval), "a batch that has taken the interval needs no pause")
	}
}
