package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// faultHistory is a script that precedes the loss of the metadata.
type faultHistory struct {
	options sim.Options
	run     func(*scenario) diskGroups
}

// diskGroups names the nodes whose disks disagree after a faultHistory.
type diskGroups struct {
	// suspects have the replaced, restored or often restarted disks. peers have seen another part of the history.
	suspects, peers []*sim.Node
	// hasReusedDecrees is set if the suspects have acknowledged writes on a second branch. Each group then hides the other's writes
	// for as long as only it is reachable (U1).
	hasReusedDecrees bool
}

func groupDisks(suspect *sim.Node, peers ...*sim.Node) diskGroups {
	return diskGroups{suspects: []*sim.Node{suspect}, peers: peers}
}

// returnPaths lists what can happen between a rebuild without the nodes in gone and their return.
var returnPaths = map[string]func(s *scenario, gone []*sim.Node){
	"before the approval":   func(*scenario, []*sim.Node) {},
	"in a repeated rebuild": func(s *scenario, _ []*sim.Node) { s.repeatRebuild() },
	"in a second rebuild":   func(s *scenario, _ []*sim.Node) { s.loseMetadata() },
	"after the approval":    func(s *scenario, gone []*sim.Node) { s.restoreService(gone...) },
	"in a rebuild after the approval": func(s *scenario, gone []*sim.Node) {
		s.restoreService(gone...)
		s.loseMetadata()
	},
}

// runHistories runs script after each of histories.
func runHistories(t *testing.T, histories map[string]faultHistory, script func(*scenario, diskGroups)) {
	t.Parallel()
	for name, history := range histories {
		t.Run(name, func(t *testing.T) { runScript(t, history.options, func(s *scenario) { script(s, history.run(s)) }) })
	}
}

// runReturnPaths forces a rebuild after each of histories, without the suspects or the peers, which return on each of returnPaths.
// finish runs from their return.
func runReturnPaths(t *testing.T, histories map[string]faultHistory, finish func(*scenario)) {
	t.Parallel()
	for name, runPath := range returnPaths {
		t.Run(name, func(t *testing.T) {
			runHistories(t, histories, func(s *scenario, groups diskGroups) {
				gone := [][]*sim.Node{groups.suspects, groups.peers}[s.seed/2%2]
				s.loseMetadata(gone...)
				s.requireForcedRebuild(gone...)
				s.requireNoUnreportedLoss()
				s.isForkHidden = groups.hasReusedDecrees
				runPath(s, gone)
				finish(s)
			})
		})
	}
}

func TestRebuildFromIntactDisksIsProven(t *testing.T) {
	runHistories(t, intactHistories, func(s *scenario, _ diskGroups) {
		s.loseMetadata()
		s.requireProvenRebuild()
		require.Zero(s.t, s.restoreService())
		s.waitUntilHealthy()
		s.writeKey()
	})
}

// Until an approval, their return permits a proof. After it, their return costs no second one.
func TestIntactDisksThatReturnAfterAForcedRebuildCostNoApproval(t *testing.T) {
	runReturnPaths(t, intactHistories, func(s *scenario) {
		if s.IsHalted() || s.GetState().HasSuspendedPartition() {
			for _, node := range s.Nodes {
				node.Start()
			}
			s.Run(time.Second)
			s.requireProvenRebuild()
		}
		require.Zero(s.t, s.restoreService())
		s.waitUntilHealthy()
	})
}

func TestRebuildThatHearsOutdatedDisksReportsEveryLoss(t *testing.T) {
	runHistories(t, outdatedHistories, func(s *scenario, _ diskGroups) {
		s.loseMetadata()
		s.restoreService()
	})
}

func TestDisksThatReturnAfterAForcedRebuildHideNoLoss(t *testing.T) {
	runReturnPaths(t, outdatedHistories, func(s *scenario) { s.restoreService() })
}

func TestRestoredServiceHaltsAtTheFirstContradictingDisk(t *testing.T) {
	runHistories(t, forkedHistories, func(s *scenario, groups diskGroups) {
		groups.peers[0].Start()
		s.waitUntil("the service has halted", s.IsHalted)
		if s.seed/2%2 == 1 {
			s.loseMetadata()
		}
		s.haltMetadata(restoreVariant{})
		s.rebuildMetadata()
		s.restoreService()
	})
}

func TestBranchThatReturnsAfterAForcedRebuildHidesNoLoss(t *testing.T) {
	runReturnPaths(t, forkedHistories, func(s *scenario) { s.restoreService() })
}
