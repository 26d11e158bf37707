package incident

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestEpochOfAnInterruptedRebuildHaltsNothing(t *testing.T) {
	leads := map[string]uint32{"proven": 1, "forced": 1025, "three forced ones": 3075}
	runVariants(t, sim.Options{Nodes: 4}, leads, func(s *scenario, lead uint32) {
		write, generation := s.writeKey(), s.getGeneration(s.c)
		epoch := model.ServiceEpoch{Number: s.GetState().Applied.Epoch.Number + lead}
		s.requestDump(s.c, epoch)
		if s.Release(); s.seed%2 == 0 {
			s.cutPower(s.c)
			s.c.Start()
		}
		s.ElectLeader()
		s.requireNever(5*time.Second, "a halt", s.IsHalted)
		require.True(s.t, s.GetState().Applied.Epoch.IsAfter(epoch))
		s.waitUntilHealthy()
		require.True(s.t, s.c.HasLease())
		require.Equal(s.t, generation, s.getGeneration(s.c))
		later := s.writeKey()
		require.True(s.t, s.GetState().Lineage.ContainsBallot(later.Response.Ballot))

		s.loseMetadata()
		s.requireProvenRebuild()
		s.waitUntilHealthy()
		s.requireValues(write, later)
	})
}

// The members are replaced ones. a has not been heard by the rebuild, and b has only been fenced.
func TestReplacedServiceThatMeetsAFencedNodeAssignsNothing(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9}, func(s *scenario) {
		s.DeposeLeader(0)
		original := s.SnapshotMeta()
		s.loseMetadata(s.a)
		s.Filter = func(_, to sim.Address, message wire.Message) sim.Fate {
			switch message.(type) {
			case *wire.Task, *wire.HeldLogRequest:
			default:
				if to == s.b.Address() {
					return sim.Drop
				}
			}
			return sim.Deliver
		}
		s.requireProvenRebuild(s.a)
		s.Run(time.Second)
		s.cutPower(s.Nodes...)
		s.Filter = nil
		s.switchMetadata(original)
		s.b.Start()
		s.Run(time.Second)
		s.a.Start()
		s.requireNever(20*time.Second, "the replaced service grants a lease", s.a.HasLease)
		require.Equal(s.t, uint32(1), s.GetState().Applied.Epoch.Number)
		s.c.Start()
		s.waitUntil("an entry of the rebuilt service halts the replaced one", s.IsHalted)
	})
}

func TestRefusedRebuildLeavesNoFence(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		write := s.writeKey()
		s.Run(time.Second)
		s.DeposeLeader(0)
		original := s.SnapshotMeta()
		s.loseMetadata()
		s.Filter = func(_, to sim.Address, message wire.Message) sim.Fate {
			if task, isTask := message.(*wire.Task); isTask && !task.Epoch.IsZero() && to == s.c.Address() {
				return sim.Drop // The node fails after the dry run.
			}
			return sim.Deliver
		}
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{})
		require.ErrorIs(s.t, err, api.ErrNoProof)
		s.Filter = nil
		s.switchMetadata(original, s.Nodes...)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}

func TestNodeOfAMissedLeadershipDoesNotHaltARepeatedRebuild(t *testing.T) {
	variants := map[string]bool{"one election": false, "higher ballots": true}
	runVariants(t, sim.Options{Nodes: 9, Partitions: 6, Configure: disableMarks}, variants, func(s *scenario, hasHigherBallots bool) {
		early, last := s.Nodes[:3], s.Nodes[8]
		s.waitForIdleDisks()
		s.killNodes(early...)
		if s.ElectLeader(); hasHigherBallots {
			s.raiseBallots()
		}
		s.Run(2 * time.Second)
		s.forceRebuildWithout(s.Nodes[3:]...)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.startNodes(s.Nodes[3:8]...)
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{})
		last.Start()
		s.requireNever(3*time.Second, "a halt", s.IsHalted)
		if hasHigherBallots {
			require.ErrorContains(s.t, err, "leaders with higher ballots")
		} else {
			require.NoError(s.t, err)
		}
	})
}

func TestDryRunDoesNotCountOnANodeThatCannotSyncTheEpoch(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		s.loseMetadata()
		s.c.Disk.SetDenial(fault.Denial{Paths: []string{"identity"}})
		s.Run(2 * fileCheckPeriod)
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{DryRun: true})
		require.ErrorContains(s.t, err, "the disks of "+getName(s.c)+" are damaged")
	})
}

// The leader's components restart with its stamp. A reused grant would let the mark of one run judge the log of another.
func TestRaisedEpochReusesNoGrant(t *testing.T) {
	runMarkScript(t, func(s *scenario, _ *sim.Node) {
		owners := make(map[model.GrantID]model.RunID)
		for range 3 {
			for _, stored := range s.GetState().Nodes {
				for _, holder := range stored.GetMarkHolders() {
					require.Equal(s.t, cmp.Or(owners[holder.Grant], stored.Address.Run), stored.Address.Run)
					owners[holder.Grant] = stored.Address.Run
				}
			}
			epoch := model.NewServiceEpoch(s.GetState().Applied.Epoch, 1)
			s.c.ReceiveFromLeader(&wire.Task{Kind: wire.TaskDumpRecords, Name: wire.DumpWithLineage, Epoch: epoch})
			s.waitUntil("the epoch is raised", func() bool { return s.GetState().Applied.Epoch.IsAfter(epoch) })
			s.Run(time.Second)
			s.stopNodes(s.Nodes...)
			s.startNodes(s.Nodes...)
			s.waitUntilHealthy()
			s.waitForHolderCount(3)
		}
	})
}

// hideRunsFromRegistrations keeps a service with a definition from excusing the runs that it has not registered. The excuse does not
// cover every disk, so the generation must not depend on it.
func (s *scenario) hideRunsFromRegistrations(node *sim.Node) {
	interceptMessages(s, node.Address(), sim.Meta, sim.Deliver, func(reply *wire.TaskReply) bool {
		if reply.Dump != nil && s.GetState().Definition != nil {
			reply.Dump.Runs = nil
		}
		return false
	})
}

// c has stored a run that no service has registered, and its next run is fenced.
func TestFenceBeforeARegistrationKeepsTheGeneration(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		generation := s.getGeneration(s.c)
		s.DeposeLeader(0)
		for range 2 {
			s.c.Kill()
			s.c.Start()
			s.Run(quietPeriod)
		}
		s.requestDump(s.c, model.NewServiceEpoch(s.GetState().Applied.Epoch, 1))
		s.hideRunsFromRegistrations(s.c)
		s.Release()
		s.ElectLeader()
		s.waitUntil("c has a lease", s.c.HasLease)
		require.Equal(s.t, generation, s.getGeneration(s.c))
	})
}

// The write of the epoch into the earlier run's identity fails once, so the node stores its present run.
func TestRebuildKeepsTheGenerationOfANodeWhoseFenceHasStoredItsRun(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write, generation := s.writeKey(), s.getGeneration(s.a)
		for range 3 {
			s.loseMetadata()
		}
		s.a.Disk.FailWrite(1)
		s.hideRunsFromRegistrations(s.a)
		require.True(s.t, s.runRebuild(api.MetaRebuildRequest{}).Proven)
		s.waitUntilHealthy()
		require.Equal(s.t, generation, s.getGeneration(s.a))
		s.requireValues(write)
	})
}
