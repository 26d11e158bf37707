package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// runBoundScript gives script two holders of partition 0's members that have no copy of it, and share a write set.
func runBoundScript(t *testing.T, configure func(*config.Settings), script func(s *scenario, first, second *sim.Node)) {
	runScript(t, sim.Options{Nodes: 5, Partitions: 20, Configure: configure}, func(s *scenario) {
		outsiders := s.listNodesExcept(s.a, s.b, s.c)
		s.waitForHolders(outsiders...)
		script(s, outsiders[0], outsiders[1])
	})
}

// waitForHolders waits until each of holders stores the marks of a member of partition 0.
func (s *scenario) waitForHolders(holders ...*sim.Node) {
	s.t.Helper()
	s.waitUntil("the members have their holders", func() bool {
		return !slices.ContainsFunc(holders, func(holder *sim.Node) bool {
			return !slices.ContainsFunc(s.getWriteSet(), func(member *sim.Node) bool { return s.isHolder(holder, member) })
		})
	})
	s.Run(observationPeriod)
}

// requireMarkBound requires that marks end the range of partition 0 with write.
func (s *scenario) requireMarkBound(write *sim.Call) *api.Loss {
	s.t.Helper()
	s.Run(observationPeriod)
	loss := s.diagnosePartition(0).Loss
	require.Equal(s.t, []any{recovery.SourceRemoteMark, write.Response.Decree}, []any{loss.LastDecreeSource, loss.LastDecree})
	return loss
}

func (s *scenario) requireNoMarkBound() *api.Loss {
	s.t.Helper()
	s.Run(observationPeriod)
	loss := s.diagnosePartition(0).Loss
	s.requireUnboundedLoss(loss, 1)
	return loss
}

func TestRunningHolderEndsTheRangeAtTheLastWrite(t *testing.T) {
	runBoundScript(t, nil, func(s *scenario, _, second *sim.Node) {
		write := s.writeKey()
		s.cutPower(s.a, s.b, s.c, second)
		token := s.requireMarkBound(write).Token
		s.ElectLeader()
		loss := s.requireMarkBound(write)
		require.Equal(s.t, token, loss.Token)
		s.approveLoss(0, loss)
		require.Equal(s.t, write.Response.Decree, s.GetLeader().GetHistory(0).Approvals[0].Loss.LastDecree)
	})
}

func TestRestartedHolderEndsNoRangeWithoutASecondOne(t *testing.T) {
	runBoundScript(t, nil, func(s *scenario, lying, honest *sim.Node) {
		beforeWrite := s.waitForIdleDisks()
		write := s.writeKey()
		s.loseWritesSince(lying, beforeWrite)
		s.cutPower(s.a, s.b, s.c, honest)
		s.startNodes(lying)
		unbounded := s.requireNoMarkBound()
		s.startNodes(honest)
		s.requireMarkBound(write)

		s.approveLoss(0, unbounded)
		require.Equal(s.t, unbounded.LastDecree, s.GetLeader().GetHistory(0).Approvals[0].Loss.LastDecree)
	})
}

func TestRestoredHolderEndsNoRange(t *testing.T) {
	runBoundScript(t, nil, func(s *scenario, lying, restored *sim.Node) {
		beforeWrite, images := s.waitForIdleDisks(), snapshotDisks(restored)
		s.writeKey()
		s.loseWritesSince(lying, beforeWrite)
		s.cutPower(s.a, s.b, s.c, restored)
		s.startNodes(restored)
		s.Run(quietPeriod)
		s.stopNodes(restored)
		restored.Restore(images[0])
		s.startNodes(restored, lying)
		s.requireNoMarkBound()
	})
}

func TestNewHolderKnowsTheLastDecreeOfAnIdlePartition(t *testing.T) {
	runBoundScript(t, nil, func(s *scenario, first, second *sim.Node) {
		write := s.writeKey()
		require.NoError(s.t, s.SetSettings("mark_holders=0"))
		s.waitForHolderCount(0)
		require.NoError(s.t, s.SetSettings("mark_holders=6"))
		s.waitForHolders(first, second)
		s.cutPower(s.a, s.b, s.c)
		s.requireMarkBound(write)
	})
}

func TestMarksKeepTheirDecreesThroughAReclamationAndLostMessages(t *testing.T) {
	runBoundScript(t, nil, func(s *scenario, first, second *sim.Node) {
		for _, holder := range []*sim.Node{first, second} {
			interceptMessages(s, anyAddress, holder.Address(), sim.Drop, hasMark)
		}
		write := s.sendWrite(s.a)
		s.Run(20 * time.Millisecond)
		s.restoreNetwork()
		s.waitUntil("the write is acknowledged", write.IsOK)
		s.SetValueSize(32 << 10)
		for index := range 300 {
			s.putKey(s.newKey(model.PartitionID(1 + index%19)))
		}
		s.cutPower(s.Nodes...)
		s.startNodes(first, second)
		s.requireMarkBound(write)
	})
}

func TestApprovalFencesTheHoldersOfAWriteSetThatIsOnlyCutOff(t *testing.T) {
	configure := func(settings *config.Settings) { settings.IsolationTimeout = time.Minute }
	runBoundScript(t, configure, func(s *scenario, _, _ *sim.Node) {
		write := s.writeKey()
		for _, member := range s.getWriteSet() {
			s.cutFromMeta(member)
		}
		s.Run(observationPeriod)
		s.requireMarkBound(write)
		write = s.sendWrite(s.a)
		s.waitUntil("a diagnosis stops no write", write.IsOK)

		s.approveLoss(0, s.requireMarkBound(write))
		s.requireNever(time.Second, "an acknowledgement beyond the approved range", s.sendWrite(s.a).IsOK)
	})
}

func TestReportFromMarksIsStaleAfterALaterWrite(t *testing.T) {
	configure := func(settings *config.Settings) { settings.IsolationTimeout = time.Minute }
	runBoundScript(t, configure, func(s *scenario, _, _ *sim.Node) {
		write := s.writeKey()
		for _, member := range s.getWriteSet() {
			s.cutFromMeta(member)
		}
		s.Run(observationPeriod)
		token := s.requireMarkBound(write).Token
		s.waitUntil("the write is acknowledged", s.sendWrite(s.a).IsOK)
		_, err := s.Approve(0, token)
		require.ErrorContains(s.t, err, "the token does not match")
		s.waitUntil("a refused approval stops no write", s.sendWrite(s.a).IsOK)
	})
}

func TestMarksListTheKeysThatTheArchiveLacks(t *testing.T) {
	runBoundScript(t, configureLongRetention, func(s *scenario, first, second *sim.Node) {
		archived := s.writeKey()
		s.waitUntilRestorable(archived)
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		writes := s.writeKeys(3)
		s.cutPower(s.Nodes...)
		s.Store.Filter = nil
		s.startNodes(first, second)
		loss := s.requireMarkBound(writes[2])
		require.Equal(s.t, archived.Response.Decree+1, loss.FirstDecree)
		require.Equal(s.t, []api.Text{api.Text(writes[0].Key), api.Text(writes[1].Key), api.Text(writes[2].Key)}, loss.Keys)
		require.True(s.t, loss.HasAllKeys)
	})
}

func TestRangeIsEmptyIfTheArchiveReachesTheMarks(t *testing.T) {
	runBoundScript(t, configureLongRetention, func(s *scenario, _, _ *sim.Node) {
		write := s.writeKey()
		s.waitUntilRestorable(write)
		s.cutPower(s.a, s.b, s.c)
		loss := s.requireMarkBound(write)
		require.Empty(s.t, loss.ListDecreeRanges())
		s.approveLoss(0, loss)
		s.startNodes(s.a, s.b, s.c)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.waitUntilHealthy()
		s.requireValues(write)
		require.Greater(s.t, s.writeKey().Response.Decree, write.Response.Decree)
	})
}

func TestSilentHolderDelaysAnApproval(t *testing.T) {
	runBoundScript(t, nil, func(s *scenario, _, _ *sim.Node) {
		write := s.writeKey()
		s.cutPower(s.a, s.b, s.c)
		loss := s.requireMarkBound(write)
		interceptMessages[*wire.MarkSurveyReply](s, anyAddress, sim.Meta, sim.Drop, nil)
		_, err := s.Approve(0, loss.Token)
		require.ErrorContains(s.t, err, "timed out", "the tool repeats the approval, and does not call its token stale")
		s.restoreNetwork()
		s.approveLoss(0, loss)
	})
}

func TestReportWithoutALongKeyIsNotComplete(t *testing.T) {
	runBoundScript(t, configureLongRetention, func(s *scenario, _, _ *sim.Node) {
		short := s.writeKey()
		s.waitUntilRestorable(short)
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.putKey(short.Key)
		longKey := strings.Repeat("k", 1<<10)
		for s.Config.GetKeyMap().FindPartition([]byte(longKey)) != 0 {
			longKey += "k"
		}
		long := s.putKey(longKey)
		s.cutPower(s.a, s.b, s.c)
		s.Store.Filter = nil
		loss := s.requireMarkBound(long)
		require.Equal(s.t, []any{[]api.Text{api.Text(short.Key)}, false}, []any{loss.Keys, loss.HasAllKeys})
	})
}
