package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// pruneSealsBehindCheckpoints leaves a and b without the entries or the seals with which c could compare its log.
func (s *scenario) pruneSealsBehindCheckpoints() {
	s.t.Helper()
	for range 4 {
		s.writeTable(4)
		s.killNodes(s.a, s.b)
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
	}
}

func (s *scenario) isReceiptVoid(write *sim.Call) bool {
	index := triage.LossIndex{}
	index.AddProvenSeals(s.GetLeader().ListEvents(api.EventQuery{IncludesSeals: true}).Seals)
	risk := index.AssessKey(triage.KeyQuery{Key: api.Text(write.Key), Receipt: &api.Point{Ballot: write.Response.Ballot, Decree: write.Response.Decree}})
	return risk.AtRisk && risk.IsVoid
}

func TestLateCompleteCopyStopsThePartition(t *testing.T) {
	variants := map[string]bool{"in its log": false, "in its checkpoint": true}
	runVariants(t, withoutRemoteMarks, variants, func(s *scenario, isFlushed bool) {
		s.LeaveFaultModel()
		beforeWrites := s.waitForIdleDisks()
		lost := s.writeKeys(3)
		if isFlushed {
			s.runTask(wire.TaskCheckpoint)
			s.waitForIdleDisks()
		}
		s.loseWritesSince(s.a, beforeWrites)
		s.loseWritesSince(s.b, beforeWrites)
		s.cutPower(s.c)
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		s.pruneSealsBehindCheckpoints()
		require.False(s.t, s.GetRecord(0).IsVoid(model.Position{Ballot: lost[2].Response.Ballot, Decree: lost[2].Response.Decree}))
		require.True(s.t, s.isReceiptVoid(lost[0]))

		s.startNodes(s.c)
		s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
		s.waitForWriteSet(s.a, s.b, s.c)
		loss := s.requireUnproven().Loss
		require.Equal(s.t, lost[0].Response.Decree, loss.FirstDecree)
		require.GreaterOrEqual(s.t, loss.LastDecree, lost[2].Response.Decree)
		s.approveLoss(0, loss)
		s.requireValues(s.writeKey())
		require.Subset(s.t, s.exportKeys(s.listQuarantine()[0]), []string{lost[0].Key, lost[1].Key, lost[2].Key})
		require.Empty(s.t, s.GetRecord(0).MissedSeals)
	})
}

func TestLateStaleCopyStopsNothing(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		kept := s.writeKeys(3)
		s.dropReplica(s.c)
		s.pruneSealsBehindCheckpoints()
		require.Len(s.t, s.GetRecord(0).MissedSeals, 1)
		require.False(s.t, s.isReceiptVoid(kept[2]))
		s.startNodes(s.c)
		s.verifyLosslessRecovery()
		require.Empty(s.t, s.GetRecord(0).MissedSeals)
	})
}

// c does not know the write to be committed, so only the receipt tells it from a write in flight.
func TestReceiptShowsTheLossOfTheLastWrite(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.LeaveFaultModel()
		kept := s.writeKey()
		lost := s.cutPowerWithLostWrite(s.a, s.b)
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.requireAbsent(lost)
		require.Equal(s.t, []bool{false, true, false}, []bool{s.isReceiptVoid(kept), s.isReceiptVoid(lost), s.isReceiptVoid(s.writeKey())})
	})
}

// omitMissedSeals gives node its records as cluster version 4 has stored them, so that only the digests show what it has missed.
func (s *scenario) omitMissedSeals(node *sim.Node) {
	interceptMessages(s, sim.Meta, node.Address(), sim.Deliver, func(assignment *wire.Assignment) bool {
		for _, record := range assignment.Records {
			record.MissedSeals = nil
		}
		return false
	})
}

// runWithAndWithoutMissedSeals is runScript, once with omitMissedSeals for c.
func runWithAndWithoutMissedSeals(t *testing.T, options sim.Options, script func(*scenario)) {
	runVariants(t, options, map[string]bool{"current records": false, "records of version 4": true}, func(s *scenario, isOmitted bool) {
		if isOmitted {
			s.omitMissedSeals(s.c)
		}
		script(s)
	})
}
