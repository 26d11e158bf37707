package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// prepareWriteAfterApproval cuts the primary a off from the metadata service, and names it as gone. a prepares a write after the approval
// has fenced b and c, and is then killed. It returns the acknowledged writes.
func (s *scenario) prepareWriteAfterApproval() []*sim.Call {
	writes := s.writeKeys(3)
	s.Run(time.Second)
	s.Block(s.a.Address(), sim.Meta)
	s.Block(sim.Meta, s.a.Address())
	s.DeposeLeader(0)
	s.RollBack(0)
	s.ElectLeader()
	s.waitUntil("the service has halted", func() bool { return s.GetState().Rollback != "" })
	s.rebuildMetadata(s.a)
	s.waitUntil("the partition has a loss report", func() bool {
		diagnosis, err := s.Diagnose(0)
		return err == nil && diagnosis.Loss != nil
	})
	var voided *sim.Call
	var sendAfterApproval func()
	sendAfterApproval = func() {
		if s.GetRecord(0).LastSeal().Approved {
			voided = s.Send(s.a.ID, wire.OperationSet, writes[0].Key)
		} else {
			s.After(time.Millisecond, sendAfterApproval)
		}
	}
	sendAfterApproval()
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	require.Greater(s.t, s.a.GetReplica(0).GetPrepared(), s.GetRecord(0).LastSeal().Position.Decree)
	require.False(s.t, voided.IsOK())
	s.killNodes(s.a)
	s.Heal()
	return writes
}

func TestUnacknowledgedWriteOfAGonePrimaryStopsItsPartition(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		writes := s.prepareWriteAfterApproval()
		s.LeaveFaultModel() // The continuous checks permit no stop.
		s.startNodes(s.a)
		s.Run(time.Second)
		knownbug.ExpectSymptom(s.t, 510, s.GetRecord(0).IsStopped(), "an unacknowledged write needs a second approval")
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("the partition serves", func() bool { return s.Get(writes[0].Key).IsOK() })
		s.requireValues(writes...)
	})
}

func TestSecondRebuildReportsAnUnacknowledgedWriteOfAGonePrimary(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		writes := append(s.prepareWriteAfterApproval(), s.putKey(s.newKey(0)))
		s.LeaveFaultModel() // The continuous checks permit no stop.
		s.loseMetadata()
		s.rebuildMetadata()
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		knownbug.ExpectSymptom(s.t, 513, s.GetRecord(0).IsStopped(), "an unacknowledged write needs a second approval")
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("the partition serves", func() bool { return s.Get(writes[0].Key).IsOK() })
		s.requireValues(writes...)
	})
}

// a and b acknowledge one write under the replaced service, and lose power before either has logged its commit.
func TestUnloggedCommitAfterAnApprovalIsReported(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		original := s.rebuildWithoutTwoMembers()
		s.approveAndWrite(s.diagnosePartition(0).Loss)
		rebuilt := s.switchMetadata(original, s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		s.Run(quietPeriod)
		write := s.putKey(s.newKey(0))
		s.cutPower(s.a, s.b)
		s.switchMetadata(rebuilt, s.Nodes...)
		s.requireLaterWritesReported([]*sim.Call{write})
	})
}

// The approval gives up writes that only a and b have. They return after it.
func TestClocksThatJumpBackRepeatAnApproval(t *testing.T) {
	offsets := map[string]time.Duration{"correct clocks": 0, "clocks an hour behind": -time.Hour}
	runVariants(t, sim.Options{Nodes: 5}, offsets, func(s *scenario, offset time.Duration) {
		s.writeKeys(3)
		s.waitForIdleDisks()
		s.killNodes(s.c)
		s.waitForWriteSet(s.a, s.b)
		s.Run(quietPeriod)
		s.writeKeys(3)
		s.loseMetadata(s.a, s.b)
		s.LeaveFaultModel() // The continuous checks permit no stop.
		s.ShiftAllWallClocks(offset)
		s.rebuildMetadata(s.a, s.b)
		s.Run(time.Second)
		kept := s.approveAndWrite(s.diagnosePartition(0).Loss)
		s.startNodes(s.a, s.b)
		if s.Run(time.Second); offset != 0 {
			knownbug.ExpectSymptom(s.t, 511, s.GetRecord(0).IsStopped(), "writes that an approval has given up need a second approval")
			s.approveLoss(0, s.diagnosePartition(0).Loss)
		}
		s.waitUntil("the partition serves", func() bool { return s.Get(kept.Key).IsOK() })
		s.requireValues(kept)
	})
}

// The disk of b loses a whole registered run, which only the gone node has seen. a and c hold every write of partition 0.
func TestRunLostByOneLyingDiskStopsCompletePartitions(t *testing.T) {
	variants := map[string]bool{"power cut": false, "lying disk": true}
	runVariants(t, connectedNodes, variants, func(s *scenario, isLying bool) {
		writes := s.writeKeys(3)
		others := s.listNodesExcept(s.a, s.b, s.c)
		gone := others[slices.IndexFunc(others, func(node *sim.Node) bool {
			return slices.ContainsFunc(s.GetState().Partitions, func(partition metastate.Partition) bool {
				return partition.Record.FindCopy(node.ID) != nil && partition.Record.FindCopy(s.b.ID) != nil
			})
		})]
		s.Run(time.Second)
		s.killNodes(s.listNodesExcept(gone)...)
		s.Run(time.Second)
		startTime, cut := s.Now(), fault.PowerCut{}
		s.startNodes(s.b)
		if s.Run(5 * time.Second); isLying {
			cut.LoseSynced = s.Now() - startTime + time.Millisecond
		}
		s.b.CutPower(cut)
		s.LeaveFaultModel() // The continuous checks permit no stop.
		s.loseMetadata(gone)
		s.rebuildMetadata(gone)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.startNodes(gone)
		if s.Run(time.Second); isLying {
			knownbug.ExpectSymptom(s.t, 512, s.GetRecord(0).IsStopped(), "a partition with two intact members needs an approval")
			s.approveLoss(0, s.diagnosePartition(0).Loss)
		}
		s.waitUntil("the partition serves", func() bool { return s.Get(writes[0].Key).IsOK() })
		s.requireValues(writes...)
	})
}
