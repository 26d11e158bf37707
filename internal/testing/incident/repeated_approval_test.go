package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestStoredApprovalIsNotRefusedBesideANewReport(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.writeTable(60)
		s.loseBlock(0)
		token := s.diagnosePartition(0).Loss.Token
		s.approveLostBlocks()
		result, err := s.Approve(0, token)
		require.NoError(s.t, err)
		require.False(s.t, result.HasNewReport)

		s.Run(2 * observationPeriod)
		s.loseBlock(3)
		report := s.diagnosePartition(0).Loss
		require.NotNil(s.t, report)
		result, err = s.Approve(0, token)
		require.NoError(s.t, err)
		require.True(s.t, result.HasNewReport)
		require.False(s.t, result.IsComplete())
		require.Len(s.t, s.GetLeader().GetHistory(0).Approvals, 1)
		require.Equal(s.t, report.Token, s.diagnosePartition(0).Loss.Token)
	})
}

// The first request times out while its entry is in the log, and another block changes the report before the repetition.
func TestProposedApprovalIsNotRefused(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.writeTable(60)
		s.loseBlock(0)
		token := s.diagnosePartition(0).Loss.Token
		var results []error
		startApproval := func() {
			s.GetLeader().Approve(0, token, "operator", func(_ api.Recovery, err error) { results = append(results, err) })
		}
		s.HoldCommits(true)
		startApproval()
		require.True(s.t, s.RunUntil(2*operation.StoreTimeout, func() bool { return len(results) == 1 }))
		s.loseBlock(3)
		startApproval()
		s.waitUntil("the repetition is answered", func() bool { return len(results) == 2 })
		for _, err := range results {
			require.ErrorIs(s.t, err, meta.ErrNotLeader, "only this error leaves the outcome open")
		}
		s.HoldCommits(false)
		s.waitUntil("the approval is stored", func() bool { return len(s.GetLeader().GetHistory(0).Approvals) == 1 })
	})
}
