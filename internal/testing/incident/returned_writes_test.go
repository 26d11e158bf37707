package incident

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// requireKeysListed requires that `diagnose --keys --since` finds the key of each of writes in a report, without its receipt.
func (s *scenario) requireKeysListed(writes []*sim.Call, since time.Time) {
	s.t.Helper()
	index := triage.NewLossIndex(&api.Diagnosis{}, s.GetLeader().ListEvents(api.EventQuery{Since: since}).Approvals)
	for _, write := range writes {
		risk := index.AssessKey(triage.KeyQuery{Key: api.Text(write.Key)})
		require.Equal(s.t, triage.MatchKey, risk.Match)
		require.True(s.t, risk.ToTime.After(since))
	}
	require.NotContains(s.t, strings.Join(s.listAlarms(), "\n"), "have yet to be added")
}

func TestWritesOfReplacedMembersAfterAnApprovalGetAReport(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		rebuilt, lost := s.forkAfterApproval(true)
		s.switchMetadata(rebuilt, s.listNodesExcept(s.a, s.b)...)
		since := s.GetLeader().GetHistory(0).Approvals[0].Time.Add(time.Second)
		require.Empty(s.t, s.GetLeader().ListEvents(api.EventQuery{Since: since}).Approvals)
		s.requireReturnWithoutAStop(lost, s.a, s.b)
		s.requireKeysListed(lost, since)
	})
}

func TestWritesOfACopyThatReturnsAfterAForcedRebuildGetAReport(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		kept := s.writeKey()
		s.dropReplica(s.c)
		lost := s.writeKeys(3)
		s.approveAndWrite(s.rebuildWithout(s.a, s.b))
		s.requireReturnWithoutAStop(lost, s.a, s.b)
		s.requireKeysListed(lost, time.Time{})
		require.NotContains(s.t, s.GetLeader().GetHistory(0).Approvals[0].Loss.Keys, api.Text(kept.Key))
	})
}
