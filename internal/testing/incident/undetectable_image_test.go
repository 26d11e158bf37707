package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// undetectableRestores holds, by name, a script of the fault model's case U3. It leaves a and b without the last writeCount
// writes. Only the stopped c holds them.
var undetectableRestores = map[string]func(s *scenario, writeCount int) []*sim.Call{
	"image with memory": func(s *scenario, writeCount int) []*sim.Call {
		image, restoreMark := s.a.Disk.Snapshot(), s.a.SnapshotMark()
		writes := s.writeKeys(writeCount)
		s.cutPower(s.a, s.b, s.c)
		s.a.Restore(image)
		restoreMark()
		s.b.Wipe()
		return writes
	},
	"two earlier logs": func(s *scenario, writeCount int) []*sim.Call {
		trees := []fileTree{s.readTree(s.a), s.readTree(s.b)}
		writes := s.writeKeys(writeCount)
		s.cutPower(s.a, s.b, s.c)
		s.restoreFiles(s.a, "log", trees[0])
		s.restoreFiles(s.b, "log", trees[1])
		return writes
	},
}

// runUndetectableRestores calls check after each restore. The power of every node fails right after the last receipt, and the
// metadata leader loses its memory with them.
func runUndetectableRestores(t *testing.T, options sim.Options, writeCount int, check func(s *scenario, writes []*sim.Call)) {
	runVariants(t, options, undetectableRestores, func(s *scenario, restore func(*scenario, int) []*sim.Call) {
		s.LeaveFaultModel()
		s.Run(fileCheckPeriod)
		writes := restore(s, writeCount)
		for _, node := range s.Nodes {
			if node.IsRunning() {
				s.cutPower(node)
			}
		}
		s.ElectLeader()
		check(s, writes)
	})
}

// serveWithoutWrite starts a and b, whose evidence equals that of a failure before write.
func (s *scenario) serveWithoutWrite(write *sim.Call) {
	s.t.Helper()
	s.startNodes(s.a, s.b)
	s.waitForWriteSet(s.a, s.b)
	s.requireAbsent(write)
}

func (s *scenario) findOutsider() *sim.Node {
	return s.Nodes[slices.IndexFunc(s.Nodes, func(node *sim.Node) bool { return node != s.a && node != s.b && node != s.c })]
}

func TestUndetectableRestoreServesOnlyUntilACompleteCopyReturns(t *testing.T) {
	runUndetectableRestores(t, withCommitTracking, 3, func(s *scenario, writes []*sim.Call) {
		s.serveWithoutWrite(writes[0])
		s.startNodes(s.c)
		s.requireReportedDecrees(s.requireStopped(writes), writes)
	})
}

func TestUndetectableRestoreOfOnlyTheLastWriteQuarantinesIt(t *testing.T) {
	runUndetectableRestores(t, withCommitTracking, 1, func(s *scenario, writes []*sim.Call) {
		s.serveWithoutWrite(writes[0])
		s.startNodes(s.c)
		s.waitForWriteSet(s.a, s.b, s.c)
		s.Run(observationPeriod)
		require.False(s.t, s.GetRecord(0).IsStopped(), "without marks, the write equals one that was in flight")
		s.requireQuarantine(s.c, writes...)
		require.Empty(s.t, s.GetLeader().GetHistory(0).Approvals)
	})
}

func TestReachableMarkDisqualifiesEveryRestoredWitness(t *testing.T) {
	runUndetectableRestores(t, markOptions, 1, func(s *scenario, writes []*sim.Call) {
		outsider := s.findOutsider()
		s.startNodes(outsider)
		s.requireStaysDead()
		// The holder answers after the witnesses have.
		answers := interceptMessages(s, outsider.Address(), sim.Meta, sim.Drop, func(sent *wire.Heartbeat) bool {
			return len(sent.Marks.Answers) > 0
		})
		s.After(150*time.Millisecond, func() { answers.fate = sim.Deliver })
		hasSeal := s.watchForSeal()
		s.startNodes(s.a, s.b)
		s.requireNever(3*time.Second, "a seal", hasSeal)
		require.Contains(s.t, s.requireUnproven(s.c).Reason, "ends below its remote mark")

		s.startNodes(s.c)
		s.waitForWriteSet(s.a, s.b, s.c)
		s.requireValues(writes...)
	})
}

func TestMarkThatReturnsAfterTheSealStopsThePartition(t *testing.T) {
	runUndetectableRestores(t, markOptions, 1, func(s *scenario, writes []*sim.Call) {
		s.serveWithoutWrite(writes[0])
		// The proof outlasts further seals, runs and leaders.
		for range metastate.MaxMarkedRunCount + 1 {
			s.writeKey()
			s.waitUntil("a has a holder", func() bool { return s.isHolder(s.b, s.a) })
			s.stopNodes(s.a, s.b)
			s.startNodes(s.a, s.b)
			s.waitForWriteSet(s.a, s.b)
		}
		later := s.writeKey()
		s.ElectLeader()

		s.startNodes(s.findOutsider())
		s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
		s.Run(quietPeriod)
		require.Equal(s.t, wire.RouteUnavailable, s.GetRoute(0).State)
		require.False(s.t, s.Request(s.getServer().ID, wire.OperationGet, writes[0].Key).IsOK())
		loss := s.diagnosePartition(0).Loss
		require.True(s.t, loss.HasReceipt(writes[0].Response.Ballot, writes[0].Response.Decree))
		require.False(s.t, loss.HasReceipt(writes[0].Response.Ballot, writes[0].Response.Decree-1))
		require.False(s.t, loss.HasReceipt(later.Response.Ballot, later.Response.Decree))
		sentAt, answeredAt := writes[0].GetWallTimes()
		require.False(s.t, answeredAt.Before(loss.FromTime) || sentAt.After(loss.ToTime))

		s.approveLoss(0, loss)
		s.ElectLeader()
		s.startNodes(s.c)
		s.requireNever(2*observationPeriod, "a second stop", func() bool { return s.GetRecord(0).IsStopped() })
		s.requireValues(later)
	})
}

func TestApprovalOfAReturnedCopyCoversNoLaterMark(t *testing.T) {
	runUndetectableRestores(t, markOptions, 3, func(s *scenario, writes []*sim.Call) {
		s.serveWithoutWrite(writes[0])
		interceptMessages(s, sim.Meta, s.c.Address(), sim.Deliver, func(sent *wire.Assignment) bool {
			sent.Marks.Queries = nil
			return false
		})
		s.startNodes(s.c)
		approved := s.requireStopped(writes)
		s.approveLoss(0, approved)
		s.startNodes(s.findOutsider())
		s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
		s.Run(quietPeriod)
		require.Greater(s.t, s.diagnosePartition(0).Loss.LastDecree, approved.LastDecree)
	})
}
