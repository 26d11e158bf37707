package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The flush is larger than the only table, so it merges that, whose damage on every copy nothing has noticed.
func TestFlushThatFindsABadBlockAwaitsNoArchive(t *testing.T) {
	delays := map[string]time.Duration{"slow store": 12 * time.Second, "hung store": time.Hour}
	runVariants(t, donorOptions, delays, func(s *scenario, delay time.Duration) {
		damaged := s.writeKey()
		s.flushAllEntries()
		require.NoError(s.t, s.SyncArchive())
		s.setStoreFate(sim.StoreIsSlow, delay, isTableRead)
		s.zeroBlockOfNewestTable(0)
		s.SetValueSize(8 << 10)
		writes := s.writeKeys(8)
		require.True(s.t, s.flushNewKey(), "the flush awaits the store")
		s.Store.Filter = nil
		s.pollUntil(2*time.Minute, "the block is repaired or salvaged", func() bool { return s.Get(damaged.Key).IsOK() })
		s.requireValues(append(writes, damaged)...)
	})
}
