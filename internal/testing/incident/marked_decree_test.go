package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/markproof"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// requireNoSealByMarks runs the cluster until a seal by marks would be overdue.
func (s *scenario) requireNoSealByMarks() {
	s.t.Helper()
	s.requireNever(2*s.Config.Settings.IsolationTimeout+markproof.Delay, "a seal", s.watchForSeal())
}

// waitForSealByMarks requires that partition 0 is sealed at write without an approval, and not before markproof.Delay.
func (s *scenario) waitForSealByMarks(write *sim.Call) {
	s.t.Helper()
	s.requireNever(markproof.Delay-2*observationPeriod, "a seal while the copies may be booting", s.watchForSeal())
	s.waitForSeal()
	s.requireSealAt(recovery.RuleMarkedDecree, write)
	require.Empty(s.t, s.GetLeader().GetHistory(0).Approvals)
}

func (s *scenario) writeArchivedKey() *sim.Call {
	write := s.writeKey()
	s.waitUntilRestorable(write)
	return write
}

func TestArchiveThatReachesTheMarksNeedsNoApproval(t *testing.T) {
	runBoundScript(t, configureLongRetention, func(s *scenario, first, second *sim.Node) {
		write := s.writeArchivedKey()
		s.cutPower(s.Nodes...)
		s.startNodes(first, second)
		s.requireMarkBound(write)
		require.True(s.t, s.diagnosePartition(0).RecoversAutomatically)
		s.waitForSealByMarks(write)
		s.waitForWriteSet(first, second)
		s.requireValues(write)

		later := s.writeKey()
		s.startNodes(s.a, s.b, s.c)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.requireValues(write, later)
		require.False(s.t, s.GetRecord(0).IsStopped())
	})
}

func TestWriteThatOnlyMarksNameStillNeedsAnApproval(t *testing.T) {
	runBoundScript(t, configureLongRetention, func(s *scenario, _, _ *sim.Node) {
		s.writeArchivedKey()
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		write := s.writeKey()
		s.cutPower(s.a, s.b, s.c)
		s.Store.Filter = nil
		s.requireNoSealByMarks()
		s.requireMarkBound(write)
		require.False(s.t, s.diagnosePartition(0).RecoversAutomatically)
	})
}

func TestSealByMarksNeedsMoreThanOneUninterruptedHolder(t *testing.T) {
	runBoundScript(t, configureLongRetention, func(s *scenario, _, second *sim.Node) {
		write := s.writeArchivedKey()
		s.cutPower(s.a, s.b, s.c, second)
		s.requireNoSealByMarks()
		require.Empty(s.t, s.requireMarkBound(write).ListDecreeRanges())
	})
}

func TestSealByMarksFollowsTheReturnOfASecondHolder(t *testing.T) {
	runBoundScript(t, configureLongRetention, func(s *scenario, first, second *sim.Node) {
		write := s.writeArchivedKey()
		s.cutPower(s.Nodes...)
		s.startNodes(first)
		s.requireNoSealByMarks()
		s.startNodes(second)
		s.waitForSeal()
		s.requireSealAt(recovery.RuleMarkedDecree, write)
	})
}

func TestSealByMarksAwaitsEveryLiveHolder(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Partitions: 20, Configure: configureLongRetention}, func(s *scenario) {
		holders := s.listNodesExcept(s.a, s.b, s.c)
		s.waitForHolders(holders...)
		s.writeArchivedKey()
		s.cutPower(s.a, s.b, s.c)
		interceptMessages[*wire.MarkSurveyReply](s, holders[0].Address(), sim.Meta, sim.Drop, nil)
		s.requireNoSealByMarks()
		s.restoreNetwork()
		s.waitForSeal()
	})
}

func TestSealByMarksNeedsTheAnswersToAFence(t *testing.T) {
	runBoundScript(t, configureLongRetention, func(s *scenario, _, _ *sim.Node) {
		s.writeArchivedKey()
		s.cutPower(s.a, s.b, s.c)
		interceptMessages(s, sim.Meta, anyAddress, sim.Drop, func(survey *wire.MarkSurvey) bool { return survey.IsFence })
		s.requireNoSealByMarks()
	})
}

func TestWriteSetThatIsOnlyCutOffRejoinsAfterASealByMarks(t *testing.T) {
	runBoundScript(t, configureLongRetention, func(s *scenario, first, second *sim.Node) {
		for _, member := range s.getWriteSet() {
			s.cutFromMeta(member)
		}
		s.Run(observationPeriod)
		write := s.sendWrite(s.a)
		s.waitUntil("the write is acknowledged", write.IsOK)
		s.waitForSealByMarks(write)
		s.waitForWriteSet(first, second)
		later := s.writeKey()
		s.restoreNetwork()
		s.requireNever(time.Second, "a write of the former primary", s.sendWrite(s.a).IsOK)
		s.requireValues(write, later)
	})
}

func TestManualRecoveryHasNoSealByMarks(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5, Partitions: 20, Manual: true, Configure: configureLongRetention}, func(s *scenario) {
		s.waitForHolders(s.listNodesExcept(s.a, s.b, s.c)...)
		write := s.writeArchivedKey()
		s.cutPower(s.a, s.b, s.c)
		s.requireNoSealByMarks()
		require.Empty(s.t, s.requireMarkBound(write).ListDecreeRanges())
		require.False(s.t, s.diagnosePartition(0).RecoversAutomatically)
	})
}
