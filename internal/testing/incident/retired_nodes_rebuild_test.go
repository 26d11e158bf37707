package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestRetiredNodesDoNotDelayAProvenRebuild(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		retired := s.decommissionSpares()
		s.Run(2 * time.Second)
		s.loseMetadata(retired...)
		startedAt := s.Now()
		s.requireProvenRebuild(retired...)
		require.Less(s.t, s.Now()-startedAt, s.Config.Settings.IsolationTimeout)
	})
}

// The node is no holder, so it applies the entry of its registration although no disk stores that.
func TestRetiredNodeThatStartsFirstCostsNoProof(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		write, retired := s.writeKey(), []*sim.Node{s.c}
		s.decommissionNode(s.c)
		s.waitUntil("c has no copy", func() bool { return s.GetRecord(0).FindCopy(s.c.ID) == nil })
		s.Run(2 * time.Second)
		s.cutPower(s.Nodes...)
		s.ElectLeader()
		s.startNodes(retired...)
		s.stopNodes(retired...)
		s.loseMetadata()
		s.requireProvenRebuild()
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}
