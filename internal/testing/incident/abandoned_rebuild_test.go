package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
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
					_, err := s.Approve(0, s.diagnosePartition(0).Loss.Token)
					require.NoError(s.t, err)
					s.Run(time.Second)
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
	runVariants(t, sim.Options{Nodes: 5}, map[string]bool{"returns": true, "stays down": false}, func(s *scenario, returns bool) {
		s.dropReplica(s.c)
		write, late := s.writeKey(), s.listNodesExcept(s.a, s.b, s.c)[0]
		s.switchMetadata(s.abandonForcedRebuild(s.c))
		s.c.Start()
		s.Run(time.Second)
		s.a.Start()
		s.b.Start()
		s.listNodesExcept(s.a, s.b, s.c, late)[0].Start()
		s.requireNever(s.Config.Settings.IsolationTimeout/2, "a lease or a halt", func() bool { return s.a.HasLease() || s.IsHalted() })
		require.Regexp(s.t, getName(late)+" may have confirmed it, and did not answer", s.listAlarms())
		if !returns {
			s.waitUntil("the service halts", s.IsHalted)
			require.Contains(s.t, s.GetState().Rollback, getName(late)+" may have confirmed it")
			return
		}
		s.requireJoinWithoutAHalt(late)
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
func TestUnconfirmedEpochOfTheOnlyWitnessHalts(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Configure: disableMarks}, func(s *scenario) {
		s.dropReplica(s.b)
		write := s.writeKey()
		original := s.abandonForcedRebuild(s.c)
		s.a.Wipe()
		s.switchMetadata(original, s.listNodesExcept(s.c)...)
		s.c.Start()
		require.True(s.t, s.RunUntil(2*s.Config.Settings.IsolationTimeout, s.IsHalted))
		require.Contains(s.t, s.GetState().Rollback, "partition 0 may need its copy")
		s.rebuildKeeping(s.c)
		s.restoreService()
		s.requireValues(write)
	})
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

// Both copies would go to quarantine, and the third is no proof after a power cut.
func TestUnconfirmedEpochCostsNoMemberOfAWriteSet(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 9, Configure: disableMarks}, map[string]int{"one member": 1, "two members": 2}, func(s *scenario, heardCount int) {
		writes := s.writeKeys(3)
		s.switchMetadata(s.abandonForcedRebuild([]*sim.Node{s.a, s.b}[:heardCount]...))
		for _, node := range s.Nodes {
			node.Start()
		}
		knownbug.ExpectSymptom(s.t, 2402, s.RunUntil(observationPeriod, s.IsHalted), "entries that were never confirmed halt the service")
		s.requireProvenRebuild()
		s.repeatRebuild()
		require.Zero(s.t, s.restoreService())
		s.requireValues(writes...)
		require.Empty(s.t, s.listQuarantine())
	})
}

// c has left the write set, and has the best copy that remains.
func TestUnconfirmedEpochCostsNoFormerMemberOfAPartitionWithoutWitnesses(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Configure: disableMarks}, func(s *scenario) {
		write := s.writeKey()
		s.dropReplica(s.c)
		original := s.abandonForcedRebuild(s.c)
		s.a.Wipe()
		s.b.Wipe()
		s.switchMetadata(original, s.listNodesExcept(s.c)...)
		s.c.Start()
		require.True(s.t, s.RunUntil(2*s.Config.Settings.IsolationTimeout, s.IsHalted))
		s.rebuildKeeping(s.c)
		s.restoreService()
		s.requireValues(write)
	})
}
