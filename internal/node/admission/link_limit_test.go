package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testTickInterval = 100 * time.Millisecond

// waitForEcho sends size bytes and a probe at time 0, and ticks for 2 s. It returns the last result of Tick.
func waitForEcho(limit *LinkLimit, size int64, isPeerHeard bool) (isLimited bool) {
	limit.AddBytes(size, 0)
	limit.AddProbe(0)
	for now := testTickInterval; now <= 2*time.Second; now += testTickInterval {
		if isPeerHeard {
			limit.NoteMessage()
		}
		isLimited = limit.Tick(now)
	}
	return isLimited
}

func TestLinkIsLimitedOnlyByABacklogOfALivePeer(t *testing.T) {
	require.True(t, waitForEcho(&LinkLimit{}, 1<<20, true))
	require.False(t, waitForEcho(&LinkLimit{}, 1<<20, false), "a silent peer")
	require.False(t, waitForEcho(&LinkLimit{}, minLinkBacklog, true), "a latency without a backlog")
}

func TestLimitedLinkAdmitsWhatItHasProvenToCarry(t *testing.T) {
	var limit LinkLimit
	now := 2 * time.Second
	waitForEcho(&limit, 2<<20, true)
	require.False(t, limit.AdmitsWrite(now))

	limit.HandleEcho(0, now)
	limit.ReserveBytes(700 << 10)
	require.True(t, limit.AdmitsWrite(now))
	limit.ReserveBytes(100 << 10)
	require.False(t, limit.AdmitsWrite(now), "over 750 ms at 1 MiB/s")
	require.True(t, limit.AdmitsWrite(now+time.Second), "the allowed delay grows")

	limit.AddBytes(800<<10, now)
	require.True(t, limit.EndBatch(now, testTickInterval))
	limit.AddProbe(now)
	limit.HandleEcho(now, now+time.Millisecond)
	limit.ReserveBytes(100 << 20)
	require.True(t, limit.AdmitsWrite(now+time.Millisecond), "the link has become fast")
	require.False(t, limit.Tick(now+congestionLifetime))
}
