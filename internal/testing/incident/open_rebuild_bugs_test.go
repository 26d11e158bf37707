package incident

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// a applies the unconfirmed entry of its own registration, which the proven log lacks.
func TestIntactDiskThatAProofHasNotHeardStaysAWitness(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Configure: disableMarks}, func(s *scenario) {
		s.dropReplica(s.c)
		write, generation := s.writeKey(), s.getGeneration(s.a)
		s.cutPower(s.Nodes...)
		s.ElectLeader()
		s.startNodes(s.a)
		s.stopNodes(s.a)
		s.loseMetadata(s.a)
		s.requireProvenRebuild(s.a)
		s.startNodes(s.a)
		knownbug.ExpectSymptom(s.t, 2601, s.getGeneration(s.a) != generation, "the intact disk starts a new generation")
		s.restoreService()
		s.requireValues(write)
	})
}
