package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestSlowRequestThresholdStoresItsDefaultAsZero(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		for _, threshold := range []time.Duration{5 * time.Millisecond, 100 * time.Millisecond} {
			require.NoError(s.t, s.SetSettings("slow_request_threshold="+threshold.String()))
			require.Equal(s.t, threshold, s.GetState().Definition.Settings.SlowRequestThreshold.GetDuration())
		}
		require.Zero(s.t, s.GetState().Definition.Settings.SlowRequestThreshold, "the default")
		require.ErrorContains(s.t, s.SetSettings("slow_request_threshold=0s"), "expected a positive duration")
	})
}
