package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// largeClusterSize has a relocation quorum of 4, which exceeds a write set.
const largeClusterSize = 20

func (s *scenario) listNodesExcept(excluded ...*sim.Node) []*sim.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool { return slices.Contains(excluded, node) })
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

// relocatePartition restarts the partition empty on three other nodes, and returns them and a write that they hold.
func (s *scenario) relocatePartition() ([]*sim.Node, *sim.Call) {
	s.t.Helper()
	s.approveEmptyRestart()
	s.waitUntilHealthy()
	return s.getWriteSet(), s.writeKey()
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

func (s *scenario) rebuildMetadata(gone ...*sim.Node) api.MetaRebuild {
	s.t.Helper()
	result, err := s.RebuildMeta(getNames(gone...)...)
	require.NoError(s.t, err)
	return result
}

func (s *scenario) requireNeedsApproval(result api.MetaRebuild) {
	s.t.Helper()
	require.Equal(s.t, []model.PartitionID{0}, result.Unproven)
	s.requireStaysDead()
	require.NotNil(s.t, s.diagnosePartition(0).Loss)
}

func (s *scenario) waitForRelocationQuorum(quorum int) {
	s.t.Helper()
	s.waitUntil("the relocation quorum has followed the node count", func() bool {
		definition := s.GetState().Definition
		return definition.GetRelocationQuorum() == quorum && definition.FormerRelocationQuorum == 0
	})
	s.Run(time.Second)
}

var relocationClusters = map[string]sim.Options{
	"as many gone nodes as the quorum": {Nodes: 6},
	"fewer gone nodes than the quorum": {Nodes: largeClusterSize},
}

func TestIncident59GoneNodesMayHoldALaterHistory(t *testing.T) {
	for name, options := range relocationClusters {
		t.Run(name, func(t *testing.T) {
			runScript(t, options, func(s *scenario) {
				successors, _ := s.relocatePartition()
				s.loseMetadata(successors...)
				s.requireNeedsApproval(s.rebuildMetadata(successors...))
			})
		})
	}
}

func TestIncident59EmptyNodesCountAsUnheard(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		successors, write := s.relocatePartition()
		var disks []fault.Image
		for _, node := range successors {
			disks = append(disks, node.Unmount())
		}
		s.loseMetadata()
		s.requireNeedsApproval(s.rebuildMetadata())

		for index, node := range successors {
			node.Restore(disks[index])
		}
		s.startNodes(successors...)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}

func TestIncident59RebuildWaitsForTheNodesOfEveryFile(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		file := *s.Config
		file.Nodes = append(slices.Clone(file.Nodes), config.Node{Name: "member-file", Rack: "r0"})
		s.SetMemberFile(&file)
		s.loseMetadata()
		request := api.MetaRebuildRequest{Listed: []string{"operator-file"}}
		_, err := s.RunMetaRebuild(request)
		require.ErrorContains(s.t, err, "member-file, operator-file did not answer")

		request.Gone = []string{"member-file", "operator-file"}
		result, err := s.RunMetaRebuild(request)
		require.NoError(s.t, err)
		s.requireNeedsApproval(result)
	})
}

func TestIncident59WronglyNamedNodesBringTheLaterHistory(t *testing.T) {
	for _, nodeCount := range []int{6, largeClusterSize} {
		runScenario(t, sim.Options{Nodes: nodeCount}, func(s *scenario) {
			abandoned := s.writeKey()
			successors, write := s.relocatePartition()
			s.loseMetadata(successors...)
			s.rebuildMetadata(successors...)
			for _, node := range successors {
				s.requireStaysDead()
				s.ElectLeader()
				s.startNodes(node)
			}
			s.waitUntilHealthy()
			s.requireValues(write)
			s.requireAbsent(abandoned)
			require.Empty(t, s.GetLeader().GetHistory(0).Approvals)
		})
	}
}

func TestIncident59WronglyNamedNodeIsAWitnessAgain(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.loseMetadata(s.c)
		s.requireNeedsApproval(s.rebuildMetadata(s.c))
		disk := s.c.Unmount()
		s.startNodes(s.c)
		s.requireStaysDead()

		s.c.Restore(disk)
		s.startNodes(s.c)
		s.verifyLosslessRecovery()
	})
}

func TestIncident59ApprovalAfterARebuildVoidsTheHistoryOfGoneNodes(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		kept := s.writeKey()
		s.cutPower(s.a, s.b, s.c)
		for range 5 {
			s.ElectLeader() // The later history has terms that a, b and c never see.
		}
		successors, write := s.relocatePartition()
		s.loseMetadata(successors...)
		s.rebuildMetadata(successors...)
		s.Run(time.Second)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntilHealthy()

		s.startNodes(successors...)
		s.Run(3 * time.Second)
		require.Empty(s.t, s.GetState().Rollback)
		s.requireValues(kept)
		s.requireQuarantine(successors[0], write)
	})
}

func TestIncident59TwoGoneNodesCostOnlyTheirOwnPartitions(t *testing.T) {
	runScript(t, sim.Options{Nodes: 12, Partitions: 24}, func(s *scenario) {
		s.waitForRelocationQuorum(3)
		var expected []model.PartitionID
		for partition := range model.PartitionID(s.Config.Partitions) {
			if record := s.GetRecord(partition); record.FindCopy(s.a.ID) != nil || record.FindCopy(s.b.ID) != nil {
				expected = append(expected, partition)
			}
		}
		s.loseMetadata(s.a, s.b)
		logLength := s.GetLogLength()
		preview, err := s.RunMetaRebuild(api.MetaRebuildRequest{Gone: getNames(s.a, s.b), DryRun: true})
		require.NoError(s.t, err)
		s.Run(time.Second)
		require.Equal(s.t, logLength, s.GetLogLength())
		require.Equal(s.t, expected, preview.Unproven)
		require.Positive(s.t, preview.Complete)
		require.Equal(s.t, preview, s.rebuildMetadata(s.a, s.b))
	})
}

func (s *scenario) requireStaysSealed() {
	s.t.Helper()
	s.requireNever(3*s.Config.Settings.IsolationTimeout, "the partition is open", func() bool { return !s.GetRecord(0).Sealed })
}

func TestIncident59LoneReaderFollowsItsRelocation(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		s.setRebuild(api.RebuildChange{Paused: new(true)})
		s.dropReplica(s.c)
		s.writeKey()
		s.cutPower(s.a, s.b)
		s.startNodes(s.c)
		s.Run(2 * s.Config.Settings.Lease)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitForReader(s.c)
		require.NotEmpty(s.t, s.GetState().Definition.Relocations)
	})
}

func TestIncident59RelocationWaitsForAQuorumOfNodes(t *testing.T) {
	runVariants(t, sim.Options{Nodes: largeClusterSize}, map[string]int{"lone reader": 1, "write set": 3}, func(s *scenario, liveCount int) {
		s.waitForRelocationQuorum(5)
		absent := s.listNodesExcept(s.a, s.b, s.c)[liveCount:]
		s.cutPower(absent...)
		s.cutPower(s.a, s.b, s.c)
		for _, node := range absent[2:] {
			s.decommissionNode(node) // Their disks keep the quorum of 5.
		}
		s.approveEmptyRestart()
		s.ElectLeader()
		s.requireStaysSealed()
		require.Regexp(s.t, "no write until 5 nodes have stored that", s.listAlarms())

		s.startNodes(absent[:5-liveCount]...)
		s.waitUntilHealthy()
		s.waitForRelocationQuorum(model.MinRelocationQuorum)
	})
}

func TestIncident59LowerQuorumNeedsTheFormerOne(t *testing.T) {
	runScript(t, sim.Options{Nodes: largeClusterSize}, func(s *scenario) {
		s.waitForRelocationQuorum(5)
		absent := s.listNodesExcept(s.a, s.b, s.c)[4:]
		sim.StartCommand(s.Cluster, func(leader *meta.Leader, _ func(struct{}, error)) {
			leader.Decommission(getNames(absent[0]), func(error) {})
		}, nil)
		s.waitUntil("the quorum is lower", func() bool { return s.GetState().Definition.RelocationQuorum == 4 })
		s.cutPower(append(absent, s.a, s.b, s.c)...)
		s.approveEmptyRestart()
		s.requireStaysSealed()
	})
}

func TestIncident59EmptyPartitionThatMovesWithoutAnApprovalIsARelocation(t *testing.T) {
	configure := func(settings *config.Settings) { settings.IsolationTimeout = 10 * time.Second }
	runScript(t, sim.Options{Nodes: largeClusterSize, Configure: configure}, func(s *scenario) {
		s.approveEmptyRestart()
		// The isolation timeout of the former primary keeps the partition sealed on its new nodes.
		stale := s.GetRecord(0)
		require.True(s.t, stale.Sealed)
		for _, holder := range stale.Copies {
			s.cutPower(s.Nodes[holder.Node])
			s.decommissionNode(s.Nodes[holder.Node])
		}
		s.waitUntilHealthy()
		require.Positive(s.t, s.GetState().Definition.FindRelocation(0).Compare(stale.GetRelocation()))
	})
}
