package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestCopysFenceEndsNoRoleBeforeClusterVersion3(t *testing.T) {
	options := sim.Options{Version: 2, Configure: func(settings *config.Settings) { settings.IsolationTimeout = 12 * time.Second }}
	runVariants(t, options, map[string]bool{"primary": true, "backup": false}, func(s *scenario, copiesPrimary bool) {
		original := s.b
		if copiesPrimary {
			original = s.a
		}
		for _, member := range s.getWriteSet() {
			s.cutRunFromMeta(member)
		}
		s.Run(2 * observationPeriod)
		duplicate := s.StartCopy(original)
		defer duplicate.Kill()
		s.waitUntil("the copy has registered", duplicate.HasLease)
		s.startTool(s.diagnosePartition(0).Loss.Token)
		s.waitUntil("the copy serves", func() bool { return getRole(duplicate).IsServer() })
		require.False(s.t, s.Request(s.a.ID, wire.OperationSet, s.newKey(0)).IsOK(), "the old primary acknowledges a new write")
	})
}
