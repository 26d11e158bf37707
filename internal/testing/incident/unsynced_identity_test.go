package incident

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The first run dies with an identity that may be visible and not durable. The second completes that registration.
func TestPowerCutAfterCompletedRegistrationKeepsGeneration(t *testing.T) {
	runScript(t, sim.Options{}, func(first *scenario) {
		for stepIndex, hasFailed := 1, true; hasFailed; stepIndex++ {
			runScenario(t, sim.Options{Seed: first.seed}, func(s *scenario) {
				s.description = fmt.Sprint("step ", stepIndex)
				s.waitForIdleDisks()
				s.killNodes(s.a, s.b, s.c)
				s.a.Start()
				s.a.Disk.FailFromMutation(stepIndex)
				s.waitUntil("the run has failed or has a lease", func() bool { return !s.a.IsRunning() || s.a.HasLease() })
				hasFailed = !s.a.IsRunning()
				s.a.Kill()

				registeredRun := s.GetState().GetNode(s.a.ID).Address.Run
				s.a.Start()
				s.a.Disk.FailWrite(1) // The second run stores no identity of its own.
				s.waitUntil("a registration is stored or the run has failed", func() bool {
					return s.GetState().GetNode(s.a.ID).Address.Run != registeredRun || !s.a.IsRunning()
				})
				s.cutPower(s.a)
				s.startNodes(s.a)
				require.EqualValues(t, 1, s.getGeneration(s.a))
			})
		}
	})
}
