package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestLossWindowOfARestoredPartitionIncludesTheWritesOfItsSource(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		write := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		request := s.planRestore(archive.Latest)
		target := s.newEmptyCluster()
		require.NoError(s.t, target.RestoreArchive(s.Cluster, request))
		target.waitUntilHealthy()
		target.setStoreFate(sim.StoreFails, 0, func(sim.StoreRequest) bool { return true })
		for _, node := range target.Nodes {
			node.Wipe()
		}
		target.startNodes(target.Nodes...)
		target.requireStaysDead()
		loss := target.diagnosePartition(0).Loss
		require.True(s.t, loss.HasReceipt(write.Response.Ballot, write.Response.Decree))
		require.LessOrEqual(s.t, loss.FromTime.Unix(), int64(0), "the cluster knows no time before the writes of its source")
	})
}
