package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// Both branches have confirmed entries, and only the one that the restore has lost has writes.
func TestForcedRebuildAsksForABranchAndKeepsIt(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Configure: disableMarks}, func(s *scenario) {
		spares := s.listNodesExcept(s.a, s.b, s.c)
		s.LeaveFaultModel()
		length := s.backUpAndKill(spares...)
		s.dropReplica(s.c)
		writes := s.writeKeys(3)
		s.restoreMetadata(restoreVariant{restoredElectionCount: 3}, length, spares...)
		s.Run(2 * time.Second)
		s.haltMetadata(restoreVariant{})
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{Force: true})
		var choice *api.BranchChoiceError
		require.ErrorAs(s.t, err, &choice)
		require.Len(s.t, choice.Branches, 2)
		offered := [][]string{slices.Sorted(slices.Values(choice.Branches[0].Nodes)), slices.Sorted(slices.Values(choice.Branches[1].Nodes))}
		require.ElementsMatch(s.t, [][]string{getNames(spares...), getNames(s.a, s.b)}, offered)

		s.rebuildKeeping(s.a)
		_, err = s.RunMetaRebuild(api.MetaRebuildRequest{Force: true, Keep: getName(spares[0])})
		require.ErrorContains(s.t, err, "needs a halted service")
		s.restoreService()
		s.requireValues(writes...)
	})
}

// loseArchivedLeadership leaves only c, which has missed the leadership of the returned writes. The archive has those.
func (s *scenario) loseArchivedLeadership() []*sim.Call {
	s.dropReplica(s.c)
	s.ElectLeader()
	s.killNodes(s.a)
	s.startNodes(s.a)
	s.waitForWriteSet(s.a, s.b)
	writes := s.writeKeys(3)
	require.NoError(s.t, s.SyncArchive())
	s.loseMetadata(s.a, s.b)
	for _, node := range []*sim.Node{s.a, s.b} {
		node.Wipe()
		node.Start()
	}
	s.Run(time.Second)
	return writes
}

func TestForcedRebuildDoesNotSkipTheArchive(t *testing.T) {
	type variant struct {
		fate      sim.StoreFate
		delay     time.Duration
		isRefused bool
	}
	variants := map[string]variant{"slow": {sim.StoreIsSlow, 4 * time.Second, false}, "hung": {sim.StoreIsSlow, 70 * time.Second, true}, "failing": {sim.StoreFails, 0, true}}
	runVariants(t, sim.Options{Configure: configureDonor}, variants, func(s *scenario, variant variant) {
		writes := s.loseArchivedLeadership()
		s.setStoreFate(variant.fate, variant.delay, selectAllRequests)
		var results []error
		s.StartMetaRebuild(api.MetaRebuildRequest{Force: true}, func(_ api.MetaRebuild, err error) { results = append(results, err) })
		require.True(s.t, s.RunUntil(2*time.Minute, func() bool { return len(results) > 0 }))
		s.Store.Filter = nil
		if variant.isRefused {
			require.ErrorIs(s.t, results[0], api.ErrArchiveUnread)
			s.rebuildMetadata()
		} else {
			require.NoError(s.t, results[0])
		}
		s.restoreService()
		s.requireValues(writes...)
	})
}

func TestForcedRebuildIgnoresALostArchiveOnRequest(t *testing.T) {
	runScript(t, sim.Options{Configure: configureDonor}, func(s *scenario) {
		s.loseArchivedLeadership()
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.requireNeedsApproval(s.runRebuild(api.MetaRebuildRequest{Force: true, IgnoresArchiveErrors: true}))
	})
}

func TestProvenRebuildNeedsNoArchive(t *testing.T) {
	runScript(t, sim.Options{Configure: configureDonor}, func(s *scenario) {
		s.loseMetadata()
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		require.True(s.t, s.rebuildMetadata().Proven)
	})
}

func TestForcedRebuildTakesNoEmptyMountPointOrDamageForAnEmptyArchive(t *testing.T) {
	// Each variant returns its repair.
	variants := map[string]func(*scenario) (repair func()){
		"missing mounts": func(s *scenario) func() {
			s.unmountStore(s.c)
			s.killNodes(s.c)
			s.c.Start()
			return func() {
				s.unmountStore()
				s.killNodes(s.c)
				s.c.Start()
			}
		},
		"damaged lineage": func(s *scenario) func() {
			names := s.listObjects(".lineage")
			require.Len(s.t, names, 1)
			content := slices.Clone(s.Store.GetContent(names[0]))
			s.CorruptObject(names[0])
			return func() { s.Store.SetContent(names[0], content) }
		},
	}
	runVariants(t, directoryStoreOptions, variants, func(s *scenario, hideArchive func(*scenario) func()) {
		writes := s.loseArchivedLeadership()
		repair := hideArchive(s)
		s.Run(time.Second)
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{Force: true})
		require.ErrorIs(s.t, err, api.ErrArchiveUnread)
		repair()
		s.restoreService()
		s.requireValues(writes...)
	})
}

// The forced rebuild of one node is never confirmed, and has a higher epoch than the later proof of the others.
func TestAbandonedForcedRebuildDoesNotDisplaceAProvenOne(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9}, func(s *scenario) {
		lone := []*sim.Node{s.c, s.listNodesExcept(s.a, s.b, s.c)[0]}[s.seed%2]
		writes := s.writeKeys(2)
		s.forceRebuildWithout(s.listNodesExcept(lone)...)
		s.loseMetadata(lone)
		s.requireProvenRebuild(lone)
		s.waitUntil("the partition has a server", func() bool { return s.getServer() != nil })
		writes = append(writes, s.putKey(s.newKey(0)))
		s.loseMetadata()
		for _, request := range []api.MetaRebuildRequest{{}, {Force: true}} {
			_, err := s.RunMetaRebuild(request)
			require.ErrorContains(s.t, err, "--keep "+getName(lone))
			require.ErrorContains(s.t, err, getName(s.a))
		}
		result := s.runRebuild(api.MetaRebuildRequest{Force: true, Keep: getName(s.a)})
		require.True(s.t, result.Proven)
		require.Equal(s.t, []api.UnheardNode{{Name: getName(lone), Cause: api.UnheardOtherBranch}}, result.Causes)
		require.Zero(s.t, s.restoreService())
		s.requireValues(writes...)
	})
}

func TestRepeatedRebuildProvesTheLogOfAMissedRebuild(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9}, func(s *scenario) {
		lone := []*sim.Node{s.c, s.listNodesExcept(s.a, s.b, s.c)[0]}[s.seed%2]
		others, writes := s.listNodesExcept(lone), s.writeKeys(2)
		s.loseMetadata(lone)
		s.requireProvenRebuild(lone)
		s.waitUntil("the partition has a server", func() bool { return s.getServer() != nil })
		writes = append(writes, s.putKey(s.newKey(0)))
		s.forceRebuildWithout(others...)
		s.startNodes(others...)
		s.requireProvenRebuild()
		require.Zero(s.t, s.restoreService())
		writes = append(writes, s.putKey(s.newKey(0)))
		s.requireValues(writes...)

		s.loseMetadata()
		s.requireProvenRebuild()
		require.Zero(s.t, s.restoreService())
		s.requireValues(writes...)
	})
}
