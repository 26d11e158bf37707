package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Only a logs the first attempt of a conditional write, whose retry then fails its condition. The seal that voids that attempt is
// lost with the metadata, b and c.
func TestRefusedWriteSurvivesAnApprovalAfterARebuild(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		earlier := s.writeKey()
		s.CutFromNodes(s.a.Address(), true, true)
		var write *sim.Call
		var gate *retryGate
		s.WithArguments(history.Arguments{Condition: history.IfAbsent}, func() {
			write, gate = s.startWrite(wire.OperationSet, s.newKey(0), longWriteTimeout, sim.ClientFate{})
		})
		decree := earlier.Response.Decree + 1
		s.waitUntil("a has prepared the write", func() bool { return s.a.GetReplica(0).GetPrepared() == decree })
		s.dropReplica(s.a)
		s.BreakStalledLinks()
		s.Heal()
		s.putKey(write.Key)
		require.Equal(s.t, wire.VerdictFails, s.finishWrite(write, gate).Verdict)

		s.killNodes(s.b, s.c)
		s.haltMetadata(restoreVariant{isWiped: true}, s.b, s.c)
		s.requireNeedsApproval(s.rebuildMetadata(s.b, s.c))
		loss := s.diagnosePartition(0).Loss
		require.LessOrEqual(s.t, loss.FirstDecree, decree)
		s.approveLoss(0, loss)
		s.waitForReader(s.a)
		s.requireValues(earlier)
		read := s.Get(write.Key)
		require.True(s.t, read.IsOK())
		knownbug.ExpectSymptom(s.t, 255, read.Value == write.Value, "the value of a refused write is read")
	})
}

// Three runs of b register, and lose power before they store a revision. The restored service knows only the first, which the
// disk no longer names.
func TestRebuildTakesAnIntactDiskWithoutARevisionForAnImage(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		write := s.writeKey()
		interceptMessages[*wire.Assignment](s, sim.Meta, s.b.Address(), sim.Drop, nil)
		var lengths []int
		for range 3 {
			run := s.GetState().GetNode(s.b.ID).Address.Run
			s.b.CutPower(fault.PowerCut{})
			s.b.Start()
			s.waitUntil("b has registered", func() bool { return s.GetState().GetNode(s.b.ID).Address.Run != run })
			s.waitForIdleDisks()
			lengths = append(lengths, s.GetLogLength())
		}
		s.b.CutPower(fault.PowerCut{})
		s.Run(observationPeriod)
		s.RollBack(lengths[0])
		s.restoreNetwork()
		s.ElectLeader()
		s.haltMetadata(restoreVariant{})
		result := s.rebuildMetadata()
		knownbug.ExpectSymptom(s.t, 256, len(result.Unproven) > 0, "a rebuild that hears only intact disks asks for an approval")
		s.requireNeedsApproval(result)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}
