package incident

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// startReadOnlyRun starts the stopped node with a zeroed side file. The result restarts it with that file intact.
func (s *scenario) startReadOnlyRun(node *sim.Node) (restartIntact func()) {
	s.t.Helper()
	intact := s.readTree(node)
	for _, sector := range s.listSectors(node, "log/") {
		if strings.HasSuffix(sector.File, ".side") {
			s.damageSector(node, sector, fault.ModeZero)
		}
	}
	s.startNodes(node)
	s.Run(observationPeriod)
	require.NotEmpty(s.t, s.diagnoseCluster().LocalErrors, "the run is not read-only")
	return func() {
		s.stopNodes(node)
		intact["identity"] = s.readFile(node, "identity")
		s.writeTree(node, intact)
		s.startNodes(node)
	}
}

func TestReadOnlyRunsKeepTheProofByAMark(t *testing.T) {
	runVariants(t, markOptions, map[string]int{"one run": 1, "two runs": 2}, func(s *scenario, runCount int) {
		outsider, write := s.waitForOutsider(), s.writeUntilReclamation()
		s.cutPower(s.Nodes...)
		restartIntact := s.startReadOnlyRun(s.a)
		for range runCount - 1 {
			s.stopNodes(s.a)
			s.startNodes(s.a)
		}
		restartIntact()
		s.startNodes(outsider)
		s.waitForReader(s.a)
		s.requireValues(write)
	})
}

func TestLogThatIsShortAfterAReadOnlyRunMissesItsMark(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		s.writeUntilReclamation()
		s.cutPowerWithLostWrite(s.a)
		s.cutPower(outsider)
		s.startReadOnlyRun(s.a)()
		s.startNodes(outsider)
		s.requireNoMarkProof()
		s.waitUntil("an alarm names the disk", func() bool { return len(s.listAlarms()) > len(s.listOtherAlarms()) })
	})
}

func TestHolderIsAskedAgainAfterAReadOnlyRun(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		var write *sim.Call
		for !strings.Contains(strings.Join(s.listFiles(outsider, "log"), " "), ".side") {
			write = s.writeKey()
		}
		s.cutPower(s.Nodes...)
		s.startNodes(s.a)
		restartIntact := s.startReadOnlyRun(outsider)
		s.requireNever(2*observationPeriod, "a seal", func() bool { return s.GetRecord(0).Sealed })
		restartIntact()
		s.waitForReader(s.a)
		s.requireValues(write)
	})
}
