package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A second rebuild would omit the epoch that no node holds, and with it the approval under which c has served.
func TestApprovalNeedsANodeThatStoresTheRebuild(t *testing.T) {
	runScript(t, sim.Options{Nodes: 3}, func(s *scenario) {
		s.writeKey()
		s.c.Kill()
		s.waitForWriteSet(s.a, s.b)
		s.writeKey()
		s.loseMetadata()
		s.Filter = dropHoldRequests
		s.requireProvenRebuild()
		s.cutPower(s.a, s.b)
		s.Run(time.Minute)
		_, err := s.Approve(0, s.diagnosePartition(0).Loss.Token)
		require.ErrorContains(s.t, err, "no node has stored the last `meta rebuild`")

		s.Filter = nil
		s.a.Wipe()
		s.a.Start()
		require.Equal(s.t, 1, s.restoreService(s.b))
	})
}

func TestProvenRebuildKeepsTheApprovalOfAnUnconfirmedForcedOne(t *testing.T) {
	runScript(t, sim.Options{Nodes: 3}, func(s *scenario) {
		s.writeKey()
		s.c.Kill()
		s.waitForWriteSet(s.a, s.b)
		lost := s.writeKey()
		s.forceRebuildWithout(s.a, s.b)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.loseMetadata()
		s.requireProvenRebuild()
		require.Zero(s.t, s.restoreService())
		read := s.Request(s.GetRecord(0).FindServer().Node, wire.OperationGet, lost.Key)
		require.True(s.t, read.IsOK())
		require.Zero(s.t, read.Value)
	})
}

// No disk shows the approval, so a proven rebuild omits it.
func TestLoneReaderServesUnderNoApprovalThatNoDiskStores(t *testing.T) {
	runScript(t, sim.Options{Nodes: 3}, func(s *scenario) {
		s.writeKey()
		s.c.Kill()
		s.waitForWriteSet(s.a, s.b)
		lost := s.writeKey()
		s.cutPower(s.a, s.b)
		s.startWithoutSpace(s.c)
		s.Run(time.Minute)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(time.Minute)
		require.Contains(s.t, s.Request(s.c.ID, wire.OperationGet, lost.Key).Response.Detail, "confirm the metadata")
		s.provideSpace()
		s.Run(time.Minute)
		require.True(s.t, s.Request(s.c.ID, wire.OperationGet, lost.Key).IsOK())
	})
}

func dropHoldRequests(_, _ sim.Address, message wire.Message) sim.Fate {
	if _, isRequest := message.(*wire.HoldRequest); isRequest {
		return sim.Drop
	}
	return sim.Deliver
}
