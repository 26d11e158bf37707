package incident

import (
	"fmt"
	"testing"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestProcessCrashAtAnyStepOfStartKeepsTailVerified(t *testing.T) {
	runVariants(t, sim.Options{}, verifiedShutdowns, func(first *scenario, shutDown shutdown) {
		for stepIndex, isStarting := 0, true; isStarting; stepIndex++ {
			runScenario(first.t, sim.Options{Seed: first.seed}, func(s *scenario) {
				s.description = fmt.Sprint("step ", stepIndex)
				write := s.writeKey()
				s.waitForIdleDisks()
				s.cutPower(s.b, s.c)
				shutDown(s, s.a)
				s.requireStaysDead()
				s.a.Start()
				remainingCount := stepIndex
				s.waitUntil("the step is reached", func() bool { remainingCount--; return remainingCount < 0 })
				isStarting = !s.a.HasLease()
				s.a.Kill()

				s.startNodes(s.a)
				s.waitForReader(s.a)
				s.requireSealAt(recovery.RuleVerifiedTail, write)
			})
		}
	})
}
