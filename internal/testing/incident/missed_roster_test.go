package incident

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// missRosterChange runs change while the two returned nodes are down, and then cuts the power of the others.
func (s *scenario) missRosterChange(change func(absent []*sim.Node)) (absent []*sim.Node) {
	absent = []*sim.Node{s.c, s.listNodesExcept(s.a, s.b, s.c)[0]}
	s.waitForIdleDisks()
	s.cutPower(absent...)
	s.Run(time.Second)
	change(absent)
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	s.waitForIdleDisks()
	s.cutPower(s.Nodes...)
	return absent
}

// writeAfterForcedRebuild rebuilds the metadata from heard alone, and returns a write that they acknowledge.
func (s *scenario) writeAfterForcedRebuild(heard ...*sim.Node) *sim.Call {
	s.forceRebuildWithout(s.listNodesExcept(heard...)...)
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.waitUntilOpen(0)
	return s.putKey(s.newKey(0))
}

func (s *scenario) hasRaisedQuorum() bool {
	return s.GetState().Roster.Current.Quorum > model.MinQuorum
}

func TestProofOmitsNoForcedRebuildOfNodesThatMissedAHigherQuorum(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Configure: disableMarks}, func(s *scenario) {
		absent := s.missRosterChange(func([]*sim.Node) { require.NoError(s.t, s.SetSettings("confirmation_quorum=4")) })
		write := s.writeAfterForcedRebuild(absent...)
		s.loseMetadata(absent...)
		_, err := s.RebuildMeta()
		require.ErrorIs(s.t, err, api.ErrNoProof)
		s.restoreService()
		s.requireValues(write)
	})
}

func TestQuorumRisesOnlyOnceEveryDiskHasTheDefinition(t *testing.T) {
	// Each variant keeps the definition from the disk of a live node, and returns the end of that.
	variants := map[string]func(*scenario, *sim.Node) (end func()){
		"lost assignments": func(s *scenario, node *sim.Node) func() {
			assignments := interceptMessages(s, sim.Meta, node.Address(), sim.Drop, func(sent *wire.Assignment) bool { return sent.Definition != nil })
			return func() { assignments.fate = sim.Deliver }
		},
		"stalled disk": func(s *scenario, node *sim.Node) func() {
			node.StallDisk(3 * time.Second)
			return func() {}
		},
	}
	runVariants(t, sim.Options{Nodes: 6, Configure: disableMarks}, variants, func(s *scenario, withhold func(*scenario, *sim.Node) func()) {
		end := withhold(s, s.listNodesExcept(s.a, s.b, s.c)[0])
		require.NoError(s.t, s.SetSettings("confirmation_quorum=4"))
		s.requireNever(2*time.Second, "the quorum rises", s.hasRaisedQuorum)
		end()
		s.waitUntil("the quorum has risen", s.hasRaisedQuorum)
	})
}

// The heard nodes have no power from the decommission to the last rebuild, so it has the same evidence in both variants. The first
// must be proven, and the forced rebuild of the second has the evidence of a cluster that has lost its other nodes.
func TestProofCannotTellWhetherDecommissionedNodesWereRebuilt(t *testing.T) {
	variants := map[string]bool{"destroyed": false, "rebuilt": true}
	runVariants(t, sim.Options{Nodes: 6, Configure: disableMarks}, variants, func(s *scenario, isRebuilt bool) {
		s.LeaveFaultModel()
		write := s.writeKey()
		absent := s.missRosterChange(func(absent []*sim.Node) {
			s.decommissionNode(absent[0])
			s.decommissionNode(absent[1])
		})
		if isRebuilt {
			write = s.writeAfterForcedRebuild(absent...)
		}
		s.loseMetadata(absent...)
		s.requireProvenRebuild()
		if s.waitUntilOpen(0); !isRebuilt {
			s.requireValues(write)
			return
		}
		read := s.Get(write.Key)
		require.True(s.t, read.IsOK())
		knownbug.ExpectSymptom(s.t, 2103, !read.Response.Found, "the proof omits the write that followed the forced rebuild")
		s.c.Start()
		s.waitUntil("a node of the forced rebuild halts the service", s.IsHalted)
	})
}

// Every node runs and has the definition, and one cannot hold an entry.
func TestQuorumDoesNotRiseAboveTheUsableHolders(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		requests := interceptMessages[*wire.HoldRequest](s, sim.Meta, s.c.Address(), sim.Drop, nil)
		s.ElectLeader()
		s.Run(10 * time.Second)
		require.NoError(s.t, s.SetSettings("confirmation_quorum=3"))
		s.requireNever(2*time.Second, "the quorum rises", s.hasRaisedQuorum)
		s.writeKey()
		requests.fate = sim.Deliver
		s.waitUntil("the quorum has risen", s.hasRaisedQuorum)
	})
}

// The archive is the one place that both groups of nodes reach.
func TestProofOmitsNoArchivedRebuildOfDecommissionedNodes(t *testing.T) {
	variants := map[string]bool{"destroyed": false, "rebuilt": true}
	runVariants(t, sim.Options{Nodes: 6, Configure: configureDonor}, variants, func(s *scenario, isRebuilt bool) {
		s.LeaveFaultModel()
		write := s.writeKey()
		absent := s.missRosterChange(func(absent []*sim.Node) {
			s.decommissionNode(absent[0])
			s.decommissionNode(absent[1])
		})
		if isRebuilt {
			write = s.writeAfterForcedRebuild(absent...)
			s.Run(observationPeriod)
		}
		s.loseMetadata(absent...)
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		_, err := s.RebuildMeta()
		require.ErrorIs(s.t, err, api.ErrArchiveUnread)
		s.Store.Filter = nil
		if isRebuilt {
			_, err = s.RebuildMeta()
			require.ErrorContains(s.t, err, "the archive shows a later forced rebuild")
			s.requireForcedRebuild()
		} else {
			s.requireProvenRebuild()
		}
		require.Equal(s.t, isRebuilt, s.restoreService(absent...) > 0)
		if !s.isLossApproved(write) {
			s.requireValues(write)
		}
	})
}

// One node is force-rebuilt and approves a loss, which it cannot confirm. It is wiped, and the original members and nodes continue.
func TestAbandonedRebuildInTheArchiveBlocksUploadsAndAProof(t *testing.T) {
	runScript(t, sim.Options{Nodes: 7, Configure: configureDonor}, func(s *scenario) {
		s.LeaveFaultModel()
		write, gone := s.writeKey(), s.listNodesExcept(s.a, s.b, s.c)[:2]
		for _, node := range gone {
			s.decommissionNode(node)
		}
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.stopNodes(gone...)
		require.NoError(s.t, s.SyncArchive())
		members := s.SnapshotMeta()

		s.forceRebuildWithout(s.listNodesExcept(s.a)...)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.cutPower(s.a)
		s.a.Wipe()
		s.RestoreMeta(members)
		s.ElectLeader()
		s.startNodes(s.listNodesExcept(gone...)...)
		s.waitUntilHealthy()
		s.requireValues(write)
		knownbug.ExpectSymptom(s.t, 5106, s.SyncArchive() != nil, "the original cluster archives nothing")

		s.loseMetadata(gone...)
		_, err := s.RebuildMeta()
		knownbug.ExpectSymptom(s.t, 5106, errors.Is(err, api.ErrNoProof), "the rebuild has no proof, although every node of the roster runs")
		require.ErrorContains(s.t, err, "It may have been abandoned")
	})
}
