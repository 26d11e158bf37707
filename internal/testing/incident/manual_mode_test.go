package incident

import (
	"bytes"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestManualModeLeavesDeadPartitionToTool(t *testing.T) {
	variants := map[string]bool{"open record": false, "sealed record": true}
	runVariants(t, sim.Options{Manual: true}, variants, func(s *scenario, isSealed bool) {
		write := s.writeKey()
		if isSealed {
			s.killNodes(s.b, s.c)
			s.waitForReader(s.a)
		}
		s.cutPower(s.a, s.b, s.c)
		s.requireStaysDead()
		s.startNodes(s.a, s.b, s.c)

		s.requireStaysDead()
		diagnosis := s.diagnosePartition(0)
		require.Equal(s.t, []any{recovery.VerdictProven, isSealed, getReceipt(write)}, []any{
			diagnosis.Verdict, diagnosis.Sealed, *diagnosis.RecoveryPoint,
		})
		require.Nil(s.t, diagnosis.Loss)
		s.requireStaysDead()

		result, err := s.Recover()
		require.NoError(s.t, err)
		require.Equal(s.t, []api.Recovered{{ID: 0, RecoveryPoint: getReceipt(write)}}, result.Recovered)
		require.Empty(s.t, result.Unrecovered)
		s.verifyLosslessRecovery()
	})
}

func TestManualModeFailsOverWithoutTool(t *testing.T) {
	runScript(t, sim.Options{Manual: true}, func(s *scenario) {
		s.cutPower(s.a)
		s.waitForWriteSet(s.b, s.c)
		write := s.writeKey()
		s.cutPower(s.b)
		s.waitForReader(s.c)
		s.requireValues(write)
		s.startNodes(s.a, s.b)
		s.verifyLosslessRecovery()
	})
}

// readDisks returns the content of every node's files.
func (s *scenario) readDisks() map[string][]byte {
	contents := make(map[string][]byte)
	for _, node := range s.Nodes {
		for _, sector := range s.listSectors(node, "") {
			if name := getName(node) + "/" + sector.File; contents[name] == nil {
				contents[name] = s.readFile(node, sector.File)
			}
		}
	}
	return contents
}

func TestDiagnoseChangesNothing(t *testing.T) {
	type variant struct {
		startedCount int
		verdict      string
	}
	variants := map[string]variant{
		"healthy": {0, recovery.VerdictProven}, "unproven": {1, recovery.VerdictUnproven}, "proven": {3, recovery.VerdictProven},
	}
	runVariants(t, sim.Options{Manual: true}, variants, func(s *scenario, v variant) {
		if v.startedCount > 0 {
			s.cutPower(s.Nodes...)
			s.requireStaysDead()
			s.startNodes(s.Nodes[:v.startedCount]...)
		}
		s.Run(s.Config.Settings.Lease) // Each node stores the newest revision with a later heartbeat.
		s.waitForIdleDisks()
		logLength, disks, state := s.GetLogLength(), s.readDisks(), s.GetPartitionState(0)
		requests := interceptMessages[*wire.Fence](s, sim.Meta, anyAddress, sim.Deliver, nil)

		require.Equal(s.t, v.verdict, s.diagnosePartition(0).Verdict)
		all, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.Diagnosis, error)) { leader.Diagnose(nil, done) })
		require.NoError(s.t, err)
		require.Len(s.t, all.Partitions, min(v.startedCount, 1))
		s.Run(observationPeriod)

		require.True(s.t, requests.hasMatched())
		for _, request := range requests.matches {
			require.Zero(s.t, request.Items[0].Ballot)
		}
		require.Equal(s.t, logLength, s.GetLogLength())
		require.Equal(s.t, state, s.GetPartitionState(0))
		require.True(s.t, maps.EqualFunc(disks, s.readDisks(), bytes.Equal), "a data file changed")
	})
}

func TestWrongTokenFencesNothing(t *testing.T) {
	runScript(t, sim.Options{Manual: true}, func(s *scenario) {
		s.cutPower(s.Nodes...)
		s.requireStaysDead()
		s.startNodes(s.a)
		promised := s.a.GetReplica(0).GetPromised()
		s.requireApprovalRefused(0, "p0-wrong", "the token does not match")
		require.Equal(s.t, promised, s.a.GetReplica(0).GetPromised())
	})
}

func TestIncident66RecoverReportsNoSuccessForAPrimaryThatIsOnlyPresumedAlive(t *testing.T) {
	runScript(t, sim.Options{Manual: true}, func(s *scenario) {
		s.cutPower(s.a, s.b, s.c)
		s.ElectLeader()
		result, err := s.Recover()
		require.NoError(s.t, err)
		require.Positive(s.t, result.InProgress+len(result.Unrecovered))
	})
}
