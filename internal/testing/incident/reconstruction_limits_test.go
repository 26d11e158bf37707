package incident

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestRepeatedRebuildProvesTheLogAfterManyRestarts(t *testing.T) {
	restartCounts := map[string]int{"listed run": model.MaxEarlierRunCount, "forgotten run": model.MaxEarlierRunCount + 4}
	runVariants(t, sim.Options{Nodes: 3}, restartCounts, func(s *scenario, restartCount int) {
		write := s.writeKey()
		s.forceRebuildWithout(s.c)
		s.cutPower(s.a)
		for range restartCount - 1 {
			s.registerAndCutPower(s.a, time.Second)
		}
		s.startNodes(s.a, s.c)
		s.Run(time.Second)
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{})
		if restartCount > model.MaxEarlierRunCount {
			isRefused := err != nil && strings.Contains(err.Error(), "last run")
			knownbug.ExpectSymptom(s.t, 652, isRefused, "an intact disk counts as unheard")
			s.approveAndWrite(s.diagnosePartition(0).Loss)
		} else {
			require.NoError(s.t, err)
		}
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}

func TestRestoreFillsAnEmptyClusterAfterAForcedRebuild(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		write := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		target := s.newEmptyCluster()
		target.hideHeldLogs()
		target.forceRebuildWithout()
		target.Filter = nil
		err := target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest))
		knownbug.ExpectSymptom(s.t, 651, err != nil && strings.Contains(err.Error(), "awaits an approval"), "an empty partition needs an approval")
		require.Equal(s.t, 1, target.restoreService())
		target.waitUntilHealthy()
		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
		target.waitUntilHealthy()
		target.requireValues(write, target.writeKey())
	})
}
