package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// abandonForcedRebuild runs a forced rebuild that hears only heard, and returns the members from before it.
func (s *scenario) abandonForcedRebuild(heard ...*sim.Node) (original sim.MetaImage) {
	s.waitForIdleDisks()
	s.cutPower(s.Nodes...)
	s.DeposeLeader(0)
	original = s.SnapshotMeta()
	s.forceRebuildWithout(s.listNodesExcept(heard...)...)
	return original
}

// requireJoinWithoutAHalt starts nodes, and requires that every node gets a lease under an epoch above the abandoned one.
func (s *scenario) requireJoinWithoutAHalt(nodes ...*sim.Node) {
	s.t.Helper()
	for _, node := range nodes {
		node.Start()
	}
	s.requireNever(2*s.Config.Settings.IsolationTimeout, "a halt", s.IsHalted)
	require.Zero(s.t, s.restoreService())
	require.Greater(s.t, s.GetState().Applied.Epoch.Number, uint32(2048))
}

// requireDispute requires that no node gets a lease and that the service does not halt, also after an election.
func (s *scenario) requireDispute(cause string) {
	s.t.Helper()
	s.waitUntil("the service has stored a dispute", s.IsDisputed)
	s.Run(2 * s.Config.Settings.Lease)
	for range 2 {
		s.requireNever(2*s.Config.Settings.IsolationTimeout, "a lease or a halt", func() bool {
			return s.IsHalted() || slices.ContainsFunc(s.Nodes, (*sim.Node).HasLease)
		})
		require.Regexp(s.t, cause, s.listAlarms())
		require.NotRegexp(s.t, "no evidence|rolled back", s.listAlarms())
		require.Regexp(s.t, cause, s.GetLeader().CheckReady(nil))
		s.ElectLeader()
	}
	s.Run(time.Second)
}

// approveUnconfirmed has the node that an abandoned rebuild has heard apply an approval, which changes its copy.
func (s *scenario) approveUnconfirmed() {
	s.t.Helper()
	_, err := s.Approve(0, s.diagnosePartition(0).Loss.Token)
	require.NoError(s.t, err)
	s.Run(time.Second)
}

func TestEntriesOfAnAbandonedRebuildHaltNothing(t *testing.T) {
	type variant struct {
		nodeCount, heardCount int
		// isProven replaces the original members by a proven rebuild. isOnlyHeld keeps the assignments from the heard nodes.
		isProven, isOnlyHeld, isApproved bool
	}
	variants := map[string]variant{
		"original members": {nodeCount: 4, heardCount: 1}, "proven rebuild": {nodeCount: 9, heardCount: 1, isProven: true},
		"two holders": {nodeCount: 9, heardCount: 2}, "only held": {nodeCount: 4, heardCount: 1, isOnlyHeld: true},
		"unconfirmed approval": {nodeCount: 4, heardCount: 1, isApproved: true},
	}
	for name, variant := range variants {
		t.Run(name, func(t *testing.T) {
			runScript(t, sim.Options{Nodes: variant.nodeCount}, func(s *scenario) {
				spares := s.listNodesExcept(s.a, s.b, s.c)
				heard := [][]*sim.Node{{s.c, spares[0]}, {spares[0], s.a}}[s.seed%2][:variant.heardCount]
				writes := s.writeKeys(2)
				s.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
					if _, isAssignment := message.(*wire.Assignment); isAssignment && variant.isOnlyHeld {
						return sim.Drop
					}
					return sim.Deliver
				}
				original := s.abandonForcedRebuild(heard...)
				if s.Filter = nil; variant.isApproved {
					s.approveUnconfirmed()
				}
				if variant.isProven {
					s.loseMetadata(heard...)
					s.requireProvenRebuild(heard...)
				} else {
					s.switchMetadata(original, s.listNodesExcept(heard...)...)
				}
				s.waitUntilOpen(0)
				writes = append(writes, s.putKey(s.newKey(0)))
				s.requireJoinWithoutAHalt(heard...)
				writes = append(writes, s.putKey(s.newKey(0)))
				s.requireValues(writes...)

				s.loseMetadata()
				s.requireProvenRebuild()
				require.Zero(s.t, s.restoreService())
				s.requireValues(writes...)
			})
		})
	}
}

// The disk of c is the same if late has confirmed the rebuild after c failed.
func TestUnconfirmedEpochAwaitsEveryPossibleHolder(t *testing.T) {
	type variant struct{ losesHolder, isRebuilt bool }
	variants := map[string]variant{"returns": {}, "returns after a wipe of c": {losesHolder: true}, "stays down": {isRebuilt: true}}
	runVariants(t, sim.Options{Nodes: 5}, variants, func(s *scenario, variant variant) {
		s.dropReplica(s.c)
		write, late := s.writeKey(), s.listNodesExcept(s.a, s.b, s.c)[0]
		s.switchMetadata(s.abandonForcedRebuild(s.c))
		s.c.Start()
		s.Run(time.Second)
		s.a.Start()
		s.b.Start()
		s.listNodesExcept(s.a, s.b, s.c, late)[0].Start()
		cause := getName(late) + " may have confirmed it, and did not answer"
		s.requireNever(s.Config.Settings.IsolationTimeout/2, "a lease or a halt", func() bool { return s.a.HasLease() || s.IsHalted() })
		s.requireDispute(cause)
		s.c.Kill()
		s.ElectLeader()
		s.requireDispute(cause)
		if variant.losesHolder {
			s.c.Wipe()
		}
		s.c.Start()
		s.requireDispute(cause)
		if variant.isRebuilt {
			s.requireForcedRebuild(late)
			s.restoreService(late)
		} else {
			s.requireJoinWithoutAHalt(late)
		}
		s.requireValues(write)
	})
}

// The forced rebuild has continued entries that only one node still has, and that the restored members lack.
func TestUnconfirmedEpochHidesNoEarlierEntry(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		s.LeaveFaultModel()
		spare := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.Run(time.Second)
		s.DeposeLeader(0)
		outdated := s.SnapshotMeta()
		s.waitForIdleDisks()
		s.killNodes(s.a, s.b, s.c)
		s.ElectLeader()
		s.Run(2 * time.Second)
		s.abandonForcedRebuild(spare)
		s.switchMetadata(outdated, s.a, s.b, s.c)
		spare.Start()
		require.True(s.t, s.RunUntil(observationPeriod, s.IsHalted))
	})
}

// A new generation would send the only copy of the write to quarantine.
func TestUnconfirmedEpochKeepsTheOnlyWitness(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 4, Configure: disableMarks}, map[string]bool{"intact": false, "approved": true}, func(s *scenario, isApproved bool) {
		s.dropReplica(s.b)
		write := s.writeKey()
		original := s.abandonForcedRebuild(s.c)
		if isApproved {
			s.approveUnconfirmed()
		}
		s.a.Wipe()
		s.switchMetadata(original, s.listNodesExcept(s.c)...)
		s.c.Start()
		s.keepCopyOfAbandonedRebuild(isApproved, "partition 0 may need its copy")
		s.requireValues(write)
	})
}

// keepCopyOfAbandonedRebuild restores the service with the copy of c. If an approval has changed that, the operator must keep its branch.
func (s *scenario) keepCopyOfAbandonedRebuild(isApproved bool, cause string) {
	s.t.Helper()
	if isApproved {
		s.requireDispute(cause)
		s.rebuildKeeping(s.c)
	} else {
		s.requireNever(2*s.Config.Settings.IsolationTimeout, "a halt", s.IsHalted)
		require.False(s.t, s.IsDisputed())
	}
	s.restoreService()
}

func TestPromiseWithoutAnEntryNeedsOnlyAQuorumOfOtherNodes(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		s.killNodes(s.listNodesExcept(s.a, s.b, s.c)...)
		s.Run(time.Second)
		epoch := s.GetState().Applied.Epoch
		epoch.Number++
		s.requestDump(s.c, epoch)
		s.Release()
		s.ElectLeader()
		s.requireNever(2*s.Config.Settings.IsolationTimeout, "a halt", s.IsHalted)
		require.True(s.t, s.GetState().Applied.Epoch.IsAfter(epoch))
	})
}

// As new generations, both copies would go to quarantine, and the third is no proof after a power cut.
func TestUnconfirmedEpochCostsNoMemberOfAWriteSet(t *testing.T) {
	type variant struct{ heardCount, restartCount int }
	variants := map[string]variant{"one member": {1, 0}, "two members": {2, 0}, "two members that have restarted": {2, 3}}
	runVariantsWithAndWithoutMarks(t, sim.Options{Nodes: 9}, variants, func(s *scenario, variant variant) {
		writes, heard := s.writeKeys(3), []*sim.Node{s.a, s.b}[:variant.heardCount]
		generation := s.getGeneration(s.a)
		original := s.abandonForcedRebuild(heard...)
		for range variant.restartCount {
			s.cutPower(heard...)
			s.startNodes(heard...)
			s.Run(time.Second)
		}
		s.switchMetadata(original)
		s.requireJoinWithoutAHalt(s.Nodes...)
		s.requireValues(append(writes, s.writeKey())...)
		require.Equal(s.t, generation, s.getGeneration(s.a))
		require.Empty(s.t, s.listQuarantine())
	})
}

// a has lost an acknowledged write, which only its remote marks show, and only to a leader that knows where its log ended.
func TestUnconfirmedEpochHidesNoShortLog(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 9}, map[string]int{"one run": 0, "four runs": 3}, func(s *scenario, restartCount int) {
		s.cutPowerWithLostWrite(s.a)
		original := s.abandonForcedRebuild(s.a)
		for range restartCount {
			s.cutPower(s.a)
			s.startNodes(s.a)
			s.Run(time.Second)
		}
		s.switchMetadata(original)
		s.requireJoinWithoutAHalt(s.Nodes...)
		require.Regexp(s.t, getName(s.a)+": .*lost", s.listAlarms())
	})
}

// c has left the write set, and has the best copy that remains.
func TestUnconfirmedEpochCostsNoFormerMemberOfAPartitionWithoutWitnesses(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 4, Configure: disableMarks}, map[string]bool{"intact": false, "approved": true}, func(s *scenario, isApproved bool) {
		write := s.writeKey()
		s.dropReplica(s.c)
		original := s.abandonForcedRebuild(s.c)
		if isApproved {
			s.approveUnconfirmed()
		}
		s.a.Wipe()
		s.b.Wipe()
		s.switchMetadata(original, s.listNodesExcept(s.c)...)
		s.c.Start()
		s.keepCopyOfAbandonedRebuild(isApproved, "partition 0 lacks a proof")
		s.requireValues(write)
	})
}
