package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// withCommitTracking tracks commits as the default settings do, and has no periodic save within a script.
var withCommitTracking = sim.Options{Configure: func(settings *config.Settings) {
	settings.ProgressInterval, settings.MarkHolders = time.Minute, 0
}}

// restoreScript takes copies of running nodes. Its result puts them back after a power cut, and returns those nodes.
type restoreScript func(*scenario) (restore func() []*sim.Node)

var currentRunRestores = map[string]restoreScript{
	"image with memory": func(s *scenario) func() []*sim.Node {
		image, restoreMark := s.b.Disk.Snapshot(), s.b.SnapshotMark()
		return func() []*sim.Node {
			s.b.Restore(image)
			restoreMark()
			s.a.Wipe()
			return []*sim.Node{s.a, s.b}
		}
	},
	"earlier logs": func(s *scenario) func() []*sim.Node {
		trees := []fileTree{s.readTree(s.a), s.readTree(s.b)}
		return func() []*sim.Node {
			s.restoreFiles(s.a, "log", trees[0])
			s.restoreFiles(s.b, "log", trees[1])
			return []*sim.Node{s.a, s.b}
		}
	},
}

func TestReportedCommitExposesRestoredWitnesses(t *testing.T) {
	t.Parallel()
	// Each variant cuts the nodes' power right after a receipt.
	variants := map[string]func(*scenario){
		"same leader": func(s *scenario) { s.cutPower(s.Nodes...) },
		"election before the power cut": func(s *scenario) {
			s.ElectLeader()
			s.Run(quietPeriod)
			s.cutPower(s.Nodes...)
		},
		"election after the power cut": func(s *scenario) {
			s.cutPower(s.Nodes...)
			s.requireStaysDead()
			s.ElectLeader()
		},
	}
	for name, cutPower := range variants {
		t.Run(name, func(t *testing.T) {
			runVariants(t, withCommitTracking, currentRunRestores, func(s *scenario, takeCopies restoreScript) {
				s.Run(fileCheckPeriod)
				restore := takeCopies(s)
				write := s.writeKey()
				cutPower(s)
				s.startNodes(restore()...)
				s.Run(2 * observationPeriod)
				require.Equal(s.t, write.Response.Decree, s.requireUnproven(s.c).Loss.CommittedThrough)
				s.startNodes(s.c)
				s.verifyLosslessRecovery()
			})
		})
	}
}

func TestLoggedCommitOfTheLastWriteStopsThePartition(t *testing.T) {
	runVariants(t, withCommitTracking, currentRunRestores, func(s *scenario, takeCopies restoreScript) {
		if s.seed%2 == 0 {
			s.a, s.c = s.c, s.a // The complete copy is the primary's.
		}
		s.LeaveFaultModel()
		interceptMessages[*wire.CommitReport](s, anyAddress, sim.Meta, sim.Drop, nil)
		s.Run(fileCheckPeriod)
		restore := takeCopies(s)
		writes := s.writeKeys(1)
		s.Run(10 * time.Millisecond)
		s.cutPower(s.Nodes...)
		s.startNodes(restore()...)
		s.waitForWriteSet(s.a, s.b)
		s.startNodes(s.c)
		require.Equal(s.t, writes[0].Response.Decree, s.requireStopped(writes).CommittedThrough)
	})
}

func TestApprovalGivesUpAReportedCommit(t *testing.T) {
	runScript(t, withCommitTracking, func(s *scenario) {
		s.Run(fileCheckPeriod)
		restore := currentRunRestores["earlier logs"](s)
		s.writeKey()
		s.cutPower(s.Nodes...)
		s.startNodes(restore()...)
		s.approveLoss(0, s.requireUnproven(s.c).Loss)
		s.waitForWriteSet(s.a, s.b)
		s.cutPower(s.a, s.b)
		s.startNodes(s.Nodes...)
		s.verifyRecovery(1)
	})
}

func TestCommitReportsAreRateLimitedAndEndAtTheLastCommit(t *testing.T) {
	runScript(t, withCommitTracking, func(s *scenario) {
		reports, start := interceptMessages[*wire.CommitReport](s, s.a.Address(), sim.Meta, sim.Deliver, nil), s.Now()
		writes := s.writeKeys(200)
		require.LessOrEqual(s.t, len(reports.matches), 18+int((s.Now()-start)/(10*time.Millisecond)))
		s.Run(11 * time.Millisecond)
		require.Equal(s.t, writes[len(writes)-1].Response.Decree, reports.matches[len(reports.matches)-1].Progress[0].Committed)
	})
}

func TestBusyNodePublishesItsCommittedPointOnlyAtTicks(t *testing.T) {
	runScript(t, withCommitTracking, func(s *scenario) {
		s.writeKeys(100)
		start := s.Now()
		publications := interceptMessages(s, s.a.Address(), s.b.Address(), sim.Deliver, func(batch *wire.Replication) bool {
			return len(batch.Prepares) > 0 && len(batch.Prepares[0].Entries) == 0
		})
		writes := s.writeKeys(200)
		s.Run(node.TickInterval + 10*time.Millisecond)
		require.LessOrEqual(s.t, len(publications.matches), 1+int((s.Now()-start)/node.TickInterval))
		require.Equal(s.t, writes[len(writes)-1].Response.Decree, publications.matches[len(publications.matches)-1].Prepares[0].Committed)
	})
}
