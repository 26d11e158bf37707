package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestNoConditionAdvisesToEmptyARunningNode(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"running": true, "stopped": false}, func(s *scenario, areRunning bool) {
		if areRunning {
			interceptMessages[*wire.HoldRequest](s, sim.Meta, anyAddress, sim.Drop, nil)
			s.electLeaders(1)
			s.Run(2 * observationPeriod)
		} else {
			s.cutPower(s.b, s.c)
		}
		cause := s.waitForCondition(api.ConditionMetadataUnconfirmed, api.SubjectCluster).Cause
		if areRunning {
			require.NotContains(s.t, cause, "empty")
		} else {
			require.Contains(s.t, cause, "lost for good, start an empty node")
		}
	})
}
