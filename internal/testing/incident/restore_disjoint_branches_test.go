package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// No node that the second rebuild hears has seen the first.
func TestSecondRebuildWithoutAWitnessOfTheFirst(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeKeys(3)
		s.LeaveFaultModel()
		s.loseMetadata(s.c)
		s.rebuildMetadata(s.c)
		s.Run(time.Second)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		write := s.putKey(s.newKey(0))
		firstRevision := s.GetRecord(0).Revision

		gone := s.listNodesExcept(s.c)
		s.loseMetadata(gone...)
		s.rebuildMetadata(gone...)
		s.Run(time.Second)
		diagnosis := &admin.Diagnosis{}
		diagnosis.Partitions = append(diagnosis.Partitions, s.diagnosePartition(0))
		receipt := &admin.Point{Ballot: write.Response.Ballot, Decree: write.Response.Decree}
		require.True(s.t, triage.NewLossIndex(diagnosis, nil).AssessKey(triage.KeyQuery{Receipt: receipt}).AtRisk)

		knownbug.ExpectSymptom(s.t, 242, !diagnosis.Partitions[0].Loss.HasReceipt(receipt.Ballot, receipt.Decree), "the report ends below a lost write")
		knownbug.ExpectSymptom(s.t, 243, !s.GetState().Contains(firstRevision), "both rebuilds use the same terms")
	})
}
