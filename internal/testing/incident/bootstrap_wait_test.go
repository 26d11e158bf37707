package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// Only a meta.WaitError keeps the operator's client from reporting that no leader has answered.
func TestSlowBootstrapNamesWhatItWaitsFor(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		requirePending := func(cause string) {
			var result error
			s.GetLeader().Bootstrap(s.Config, func(_ api.Bootstrap, err error) { result = err })
			s.waitUntil("the bootstrap has an answer", func() bool { return result != nil })
			require.ErrorAs(s.t, result, new(meta.WaitError))
			require.ErrorContains(s.t, result, api.BootstrapPendingPrefix)
			require.ErrorContains(s.t, result, cause)
		}
		s.RollBack(0)
		for _, target := range s.Nodes {
			target.Unmount()
		}
		s.ElectLeader()
		for _, target := range s.Nodes {
			target.Start()
		}
		s.HoldCommits(true)
		requirePending("storing the definition")

		s.c.Kill()
		s.HoldCommits(false)
		s.ElectLeader()
		s.Run(quietPeriod)
		requirePending("such as " + getName(s.c))

		s.c.Start()
		_, err := s.Bootstrap()
		require.NoError(s.t, err)
	})
}
