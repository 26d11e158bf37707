package incident

import (
	"testing"
	"time"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestSameDecisionWhileDeposedLeaderRuns(t *testing.T) {
	sweepSteps(t, true, func(o *outage) {
		o.DeposeLeader(time.Second)
		o.ElectLeader()
		o.waitForTool(o.tool)
	})
}

func TestDeposedLeaderDoesNotRefuseValidToken(t *testing.T) {
	runScript(t, sim.Options{Manual: true}, func(s *scenario) {
		o := prepareLossyOutage(s)
		// The nodes leave the old leader before its request for evidence arrives.
		interceptMessages[*wire.Fence](s, sim.Meta, anyAddress, sim.Hold, nil)
		tool := s.startTool(o.token)
		s.DeposeLeader(time.Second)
		s.ElectLeader()
		s.Run(quietPeriod)
		s.restoreNetwork()
		s.waitForTool(tool)
	})
}
