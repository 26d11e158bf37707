package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// a applies the unconfirmed entries of its own registrations, which the proven log lacks.
func TestIntactDiskThatAProofHasNotHeardStaysAWitness(t *testing.T) {
	runVariantsWithAndWithoutMarks(t, sim.Options{Nodes: 9}, map[string]int{"one run": 1, "four runs": 4}, func(s *scenario, runCount int) {
		s.dropReplica(s.c)
		write, generation := s.writeKey(), s.getGeneration(s.a)
		s.cutPower(s.Nodes...)
		s.ElectLeader()
		for range runCount {
			s.startNodes(s.a)
			s.Run(time.Second)
			s.stopNodes(s.a)
		}
		s.loseMetadata(s.a)
		s.requireProvenRebuild(s.a)
		s.startNodes(s.a)
		require.Equal(s.t, generation, s.getGeneration(s.a))
		require.Zero(s.t, s.restoreService())
		s.requireValues(write)
	})
}

// The members register runs of a, which fail before their first assignment. So its disk has no revision that the proven log lacks.
func TestDiskWithOmittedRegistrationsStaysAWitness(t *testing.T) {
	runVariantsWithAndWithoutMarks(t, sim.Options{Nodes: 9}, map[string]int{"one run": 1, "four runs": 4}, func(s *scenario, runCount int) {
		s.dropReplica(s.c)
		write, generation := s.writeKey(), s.getGeneration(s.a)
		s.cutPower(s.Nodes...)
		s.ElectLeader()
		s.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
			switch message.(type) {
			case *wire.Assignment, *wire.HoldRequest:
				return sim.Drop
			default:
				return sim.Deliver
			}
		}
		for range runCount {
			earlier := s.GetState().GetNode(s.a.ID).Address.Run
			s.a.Start()
			s.Run(10 * time.Second)
			require.NotEqual(s.t, earlier, s.GetState().GetNode(s.a.ID).Address.Run)
			s.cutPower(s.a)
		}
		s.Filter = nil
		s.loseMetadata(s.a)
		s.requireProvenRebuild(s.a)
		s.startNodes(s.a)
		require.Equal(s.t, generation, s.getGeneration(s.a))
		require.Zero(s.t, s.restoreService())
		s.requireValues(write)
	})
}

// a has applied a seal that the proven log lacks, so its copy goes to quarantine. In the same generation it would be an empty witness.
func TestDiskWithAnOmittedSealIsNoWitness(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Configure: disableMarks}, func(s *scenario) {
		s.dropReplica(s.c)
		write, generation := s.writeKey(), s.getGeneration(s.a)
		s.a.Kill()
		s.cutPower(s.listNodesExcept(s.a)...)
		s.ElectLeader()
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.loseMetadata(s.a)
		s.requireProvenRebuild(s.a)
		s.startNodes(s.a)
		require.Greater(s.t, s.getGeneration(s.a), generation)
		knownbug.ExpectSymptom(s.t, 2601, s.restoreService() > 0, "the partition needs an approval, although every disk has all its writes")
		s.requireValues(write)
	})
}
