package incident

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// undetectableRestores holds, by known bug, a script that leaves a and b serving without the last writeCount writes. Only the
// stopped c holds them.
var undetectableRestores = map[int]func(s *scenario, writeCount int) []*sim.Call{
	91: func(s *scenario, writeCount int) []*sim.Call {
		image, restoreMark := s.a.Disk.Snapshot(), s.a.SnapshotMark()
		writes := s.writeKeys(writeCount)
		s.cutPower(s.a, s.b, s.c)
		s.a.Restore(image)
		restoreMark()
		s.b.Wipe()
		return writes
	},
	92: func(s *scenario, writeCount int) []*sim.Call {
		trees := []fileTree{s.readTree(s.a), s.readTree(s.b)}
		writes := s.writeKeys(writeCount)
		s.cutPower(s.a, s.b, s.c)
		s.restoreFiles(s.a, "log", trees[0])
		s.restoreFiles(s.b, "log", trees[1])
		return writes
	},
}

// runUndetectableRestores calls check after each restore, once c has returned. The power fails right after the last
// receipt, and the metadata leader loses its memory with the nodes.
func runUndetectableRestores(t *testing.T, writeCount int, check func(s *scenario, row int, writes []*sim.Call)) {
	t.Parallel()
	for row, restore := range undetectableRestores {
		t.Run(fmt.Sprint(row), func(t *testing.T) {
			runScript(t, withCommitTracking, func(s *scenario) {
				s.LeaveFaultModel()
				s.Run(fileCheckPeriod)
				writes := restore(s, writeCount)
				s.ElectLeader()
				s.startNodes(s.a, s.b)
				s.waitForWriteSet(s.a, s.b)
				read := s.Get(writes[0].Key)
				knownbug.ExpectSymptom(t, row, read.IsOK() && read.Value == 0, "an acknowledged write reads as absent")
				s.startNodes(s.c)
				check(s, row, writes)
			})
		})
	}
}

func TestUndetectableRestoreServesOnlyUntilACompleteCopyReturns(t *testing.T) {
	runUndetectableRestores(t, 3, func(s *scenario, _ int, writes []*sim.Call) {
		s.requireReportedDecrees(s.requireStopped(writes), writes)
	})
}

func TestUndetectableRestoreOfOnlyTheLastWriteQuarantinesIt(t *testing.T) {
	runUndetectableRestores(t, 1, func(s *scenario, row int, writes []*sim.Call) {
		s.waitForWriteSet(s.a, s.b, s.c)
		s.Run(observationPeriod)
		knownbug.ExpectSymptom(s.t, row, !s.GetRecord(0).IsStopped(), "no log knows the write to be committed, so the partition serves on")
		s.requireQuarantine(s.c, writes...)
		require.Empty(s.t, s.GetLeader().GetHistory(0).Approvals)
	})
}
