package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The disk of a loses a write that b has marked and the outsider has not, so no client has its receipt.
func TestLateMarkOfAnUnacknowledgedWriteStopsNothing(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		acknowledged := s.writeKey()
		beforeWrite := s.waitForIdleDisks()
		s.cutPower(outsider)
		confirmations := interceptMessages(s, s.b.Address(), s.a.Address(), sim.Deliver, func(batch *wire.Replication) bool {
			return batch.Marks.Stored.Grant != 0
		})
		write := s.sendWrite(s.a)
		s.Run(20 * time.Millisecond)
		s.waitUntil("b has stored the mark", confirmations.hasMatched)
		require.False(s.t, write.IsOK())
		s.loseWritesSince(s.a, beforeWrite)
		s.cutPower(s.b, s.c)
		s.startNodes(s.a, outsider)
		s.waitForReader(s.a)
		s.requireSealAt(recovery.RuleRemoteMark, acknowledged)

		s.cutPower(outsider)
		s.ElectLeader()
		s.startNodes(s.b, s.c)
		s.requireNever(2*observationPeriod, "a stop", func() bool { return s.GetRecord(0).IsStopped() })
		require.True(s.t, slices.ContainsFunc(s.listAlarms(), s.a.HasMarkAlarm))
		s.requireValues(acknowledged)
	})
}

func TestLateMarksOfAWitnessAndItsHolderStopThePartition(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		s.LeaveFaultModel()
		s.writeKey()
		beforeWrite := s.waitForIdleDisks()
		write := s.writeKey()
		s.runLoad(2 * time.Duration(s.Config.Partitions) * loadInterval) // The outsider raises its own marks.
		s.loseWritesSince(s.a, beforeWrite)
		s.loseWritesSince(outsider, beforeWrite)
		s.cutPower(s.b, s.c)
		s.ElectLeader()
		s.startNodes(s.a, outsider)
		s.waitForReader(s.a)
		s.requireAbsent(write)

		s.startNodes(s.b)
		s.waitUntil("marks have stopped the partition", func() bool {
			return slices.ContainsFunc(s.GetRecord(0).Contradictions, func(found model.Contradiction) bool { return found.IsFromMarks })
		})
	})
}

// U3. The outsider is rolled back too, and has sent no mark since, so the evidence equals that of an unacknowledged write.
func TestRolledBackHolderWithoutAHigherMarkHidesOnlyAnUncommittedWrite(t *testing.T) {
	runVariants(t, markOptions, map[string]int{"last write": 1, "committed writes": 3}, func(s *scenario, writeCount int) {
		outsider := s.waitForOutsider()
		s.LeaveFaultModel()
		s.writeKey()
		beforeWrites := s.waitForIdleDisks()
		lost := s.writeKeys(writeCount)
		s.loseWritesSince(s.a, beforeWrites)
		s.loseWritesSince(outsider, beforeWrites)
		s.cutPower(s.b, s.c)
		s.ElectLeader()
		s.startNodes(s.a, outsider)
		s.waitForReader(s.a)
		s.requireAbsent(lost...)

		if s.startNodes(s.b); writeCount > 1 {
			s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
			s.Run(quietPeriod)
			s.requireReportedDecrees(s.diagnosePartition(0).Loss, lost)
		} else {
			s.requireNever(observationPeriod, "a stop", func() bool { return s.GetRecord(0).IsStopped() })
		}
		require.True(s.t, slices.ContainsFunc(s.listAlarms(), s.a.HasMarkAlarm))
	})
}

// U3. a and b are rolled back and hold each other's marks. A mark of b arrives before the seal, and that of a after it.
func TestMarksOfTwoWitnessesStopThePartitionAcrossTheSeal(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		s.LeaveFaultModel()
		s.writeKey()
		beforeWrite := s.waitForIdleDisks()
		lost := s.writeKey()
		delayedGrants := s.GetState().GetNode(s.a.ID).ListGrants(outsider.ID)
		s.loseWritesSince(s.a, beforeWrite)
		s.loseWritesSince(s.b, beforeWrite)
		s.cutPower(s.c, outsider)
		s.ElectLeader()
		interceptMessages(s, sim.Meta, outsider.Address(), sim.Deliver, func(sent *wire.Assignment) bool {
			sent.Marks.Queries = slices.DeleteFunc(sent.Marks.Queries, func(grant model.GrantID) bool { return slices.Contains(delayedGrants, grant) })
			return false
		})
		s.startNodes(outsider, s.a, s.b)
		s.waitUntil("the mark of b has arrived", func() bool { return slices.ContainsFunc(s.listAlarms(), s.b.HasMarkAlarm) })
		s.cutPower(outsider) // The seal awaits a live holder.
		s.waitForWriteSet(s.a, s.b)
		require.EqualValues(s.t, recovery.RuleRemoteMark, s.getLastSeal().Rule)
		s.requireAbsent(lost)

		s.restoreNetwork()
		s.ElectLeader()
		outsider.Start()
		s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
		s.Run(quietPeriod)
		require.True(s.t, s.diagnosePartition(0).Loss.HasReceipt(lost.Response.Ballot, lost.Response.Decree))
	})
}

// recoverFromImageOfA makes an image of a the lone reader. The image lacks the results of writeMore, and writes of the other partitions.
func (s *scenario) recoverFromImageOfA(outsider *sim.Node, writeMore func()) {
	s.LeaveFaultModel()
	s.writeKey()
	s.Run(fileCheckPeriod)
	image, restoreMark := s.a.Disk.Snapshot(), s.a.SnapshotMark()
	for partition := range model.PartitionID(s.Config.Partitions - 1) {
		s.putKey(s.newKey(partition + 1))
	}
	writeMore()
	s.a.Restore(image)
	restoreMark()
	s.cutPower(s.b, s.c, outsider)
	s.ElectLeader()
	s.startNodes(s.a)
	s.waitForReader(s.a)
}

func TestIntactMemberWithoutALaterEntryPreventsAStopByMarks(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		s.recoverFromImageOfA(outsider, func() {})
		s.b.Start()
		s.c.Start()
		s.requireNever(observationPeriod, "a stop", func() bool { return s.GetRecord(0).IsStopped() })
		require.True(s.t, slices.ContainsFunc(s.listAlarms(), s.a.HasMarkAlarm))
		s.ElectLeader()
		s.requireNever(observationPeriod, "a stop by the next leader", func() bool { return s.GetRecord(0).IsStopped() })
		s.writeKey()
	})
}

func TestIntactMemberWithoutALaterEntryEndsAStopByMarks(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		s.recoverFromImageOfA(outsider, func() {})
		s.startNodes(outsider)
		s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
		s.startNodes(s.b)
		s.waitUntil("the stop has ended", func() bool { return !s.GetRecord(0).IsStopped() })
		s.waitForWriteSet(s.a, s.b)
		s.writeKey()
		require.Empty(s.t, s.GetLeader().GetHistory(0).Approvals)
	})
}

func TestOnlyAnIntactMemberWithoutALaterEntryEndsAStopByMarks(t *testing.T) {
	// Each variant follows the acknowledgement of a write that the image lacks.
	variants := map[string]func(s *scenario, beforeWrite time.Duration){
		"a later entry": func(*scenario, time.Duration) {},
		"rolled back":   func(s *scenario, beforeWrite time.Duration) { s.loseWritesSince(s.b, beforeWrite) },
		"wiped":         func(s *scenario, _ time.Duration) { s.b.Wipe() },
	}
	runVariants(t, markOptions, variants, func(s *scenario, changeMember func(*scenario, time.Duration)) {
		outsider := s.waitForOutsider()
		s.recoverFromImageOfA(outsider, func() {
			beforeWrite := s.waitForIdleDisks()
			s.writeKey()
			changeMember(s, beforeWrite)
		})
		s.requireStopOutlastsB(outsider)
	})
}

func TestDroppedMemberEndsNoStopByMarks(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		s.recoverFromImageOfA(outsider, func() {
			s.dropReplica(s.b)
			s.writeKey()
		})
		s.requireStopOutlastsB(outsider)
	})
}

func (s *scenario) requireStopOutlastsB(outsider *sim.Node) {
	s.t.Helper()
	s.startNodes(outsider)
	s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
	// The second start finds a log that the seal has clipped.
	for range 2 {
		s.cutPower(s.b)
		s.b.Start()
		s.requireNever(observationPeriod, "the end of the stop", func() bool { return !s.GetRecord(0).IsStopped() })
	}
}

// The disk of a loses an unacknowledged write, and b has bad sectors in the same write. Only the outsider has their last marks.
func TestStopByMarksWithoutALostWrite(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		acknowledged := s.writeKey()
		beforeWrite := s.waitForIdleDisks()
		image := s.b.Disk.Snapshot()
		s.HoldCommits(true) // c stays in the write set, so no client gets a receipt.
		s.cutPower(s.c)
		isConfirmed := map[sim.Address]bool{}
		s.Filter = func(from, to sim.Address, message wire.Message) sim.Fate {
			if batch, isBatch := message.(*wire.Replication); isBatch && from == outsider.Address() && batch.Marks.Stored.Grant != 0 {
				isConfirmed[to] = true
			}
			return sim.Deliver
		}
		write := s.sendWrite(s.a)
		s.Run(20 * time.Millisecond)
		s.waitUntil("the outsider has stored both marks", func() bool { return isConfirmed[s.a.Address()] && isConfirmed[s.b.Address()] })
		require.False(s.t, write.IsOK())
		s.loseWritesSince(s.a, beforeWrite)
		s.cutPower(s.b, outsider)
		for file, offsets := range s.listChangedLogSectors(s.b, image) {
			for _, offset := range offsets {
				s.damageSector(s.b, fault.Sector{File: file, Offset: offset}, "zero")
			}
		}
		s.ElectLeader()
		s.HoldCommits(false)
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		s.requireValues(acknowledged)

		s.startNodes(outsider)
		isStopped := s.RunUntil(observationPeriod, func() bool { return s.GetRecord(0).IsStopped() })
		knownbug.ExpectSymptom(s.t, 4304, isStopped, "the partition stops, although it has every acknowledged write")
		s.restoreService()
		s.requireValues(acknowledged)
	})
}
