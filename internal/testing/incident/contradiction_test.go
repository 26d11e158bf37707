package incident

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// loseWritesOnTwoDisks leaves a and b serving a history without the returned writes, which only the stopped c holds.
// c knows all but the last to be committed.
func (s *scenario) loseWritesOnTwoDisks() []*sim.Call {
	s.t.Helper()
	s.LeaveFaultModel()
	beforeWrites := s.waitForIdleDisks()
	writes := s.writeKeys(3)
	s.loseWritesSince(s.a, beforeWrites)
	s.loseWritesSince(s.b, beforeWrites)
	s.cutPower(s.c)
	s.startNodes(s.a, s.b)
	s.waitForWriteSet(s.a, s.b)
	s.requireAbsent(writes...)
	return writes
}

// requireStopped requires that every node refuses clients, and that the loss report has exactly the keys of writes.
// The stop must be the only alarm beside earlierAlarms.
func (s *scenario) requireStopped(writes []*sim.Call, earlierAlarms ...string) *api.Loss {
	s.t.Helper()
	s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
	s.waitForWriteSet(s.a, s.b, s.c)
	diagnosis := s.requireUnproven()
	require.Equal(s.t, wire.RouteUnavailable, s.GetRoute(0).State)
	require.Contains(s.t, diagnosis.Reason, getName(s.c)+" returned with the committed decrees")
	var keys []api.Text
	for _, write := range writes {
		keys = append(keys, api.Text(write.Key))
	}
	require.ElementsMatch(s.t, keys, diagnosis.Loss.Keys)
	alarms := slices.DeleteFunc(s.listOtherAlarms(), func(alarm string) bool { return slices.Contains(earlierAlarms, alarm) })
	require.Len(s.t, alarms, 1)
	if contradictions := s.GetRecord(0).Contradictions; contradictions[len(contradictions)-1].IsFromMarks {
		require.Contains(s.t, alarms[0], "partition 0 is stopped, because it was recovered from logs that end below")
	} else {
		require.Contains(s.t, alarms[0], getName(s.c)+": partition 0 is stopped")
	}
	return diagnosis.Loss
}

// requireReportedDecrees requires that loss is exactly the decrees of writes. A stop by marks extends it to the former decree limit.
func (s *scenario) requireReportedDecrees(loss *api.Loss, writes []*sim.Call) {
	s.t.Helper()
	first, last := writes[0].Response, writes[len(writes)-1].Response
	end, source := last.Decree, recovery.SourceWitness
	for _, found := range s.GetRecord(0).Contradictions {
		if found.IsFromMarks && s.hasMarks() {
			end, source = max(end, found.Last.Decree), recovery.SourceDecreeLimit
		}
	}
	require.Equal(s.t, []any{first.Decree, last.Decree - 1, end, last.Ballot, source},
		[]any{loss.FirstDecree, loss.CommittedThrough, loss.LastDecree, loss.LastBallot, loss.LastDecreeSource})
}

func TestIncident65ReturningCommittedWritesStopThePartition(t *testing.T) {
	runWithAndWithoutMarks(t, func(s *scenario, _ bool) {
		lost := s.loseWritesOnTwoDisks()
		later := s.writeKeys(5)
		s.startNodes(s.c)
		loss := s.requireStopped(lost)
		s.requireReportedDecrees(loss, lost)

		// The stop and its token outlast every process.
		s.cutPower(s.a, s.b, s.c)
		s.ElectLeader()
		s.startNodes(s.a, s.b, s.c)
		require.Equal(s.t, loss.Token, s.requireStopped(lost).Token)
		_, err := s.Approve(0, "p0-00")
		require.ErrorContains(s.t, err, "token does not match")

		s.approveLoss(0, loss)
		s.verifyRecovery(len(lost))
		s.requireValues(later...)
		s.requireQuarantine(s.c, lost...)
		s.killNodes(s.c)
		s.startNodes(s.c)
		s.verifyRecovery(len(lost))
		require.Empty(s.t, s.listOtherAlarms())
	})
}

func TestIncident65ContradictionOutlastsACrashBeforeItsReport(t *testing.T) {
	runWithAndWithoutMarks(t, func(s *scenario, _ bool) {
		lost := s.loseWritesOnTwoDisks()
		interceptMessages(s, s.c.Address(), sim.Meta, sim.Drop, func(heartbeat *wire.Heartbeat) bool { return len(heartbeat.Contradictions) > 0 })
		s.startNodes(s.c)
		if s.waitForWriteSet(s.a, s.b, s.c); !s.hasMarks() { // The marks on c stop the partition.
			s.waitUntilHealthy()
		}
		s.cutPower(s.c)
		s.restoreNetwork()
		s.startNodes(s.c)
		s.requireReportedDecrees(s.requireStopped(lost), lost)
	})
}

func TestIncident65DigestConflictStopsThePartitionAfterItsSealIsPruned(t *testing.T) {
	runWithAndWithoutMissedSeals(t, sim.Options{}, func(s *scenario) {
		lost := s.loseWritesOnTwoDisks()
		for range 4 {
			s.writeKeys(4)
			s.killNodes(s.a, s.b)
			s.startNodes(s.a, s.b)
			s.waitForWriteSet(s.a, s.b)
		}
		require.False(s.t, s.GetRecord(0).IsVoid(model.Position{Ballot: lost[2].Response.Ballot, Decree: lost[2].Response.Decree}))
		s.startNodes(s.c)
		s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
		s.waitForWriteSet(s.a, s.b, s.c)
		loss := s.requireUnproven().Loss
		require.Equal(s.t, lost[1].Response.Decree, loss.CommittedThrough)
		require.Subset(s.t, loss.Keys, []api.Text{api.Text(lost[0].Key), api.Text(lost[1].Key)})
		s.approveLoss(0, loss)
		s.requireValues(s.writeKey())
	})
}

func TestIncident65EarlierApprovalCoversNoLaterLoss(t *testing.T) {
	runWithAndWithoutMarks(t, func(s *scenario, _ bool) {
		s.cutPowerWithLostWrite(s.a)
		s.startNodes(s.a)
		s.approveLoss(0, s.requireUnproven(s.b, s.c).Loss)
		s.startNodes(s.b, s.c)
		s.waitUntilHealthy()
		earlierAlarms := s.listOtherAlarms()
		lost := s.loseWritesOnTwoDisks()
		require.True(s.t, s.GetRecord(0).LastSeal().Approved, "the seal subsumes that of the approval")
		s.startNodes(s.c)
		s.requireReportedDecrees(s.requireStopped(lost, earlierAlarms...), lost)
	})
}

func TestIncident65ReplacedCopyStopsThePartition(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		lost := s.loseWritesOnTwoDisks()
		s.decommissionNode(s.c)
		s.waitUntil("the record has no copy on c", func() bool { return s.GetRecord(0).FindCopy(s.c.ID) == nil })
		s.startNodes(s.c)
		s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
		loss := s.requireUnproven().Loss
		s.requireReportedDecrees(loss, lost)
		s.approveLoss(0, loss)
		s.verifyRecovery(len(lost))
		require.Empty(s.t, s.listOtherAlarms())
	})
}
