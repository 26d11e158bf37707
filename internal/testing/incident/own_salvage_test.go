package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// The table of a pending install has a bad block on every copy, and every log still has its writes.
func TestPrimaryThatCanSalvageABlockItselfAnswersNoDamaged(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		writes := s.writeKeys(20)
		s.a.GetReplica(0).RequestCheckpoint()
		s.waitUntil("the primary has switched", func() bool { return !s.getManifest().IsEmpty() })
		file := s.getManifest().Files[0]
		s.killNodes(s.Nodes...)
		for _, node := range s.Nodes {
			s.damageSector(node, getFirstSector(file), fault.ModeZero)
		}
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		for end := s.Now() + 2*observationPeriod; s.Now() < end; s.Run(5 * time.Millisecond) {
			s.requireValues(writes[0])
		}
		require.False(s.t, s.getManifest().IsEmpty())
		require.NotContains(s.t, s.getManifest().Files, file)
	})
}
