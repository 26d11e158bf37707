package incident

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (s *scenario) diagnosePartition(partition model.PartitionID) api.PartitionDiagnosis {
	s.t.Helper()
	diagnosis, err := s.Diagnose(partition)
	require.NoError(s.t, err)
	return diagnosis
}

// requireUnproven requires that the partition stays dead, with the verdict unproven and exactly the nodes
// waitingFor named as the remedy.
func (s *scenario) requireUnproven(waitingFor ...*sim.Node) api.PartitionDiagnosis {
	s.t.Helper()
	s.requireStaysDead()
	diagnosis := s.diagnosePartition(0)
	require.Equal(s.t, recovery.VerdictUnproven, diagnosis.Verdict, diagnosis.Reason)
	require.Nil(s.t, diagnosis.RecoveryPoint)
	require.ElementsMatch(s.t, getNames(waitingFor...), diagnosis.WaitingFor)
	return diagnosis
}

// requireLossRange requires that loss keeps every decree before first, and ends at last for the reason source.
func (s *scenario) requireLossRange(loss *api.Loss, first, last model.Decree, source string) {
	s.t.Helper()
	require.NotNil(s.t, loss)
	require.Equal(s.t, []any{first - 1, first, last, source}, []any{
		loss.BestCopy.Decree, loss.FirstDecree, loss.LastDecree, loss.LastDecreeSource,
	})
}

// requireUnboundedLoss requires a loss from the decree first to the decree limit.
func (s *scenario) requireUnboundedLoss(loss *api.Loss, first model.Decree) {
	s.t.Helper()
	s.requireLossRange(loss, first, s.GetRecord(0).DecreeLimit, recovery.SourceDecreeLimit)
}

func (s *scenario) findSurvivor(survivors []api.Survivor, node *sim.Node) api.Survivor {
	s.t.Helper()
	index := slices.IndexFunc(survivors, func(survivor api.Survivor) bool { return survivor.Node == getName(node) })
	require.GreaterOrEqual(s.t, index, 0, "%s is not among the survivors %+v", getName(node), survivors)
	return survivors[index]
}

// approveLoss approves loss, and requires that the history records it.
func (s *scenario) approveLoss(partition model.PartitionID, loss *api.Loss) {
	s.t.Helper()
	_, err := s.Approve(partition, loss.Token)
	require.NoError(s.t, err)
	s.approvedLosses = append(s.approvedLosses, approvedLoss{partition, loss, len(s.ListCalls())})
	approvals := s.GetLeader().GetHistory(partition).Approvals
	require.NotEmpty(s.t, approvals)
	require.Equal(s.t, loss.Token, approvals[len(approvals)-1].Loss.Token)
	require.Equal(s.t, "operator", approvals[len(approvals)-1].Operator)
}

// getLastSeal returns the newest seal that `salvor history` shows.
func (s *scenario) getLastSeal() api.Event {
	s.t.Helper()
	s.waitUntil("the leader has applied the log", func() bool { return s.GetLeader().GetState().Applied == s.GetState().Applied })
	seals := s.GetLeader().GetHistory(0).Seals
	require.NotEmpty(s.t, seals)
	return seals[len(seals)-1]
}

// requireSealAt requires that the newest seal is proven by rule, and ends the history with write.
func (s *scenario) requireSealAt(rule recovery.Rule, write *sim.Call) api.Event {
	s.t.Helper()
	seal := s.getLastSeal()
	require.Equal(s.t, []any{"seal", string(rule), getReceipt(write)}, []any{seal.Kind, seal.Rule, *seal.RecoveryPoint})
	return seal
}

func getReceipt(write *sim.Call) api.Point {
	return api.Point{Ballot: write.Response.Ballot, Decree: write.Response.Decree}
}

// listAlarms returns the alarms of `salvor status` after every live node's next heartbeat.
func (s *scenario) listAlarms() []string {
	s.Run(s.Config.Settings.Lease / 3)
	return s.GetLeader().GetStatus().Alarms
}

func (s *scenario) runTask(kind wire.TaskKind) api.TaskState {
	s.t.Helper()
	state, err := s.RunTask(kind)
	require.NoError(s.t, err)
	require.Empty(s.t, state.Errors)
	return state
}

func (s *scenario) listQuarantine() []api.QuarantineItem {
	s.t.Helper()
	list, err := sim.RunCommand(s.Cluster, (*meta.Leader).ListQuarantine)
	require.NoError(s.t, err)
	return list.Items
}

func (s *scenario) exportFirstPage(item api.QuarantineItem) api.QuarantinePage {
	s.t.Helper()
	page, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.QuarantinePage, error)) {
		leader.ExportQuarantine(item.Node, item.Name, nil, done)
	})
	require.NoError(s.t, err)
	return page
}

// requireQuarantine requires that the export of node's quarantine holds exactly the keys of writes.
func (s *scenario) requireQuarantine(node *sim.Node, writes ...*sim.Call) {
	s.t.Helper()
	var expected, exported []string
	for _, write := range writes {
		expected = append(expected, write.Key)
	}
	for _, item := range s.listQuarantine() {
		if item.Node != getName(node) {
			continue
		}
		page := s.exportFirstPage(item)
		require.Empty(s.t, page.Cursor)
		for _, write := range page.Writes {
			exported = append(exported, string(write.Key))
		}
	}
	require.ElementsMatch(s.t, expected, exported, "quarantine of %s", getName(node))
}

func (s *scenario) decommissionNode(node *sim.Node) {
	s.t.Helper()
	_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
		leader.Decommission(getNames(node), func(err error) { done(struct{}{}, err) })
	})
	require.NoError(s.t, err)
}
