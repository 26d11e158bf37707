package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// switchMetadata cuts all power, gives the members image, and starts nodes. It returns the members' former disks.
func (s *scenario) switchMetadata(image sim.MetaImage, nodes ...*sim.Node) sim.MetaImage {
	s.waitForIdleDisks()
	s.cutPower(s.Nodes...)
	former := s.SnapshotMeta()
	s.RestoreMeta(image)
	s.ElectLeader()
	s.startNodes(nodes...)
	return former
}

// rebuildWithoutTwoMembers rebuilds the metadata without a and b, and returns the members' original disks.
func (s *scenario) rebuildWithoutTwoMembers() sim.MetaImage {
	s.t.Helper()
	s.writeKeys(3)
	s.Run(time.Second)
	s.LeaveFaultModel()
	s.DeposeLeader(0)
	original := s.SnapshotMeta()
	s.loseMetadata(s.a, s.b)
	s.rebuildMetadata(s.a, s.b)
	s.Run(time.Second)
	return original
}

func TestRebuildKeepsTheBranchThatHasPrunedTheCommonSeal(t *testing.T) {
	variants := map[string]restoreVariant{"halted": {}, "emptied": {isWiped: true}}
	runVariants(t, sim.Options{}, variants, func(s *scenario, variant restoreVariant) {
		s.switchMetadata(s.rebuildWithoutTwoMembers())
		var writes []*sim.Call
		for range 5 {
			s.startNodes(s.a, s.b)
			s.waitForWriteSet(s.a, s.b)
			s.Run(quietPeriod)
			writes = append(writes, s.writeKeys(2)...)
			s.runTask(wire.TaskCheckpoint)
			s.Run(time.Second)
			s.killNodes(s.a, s.b)
		}
		s.haltMetadata(variant)
		require.Equal(s.t, []model.PartitionID{0}, s.rebuildMetadata().Unproven)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("the partition serves", func() bool { return s.getServer() != nil && s.getServer().HasLease() })
		s.requireValues(writes...)
	})
}
