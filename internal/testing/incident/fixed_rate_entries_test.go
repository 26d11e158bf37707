package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestFixedRateLimitsTheEntriesOfANewCopy(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		const expectedSeconds = 8
		s.SetValueSize(rebuildValueSize)
		var writes []*sim.Call
		for range expectedSeconds * rebuildRate / rebuildValueSize {
			writes = append(writes, s.writeKey())
		}
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
		s.dropReplica(s.b)
		s.b.Wipe()
		s.startNodes(s.b)
		require.False(s.t, s.RunUntil(expectedSeconds*time.Second/2, s.IsHealthy), "a new copy receives unflushed entries at over twice the fixed rate")
		require.True(s.t, s.RunUntil(expectedSeconds*time.Second, s.IsHealthy), "a new copy receives them at under two thirds of the fixed rate")
		s.waitForWriteSet(s.a, s.b, s.c)
		s.requireValues(writes...)
	})
}
