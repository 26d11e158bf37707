package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestDrainOfASilentNodeLastsUntilItsRestart(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.c.Pause()
		s.waitForWriteSet(s.a, s.b)
		s.Run(observationPeriod)
		s.pollDrain(s.c)
		s.Run(quietPeriod)
		require.True(s.t, s.pollDrain(s.c).Done)
		s.c.Resume()
		s.requireNever(2*observationPeriod, "the drained node has rejoined", func() bool { return len(s.getWriteSet()) == 3 })
		require.False(s.t, s.pollDrain(s.b).OK)
		s.killNodes(s.c)
		s.startNodes(s.c)
		s.verifyLosslessRecovery()
	})
}
