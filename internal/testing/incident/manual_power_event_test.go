package incident

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestManualModeWaitsForToolAfterPowerCutOfWholeCluster(t *testing.T) {
	// A variant is the number of nodes that start together with the metadata service.
	variants := map[string]int{"two nodes return": 2, "all nodes return": 3}
	runVariants(t, sim.Options{Manual: true}, variants, func(s *scenario, startedCount int) {
		s.DeposeLeader(0)
		s.cutPower(s.Nodes...)
		s.Run(s.Config.Settings.IsolationTimeout)
		s.ElectLeader()
		s.startNodes(s.Nodes[:startedCount]...)
		s.requireNever(2*observationPeriod, "a seal without the tool", s.watchForSeal())

		s.waitForTool(s.startTool(""))
		s.startNodes(s.Nodes...)
		s.verifyLosslessRecovery()
	})
}
