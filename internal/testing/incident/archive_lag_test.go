package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestArchiveLagOutlastsAFailoverAndARestart(t *testing.T) {
	const outageDuration = 30 * time.Second
	variants := map[string]func(*scenario){
		"failover": func(s *scenario) { s.dropReplica(s.a) },
		"restart": func(s *scenario) {
			s.cutPower(s.Nodes...)
			s.startNodes(s.Nodes...)
			s.waitUntilHealthy()
		},
	}
	runVariants(t, sim.Options{Configure: configureArchive}, variants, func(s *scenario, replacePrimary func(*scenario)) {
		require.NoError(s.t, s.SyncArchive())
		s.setStoreFate(sim.StoreFails, 0, func(sim.StoreRequest) bool { return true })
		s.writeKey()
		s.Run(outageDuration)
		replacePrimary(s)
		s.Run(3 * time.Second)
		require.Greater(s.t, s.getArchiveReport().LagSeconds, outageDuration.Seconds())
	})
}
