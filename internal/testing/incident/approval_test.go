package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestIncident06WrittenOffNodesAreFencedAndQuarantined(t *testing.T) {
	// The written-off primary and backup either keep their roles, or restart without them.
	type variant struct {
		remove  shutdown
		restore func(*sim.Node)
	}
	variants := map[string]variant{
		"paused": {func(_ *scenario, nodes ...*sim.Node) {
			for _, node := range nodes {
				node.Pause()
			}
		}, (*sim.Node).Resume},
		"powered off": {(*scenario).cutPower, (*sim.Node).Start},
	}
	runVariants(t, sim.Options{Nodes: 4}, variants, func(s *scenario, v variant) {
		s.dropReplica(s.c)
		extraWrites := s.writeKeys(3)
		s.waitForIdleDisks()
		v.remove(s, s.a, s.b)
		s.startNodes(s.c)
		s.waitUntil("the partition is dead", func() bool { return s.GetPartitionState(0) == wire.StateDead })
		loss := s.diagnosePartition(0).Loss
		s.requireUnboundedLoss(loss, extraWrites[0].Response.Decree)
		s.approveLoss(0, loss)

		// No member was fenced, so the recovery waits out the isolation timeout. The backup returns during it.
		require.Nil(s.t, s.getServer())
		v.restore(s.b)
		s.waitForWriteSet(s.b, s.c)
		s.requireAbsent(extraWrites...)
		newWrite := s.putKey(extraWrites[0].Key)
		require.Equal(s.t, loss.LastDecree+1, newWrite.Response.Decree)

		// The primary returns after it, and clients reach it before the metadata service does.
		s.cutFromMeta(s.a)
		v.restore(s.a)
		s.requireRefusal(s.a, newWrite.Key)
		s.Heal()
		s.waitUntilHealthy()

		require.Equal(s.t, loss.BestCopy, *s.getLastSeal().RecoveryPoint)
		s.requireQuarantine(s.a, extraWrites...)
		s.requireQuarantine(s.b, extraWrites...)
		alarms := s.listAlarms()
		require.Len(s.t, alarms, 2)
		for index, name := range getNames(s.a, s.b) {
			require.Regexp(s.t, "^"+name+": .*an approved loss; the excess is in quarantine", alarms[index])
		}
		s.requireValues(newWrite)
		s.verifyHistory(len(extraWrites) - 1)
	})
}

// requireApprovalRefused requires that the approval of token fails with reason, and stores nothing.
func (s *scenario) requireApprovalRefused(partition model.PartitionID, token, reason string) {
	s.t.Helper()
	logLength := s.GetLogLength()
	_, err := s.Approve(partition, token)
	require.ErrorContains(s.t, err, reason)
	s.Run(quietPeriod)
	require.Equal(s.t, logLength, s.GetLogLength())
	require.Empty(s.t, s.GetLeader().GetHistory(partition).Approvals)
	require.Empty(s.t, s.listQuarantine())
}

func TestIncident07TokenOfAnotherPartitionIsRefused(t *testing.T) {
	runScript(t, sim.Options{Partitions: 2}, func(s *scenario) {
		// The two reports differ in nothing but the partition and the digest.
		for range initialWriteCount {
			s.putKey(s.newKey(1))
		}
		s.cutPower(s.a, s.b, s.c)
		s.startNodes(s.a)
		token := s.requireUnproven(s.b, s.c).Loss.Token
		require.Equal(s.t, recovery.VerdictUnproven, s.diagnosePartition(1).Verdict)

		s.requireApprovalRefused(1, token, "the token does not match")
		require.Equal(s.t, token, s.requireUnproven(s.b, s.c).Loss.Token)
		s.startNodes(s.b, s.c)
		s.verifyLosslessRecovery()
	})
}

func TestIncident07BetterCopyInvalidatesToken(t *testing.T) {
	runWithAndWithoutMarks(t, func(s *scenario, hasMarks bool) {
		s.dropReplica(s.c)
		write := s.writeKey()
		s.cutPower(s.a, s.b)
		s.startNodes(s.c)
		staleLoss := s.requireUnproven(s.a, s.b).Loss
		s.requireUnboundedLoss(staleLoss, write.Response.Decree)
		epoch := s.GetRecord(0).Epoch

		s.startNodes(s.b)
		betterLoss := s.requireUnproven(s.a).Loss
		s.requireUnboundedLoss(betterLoss, write.Response.Decree+1)
		require.Equal(s.t, epoch, s.GetRecord(0).Epoch)
		s.requireApprovalRefused(0, staleLoss.Token, "the token does not match")

		s.startNodes(s.a)
		s.waitUntilHealthy()
		if hasMarks {
			s.waitForHolderCount(2)
		}
		s.Run(quietPeriod)
		s.requireApprovalRefused(0, betterLoss.Token, "there is no loss to accept")
		s.verifyLosslessRecovery()
	})
}

func TestIncident07CopyThatArrivesDuringApprovalInvalidatesToken(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.dropReplica(s.c)
		s.writeKey()
		s.cutPower(s.a, s.b)
		s.startNodes(s.c)
		token := s.requireUnproven(s.a, s.b).Loss.Token

		// The approval's own diagnosis still matches the token. The better copy registers before the fence.
		survey := interceptMessages(s, sim.Meta, s.c.Address(), sim.Hold, func(fence *wire.Fence) bool { return fence.Survey != 0 })
		tool := s.startTool(token)
		s.waitUntil("the approval has asked for evidence", survey.hasMatched)
		s.startNodes(s.b)
		s.restoreNetwork()
		s.waitUntil("the tool has ended", func() bool { return tool.hasEnded })
		require.ErrorContains(s.t, tool.err, "the token does not match")
		require.NotEqual(s.t, token, s.requireUnproven(s.a).Loss.Token)

		s.startNodes(s.a)
		s.verifyLosslessRecovery()
	})
}

func TestIncident08ApprovalRestartsPartitionWithoutCopiesEmpty(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 6}, map[string]bool{"wiped": true, "decommissioned": false}, func(s *scenario, isWiped bool) {
		write := s.writeKey()
		s.cutPower(s.a, s.b, s.c)
		var unheard []*sim.Node
		for _, node := range []*sim.Node{s.a, s.b, s.c} {
			if isWiped {
				node.Wipe()
				s.startNodes(node)
			} else {
				s.decommissionNode(node)
				unheard = append(unheard, node)
			}
		}

		diagnosis := s.requireUnproven(unheard...)
		require.Contains(s.t, diagnosis.Reason, "an approval restarts the partition EMPTY")
		s.requireUnboundedLoss(diagnosis.Loss, 1)
		s.approveLoss(0, diagnosis.Loss)
		s.waitUntilHealthy()
		s.requireAbsent(write)
		require.Equal(s.t, diagnosis.Loss.LastDecree+1, s.writeKey().Response.Decree)
		s.verifyHistory(initialWriteCount + 1)
	})
}

func TestIncident31ApprovalResetsFloor(t *testing.T) {
	saveProgressOften := func(settings *config.Settings) { settings.ProgressInterval = time.Second }
	runScript(t, sim.Options{Configure: saveProgressOften}, func(s *scenario) {
		keptWrite := s.writeKey()
		s.dropReplica(s.c)
		lostWrites := s.writeKeys(3)
		floor := lostWrites[2].Response.Decree
		s.waitUntil("the committed point is saved", func() bool { return s.GetState().Partitions[0].Committed == floor })
		s.a.Wipe()
		s.b.Wipe()
		s.startNodes(s.a, s.b, s.c)

		loss := s.requireUnproven().Loss
		s.requireUnboundedLoss(loss, lostWrites[0].Response.Decree)
		require.Equal(s.t, floor, loss.CommittedThrough)
		s.approveLoss(0, loss)
		s.waitUntilHealthy()

		// Without a new write, every log still ends below the old floor at the next power cut.
		s.Run(2 * s.Config.Settings.ProgressInterval)
		s.cutPower(s.a, s.b, s.c)
		s.startNodes(s.a, s.b, s.c)
		s.waitUntilHealthy()
		s.requireSealAt(recovery.RuleTwoWitnesses, keptWrite)
		require.Len(s.t, s.GetLeader().GetHistory(0).Approvals, 1)
		s.verifyRecovery(len(lostWrites))
	})
}

func TestEmptyRestartWaitsForNoAbsentCopy(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Configure: func(settings *config.Settings) {
		settings.ReplaceLoneAfter, settings.ReplaceAfter = time.Minute, time.Hour
	}}, func(s *scenario) {
		s.cutPower(s.a, s.b, s.c)
		s.approveLoss(0, s.requireUnproven(s.a, s.b, s.c).Loss)
		s.Run(time.Second)
		s.writeKey()
	})
}

// The written-off primary and its backup still reach each other, so they acknowledge writes long after their leases have ended.
func TestLoneReaderAwaitsTheIsolationOfAWrittenOffPrimary(t *testing.T) {
	options := sim.Options{Configure: func(settings *config.Settings) { settings.IsolationTimeout = 12 * time.Second }}
	runScript(t, options, func(s *scenario) {
		s.dropReplica(s.c)
		s.Run(time.Second) // Without a leader, a primary whose mark holders are down or changing acknowledges no write, and the test needs one.
		s.cutFromMeta(s.a)
		s.cutFromMeta(s.b)
		s.startNodes(s.c)
		s.waitUntil("the partition is dead", func() bool { return s.GetPartitionState(0) == wire.StateDead })
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		require.True(s.t, s.Request(s.a.ID, wire.OperationSet, s.newKey(0)).IsOK(), "the old primary acknowledges a write after the approval")
		s.waitForReader(s.c)
		require.False(s.t, s.Request(s.a.ID, wire.OperationSet, s.newKey(0)).IsOK(), "the old primary acknowledges a write beside the reader")
	})
}
