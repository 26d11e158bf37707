package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestRepeatedRebuildProvesTheLogAfterManyRestarts(t *testing.T) {
	restartCounts := map[string]int{"listed run": model.MaxEarlierRunCount, "run of the previous epoch": model.MaxEarlierRunCount + 4}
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
		require.NoError(s.t, err)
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
		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
		require.False(s.t, target.GetState().HasSuspendedPartition())
		target.waitUntilHealthy()
		target.requireValues(write, target.writeKey())
	})
}

func (s *scenario) wipeAndStart(nodes ...*sim.Node) {
	for _, node := range nodes {
		node.Wipe()
	}
	s.startNodes(nodes...)
}

func TestRestoreAfterAForcedRebuildNeedsEveryOriginalDisk(t *testing.T) {
	variants := map[string]func(*scenario){
		"unheard disks": func(target *scenario) {
			target.forceRebuildWithout(target.a, target.b)
			target.wipeAndStart(target.a, target.b)
		},
		"disks replaced before the rebuild": func(target *scenario) {
			target.wipeAndStart(target.a, target.b)
			target.forceRebuildWithout()
		},
		"disks replaced after the rebuild": func(target *scenario) {
			target.forceRebuildWithout()
			target.wipeAndStart(target.a, target.b)
		},
		"disks replaced between two rebuilds": func(target *scenario) {
			target.forceRebuildWithout(target.a, target.b)
			target.wipeAndStart(target.a, target.b)
			target.forceRebuildWithout()
		},
	}
	runVariants(t, donorOptions, variants, func(s *scenario, loseDisks func(*scenario)) {
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		target := s.newEmptyCluster()
		members := target.GetRecord(0).WriteSet
		target.a, target.b, target.c = target.Nodes[members[0].Node], target.Nodes[members[1].Node], target.Nodes[members[2].Node]
		target.dropReplica(target.c)
		target.writeKey()
		target.cutPower(target.a, target.b)
		target.startNodes(target.c)
		target.hideHeldLogs()
		loseDisks(target)
		target.Filter = nil
		target.Run(time.Second)
		require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)), "nothing was changed")
	})
}
