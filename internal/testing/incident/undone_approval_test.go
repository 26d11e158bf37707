package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// Only c has the approval. The other disks are those of a cluster in which c was destroyed before any approval.
func TestRebuildThatHearsOfNoApprovalKeepsItsLostWrites(t *testing.T) {
	for name, nodeCount := range map[string]int{"forced": 3, "proven": 9} {
		t.Run(name, func(t *testing.T) {
			runScript(t, sim.Options{Nodes: nodeCount, Configure: disableMarks}, func(s *scenario) {
				s.LeaveFaultModel()
				s.dropReplica(s.c)
				lost := s.writeKey()
				s.waitForIdleDisks()
				s.cutPower(s.listNodesExcept(s.c)...)
				s.c.Start()
				s.Run(2 * s.Config.Settings.IsolationTimeout)
				s.approveLoss(0, s.diagnosePartition(0).Loss)
				s.Run(2 * s.Config.Settings.IsolationTimeout)
				s.requireAbsent(lost)

				s.loseMetadata(s.c)
				require.Equal(s.t, name == "proven", s.rebuildMetadata(s.c).Proven)
				s.restoreService(s.c)
				knownbug.ExpectSymptom(s.t, 4305, s.Get(lost.Key).Response.Found, "a write returns after it has read as absent")
			})
		})
	}
}
