package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// approveBlockBeforeArchive leaves the leader with an answer that it has read from an empty archive while a serves.
func (s *scenario) approveBlockBeforeArchive() {
	s.t.Helper()
	require.NoError(s.t, s.SetSettings("archive=none"))
	s.Run(observationPeriod)
	s.writeTable(40)
	s.damageBlock(s.getManifest().Files[0], 0)
	require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
	require.NoError(s.t, s.SetSettings("archive="+string(sim.ArchiveURL)))
	s.Run(observationPeriod)
	s.approveLostBlocks()
}

func (s *scenario) archiveNewWrite() *sim.Call {
	s.t.Helper()
	write := s.writeKey()
	require.NoError(s.t, s.SyncArchive())
	s.waitUntilRestorable(write)
	return write
}

// requireNoApprovalWithout requires that an approval of the present report is not stored, and that write survives the next one.
func (s *scenario) requireNoApprovalWithout(write *sim.Call) {
	s.t.Helper()
	approvalCount := len(s.GetLeader().GetHistory(0).Approvals)
	_, err := s.Approve(0, s.diagnosePartition(0).Loss.Token)
	require.Error(s.t, err)
	require.Len(s.t, s.GetLeader().GetHistory(0).Approvals, approvalCount)
	s.Store.Filter = nil
	s.killNodes(s.Nodes...)
	s.startNodes(s.Nodes...)
	s.approveFromArchive(write)
	s.waitUntilHealthy()
	s.requireValues(write)
}

var unreadArchiveVariants = map[string]func(*scenario){
	"no live node": func(*scenario) {},
	"store hangs": func(s *scenario) {
		s.setStoreFate(sim.StoreIsSlow, time.Hour, isStoreRead)
		s.startNodes(s.Nodes...)
	},
}

func TestArchiveAnswerOfAServedPartitionEndsWithItsServer(t *testing.T) {
	runVariants(t, donorOptions, unreadArchiveVariants, func(s *scenario, preventReads func(*scenario)) {
		s.approveBlockBeforeArchive()
		write := s.archiveNewWrite()
		s.wipeReplicas()
		preventReads(s)
		s.requireStaysDead()
		require.Contains(s.t, s.diagnosePartition(0).Reason, "the archive has NOT been read yet")
		s.requireNoApprovalWithout(write)
	})
}

func TestApprovalAwaitsANewArchiveAnswerAfterAnIsolatedPrimary(t *testing.T) {
	options := sim.Options{Nodes: 4, Configure: func(settings *config.Settings) {
		configureDonor(settings)
		settings.IsolationTimeout = 30 * time.Second
	}}
	runScript(t, options, func(s *scenario) {
		s.writeArchivedHistory()
		for _, node := range []*sim.Node{s.a, s.b, s.c} {
			s.cutFromMeta(node)
		}
		s.Run(2 * s.Config.Settings.Lease)
		for range 8 { // Each repeated answer has twice the lifetime.
			require.NotContains(s.t, s.diagnosePartition(0).Reason, "NOT")
		}
		write := s.sendWrite(s.a)
		s.waitForAcknowledgements([]*sim.Call{write})
		s.waitUntilRestorable(write)
		s.wipeReplicas()
		s.killNodes(s.listNodesExcept(s.a, s.b, s.c)...)
		s.Heal()
		s.requireStaysDead()
		s.requireNoApprovalWithout(write)
	})
}
