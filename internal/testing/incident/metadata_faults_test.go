package incident

import (
	"errors"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// restoreVariant varies what a rebuild can learn from terms and from the halted log.
type restoreVariant struct {
	// lostElectionCount and restoredElectionCount are the further elections before and after the restore.
	lostElectionCount, restoredElectionCount int
	// isWiped empties the members again before the rebuild.
	isWiped bool
}

func (s *scenario) listNodesExcept(excluded ...*sim.Node) []*sim.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool { return slices.Contains(excluded, node) })
}

func (s *scenario) electLeaders(count int) {
	for range count {
		s.ElectLeader()
	}
}

// backUpMetadata returns the log length of a backup, and then holds the elections of the branch that will be lost.
func (s *scenario) backUpMetadata(variant restoreVariant) int {
	s.Run(time.Second)
	length := s.GetLogLength()
	s.electLeaders(variant.lostElectionCount)
	s.Run(time.Second)
	return length
}

// restoreMetadata cuts all power, restores the members to length entries, and starts the nodes in early.
func (s *scenario) restoreMetadata(variant restoreVariant, length int, early ...*sim.Node) {
	s.Run(time.Second)
	for _, node := range s.Nodes {
		if node.IsRunning() {
			s.cutPower(node)
		}
	}
	s.RollBack(length)
	s.electLeaders(1 + variant.restoredElectionCount)
	s.startNodes(early...)
}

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

// haltMetadata starts every node except absent, and waits for the alarm.
func (s *scenario) haltMetadata(variant restoreVariant, absent ...*sim.Node) {
	s.t.Helper()
	if variant.isWiped {
		s.RollBack(0)
		s.ElectLeader()
	}
	for _, node := range s.listNodesExcept(absent...) {
		if !node.IsRunning() {
			node.Start()
		}
	}
	s.waitUntil("the service has halted", s.IsHalted)
	s.Run(time.Second)
}

// loseMetadata cuts all power, wipes the members, and starts every node except absent.
func (s *scenario) loseMetadata(absent ...*sim.Node) {
	s.waitForIdleDisks()
	s.cutPower(s.Nodes...)
	s.RollBack(0)
	s.ElectLeader()
	for _, node := range s.listNodesExcept(absent...) {
		node.Start()
	}
	s.Run(time.Second)
}

// rebuildMetadata runs `meta rebuild --force`, which is proven if it can be.
func (s *scenario) rebuildMetadata(gone ...*sim.Node) api.MetaRebuild {
	s.t.Helper()
	return s.runRebuildOnNewestBranch(api.MetaRebuildRequest{Gone: getNames(gone...), Force: true, IgnoresArchiveErrors: s.ignoresArchiveErrors})
}

// runRebuildOnNewestBranch runs `meta rebuild`, which must succeed. It may ask for a branch only if two have confirmed entries, and
// then keeps the newest.
func (s *scenario) runRebuildOnNewestBranch(request api.MetaRebuildRequest) api.MetaRebuild {
	s.t.Helper()
	result, err := s.RunMetaRebuild(request)
	if choice, needsChoice := errors.AsType[*api.BranchChoiceError](err); needsChoice && request.Keep == "" && s.HasConfirmedBranches() {
		request.Keep = choice.Branches[0].Nodes[0]
		result, err = s.RunMetaRebuild(request)
	}
	require.NoError(s.t, err)
	return result
}

func (s *scenario) requireNeedsApproval(result api.MetaRebuild) {
	s.t.Helper()
	require.Equal(s.t, []model.PartitionID{0}, result.Unproven)
	s.requireStaysDead()
	require.NotNil(s.t, s.diagnosePartition(0).Loss)
}

// rebuildWithout loses the metadata, rebuilds it without the nodes in gone, and returns the report of partition 0.
func (s *scenario) rebuildWithout(gone ...*sim.Node) *api.Loss {
	s.t.Helper()
	s.loseMetadata(gone...)
	s.rebuildMetadata(gone...)
	s.Run(time.Second)
	return s.diagnosePartition(0).Loss
}

// approveAndWrite approves loss, and returns a write of partition 0 that follows the approval.
func (s *scenario) approveAndWrite(loss *api.Loss) *sim.Call {
	s.t.Helper()
	s.approveLoss(0, loss)
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	return s.putKey(s.newKey(0))
}

// approveEmptyRestart loses a, b and c, and approves the loss of the whole partition.
func (s *scenario) approveEmptyRestart() {
	s.t.Helper()
	s.waitForIdleDisks()
	s.cutPower(s.a, s.b, s.c)
	for _, node := range []*sim.Node{s.a, s.b, s.c} {
		s.decommissionNode(node)
	}
	s.Run(2 * s.Config.Settings.Lease)
	s.approveLoss(0, s.diagnosePartition(0).Loss)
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

// writeWithTwoMembers starts a and b, and returns writes that only they have.
func (s *scenario) writeWithTwoMembers() []*sim.Call {
	s.startNodes(s.a, s.b)
	s.waitForWriteSet(s.a, s.b)
	s.Run(quietPeriod)
	return s.writeKeys(3)
}

// forkAfterApproval approves the loss of a and b, and has a write on other nodes. a and b, which were only cut off, then acknowledge
// laterWrites under their old ballot, with the members' original disks. rebuilt is the disks of the rebuilt service.
func (s *scenario) forkAfterApproval(hasApprovedWrite bool) (rebuilt sim.MetaImage, laterWrites []*sim.Call) {
	s.t.Helper()
	first, others := s.writeKey(), s.listNodesExcept(s.a, s.b)
	s.Run(time.Second)
	s.LeaveFaultModel()
	s.DeposeLeader(0)
	original := s.SnapshotMeta()
	s.cutPower(others...)
	for _, node := range []*sim.Node{s.a, s.b} {
		s.Block(node.Address(), sim.Meta)
		s.CutFromNodes(node.Address(), true, true)
	}
	s.RollBack(0)
	s.ElectLeader()
	s.haltMetadata(restoreVariant{}, s.a, s.b)
	s.rebuildMetadata(s.a, s.b)
	s.Run(time.Second)
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	if hasApprovedWrite {
		s.putKey(s.newKey(0))
	}
	s.Run(time.Second)
	s.cutPower(others...)
	rebuilt = s.SnapshotMeta()
	s.RestoreMeta(original)
	s.Heal()
	s.ElectLeader()
	s.waitForWriteSet(s.a, s.b)
	s.Run(quietPeriod)
	laterWrites = s.writeKeys(3)
	require.Equal(s.t, first.Response.Ballot, laterWrites[0].Response.Ballot)
	return rebuilt, laterWrites
}
