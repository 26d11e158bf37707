package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestRestoreFinishesBesideOneHungMount(t *testing.T) {
	options, variants := directoryStoreOptions, map[string]int{}
	options.Nodes, options.Partitions = 6, 12
	for index := range options.Nodes {
		variants[fmt.Sprint("n", index)] = index
	}
	runVariants(t, options, variants, func(s *scenario, hungIndex int) {
		var writes []*sim.Call
		for partition := range model.PartitionID(options.Partitions) {
			writes = append(writes, s.putKey(s.newKey(partition)))
		}
		require.NoError(s.t, s.SyncArchive())
		target := s.newEmptyCluster()
		require.NoError(s.t, target.SetSettings("archive=file:///simulated"))
		target.setStoreFate(sim.StoreIsSlow, time.Hour, func(request sim.StoreRequest) bool { return request.Node == target.Nodes[hungIndex] })
		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
		target.Run(waitTimeout)
		target.waitUntilHealthy()
		target.requireValues(writes...)
	})
}
