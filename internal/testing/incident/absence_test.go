package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

var absenceOptions = sim.Options{Nodes: 7, Configure: func(settings *config.Settings) { settings.ReplaceAfter = time.Minute }}

// watchForReplacement returns a condition that holds once partition 0 has a copy on another node than now.
func (s *scenario) watchForReplacement() func() bool {
	original := s.GetRecord(0)
	return func() bool {
		return slices.ContainsFunc(s.GetRecord(0).Copies, func(holder model.Copy) bool { return original.FindCopy(holder.Node) == nil })
	}
}

func TestWaitForAReplacementContinuesAcrossLeaders(t *testing.T) {
	faults := map[string]func(*sim.Node){"down": (*sim.Node).Kill, "impaired": func(node *sim.Node) { node.SlowDisk(200 * time.Millisecond) }}
	runVariants(t, absenceOptions, faults, func(s *scenario, injectFault func(*sim.Node)) {
		isReplaced := s.watchForReplacement()
		injectFault(s.b)
		s.runLoad(7 * time.Second)
		for range 3 {
			s.requireNever(15*time.Second, "a replacement before replace_after", isReplaced)
			s.ElectLeader()
		}
		require.True(s.t, s.RunUntil(20*time.Second, isReplaced))
	})
}

func TestWaitForAReplacementRestartsAfterTheNodeHasReturned(t *testing.T) {
	runScript(t, absenceOptions, func(s *scenario) {
		isReplaced := s.watchForReplacement()
		s.b.Kill()
		s.Run(45 * time.Second)
		s.ElectLeader()
		s.Run(2 * time.Second)
		s.startNodes(s.b)
		s.waitUntilHealthy()
		s.Run(time.Second)
		s.b.Kill()
		s.requireNever(55*time.Second, "a replacement before replace_after", isReplaced)
	})
}

// hideReturnFromAReporter fails B twice. A node that is paused in between repeats the first absence to a new leader,
// reportDelay after its election.
func (s *scenario) hideReturnFromAReporter(injectFault, endFault func(), reportDelay time.Duration) {
	reporter := s.listNodesExcept(s.a, s.b, s.c)[0]
	injectFault()
	s.Run(45 * time.Second)
	reporter.Pause()
	s.Run(2 * time.Second)
	endFault()
	s.waitUntilHealthy()
	s.Run(time.Second)
	injectFault()
	s.ElectLeader()
	s.Run(reportDelay)
	reporter.Resume()
}

func TestWaitForAReplacementIgnoresTheAbsenceOfAnEarlierRun(t *testing.T) {
	runScript(t, absenceOptions, func(s *scenario) {
		isReplaced := s.watchForReplacement()
		s.hideReturnFromAReporter(s.b.Kill, func() { s.startNodes(s.b) }, 0)
		s.requireNever(55*time.Second, "a replacement before replace_after", isReplaced)
	})
}

func TestWaitForAReplacementAfterTwoAbsencesOfOneRun(t *testing.T) {
	reportDelays := map[string]time.Duration{"outdated report first": 0, "outdated report last": 2 * time.Second}
	runVariants(t, absenceOptions, reportDelays, func(s *scenario, reportDelay time.Duration) {
		isReplaced := s.watchForReplacement()
		s.hideReturnFromAReporter(s.b.Pause, s.b.Resume, reportDelay)
		s.requireNever(55*time.Second, "a replacement before replace_after", isReplaced)
		require.True(s.t, s.RunUntil(20*time.Second, isReplaced))
	})
}
