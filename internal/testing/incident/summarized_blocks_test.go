package incident

import (
	"cmp"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The keys are so long that the ranges of a few blocks exceed what the history keeps of an earlier approval.
func TestSummarizedApprovalOfARestoredTableIsNoMissingReport(t *testing.T) {
	runScript(t, donorOptions, func(source *scenario) {
		random, suffix := rand.NewChaCha8([32]byte{}), make([]byte, 500)
		for range 60 {
			_, _ = random.Read(suffix) // It never fails.
			source.putKey(source.newKey(0) + hex.EncodeToString(suffix))
		}
		source.writeTable(1)
		require.NoError(t, source.SyncArchive())
		s := source.restoreToTime(archive.Latest)
		s.waitForIdleDisks()
		s.setStoreFate(sim.StoreFails, 0, func(sim.StoreRequest) bool { return true })
		for _, blockCount := range []int64{12, 1} {
			file := slices.MaxFunc(s.getManifest().Files, func(a, b model.TableFile) int { return cmp.Compare(a.DataSize, b.DataSize) })
			for block := range blockCount {
				s.damageBlock(file, block)
			}
			s.runTask(wire.TaskScrub)
			loss := s.waitForVerifiedReport()
			s.approveLoss(0, loss)
			s.waitUntilHealthy()
			s.Run(4 * observationPeriod)
		}
		history := s.GetLeader().GetHistory(0)
		require.Contains(t, history.Approvals[0].Reason, "summarized")
		require.Nil(t, history.MissingReports)
	})
}
