package incident

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// approvedLoss is a report as the operator saw it.
type approvedLoss struct {
	partition model.PartitionID
	loss      *api.Loss
	// callCount is the number of client calls that the approval may cover.
	callCount int
}

// isLossApproved reports whether an approval covers the acknowledged write.
func (s *scenario) isLossApproved(write *sim.Call) bool {
	index := slices.Index(s.ListCalls(), write)
	return slices.ContainsFunc(s.approvedLosses, func(approved approvedLoss) bool {
		return approved.partition == write.Partition && index < approved.callCount &&
			approved.loss.HasReceipt(write.Response.Ballot, write.Response.Decree)
	})
}

// extendApprovals lets the earlier approvals cover the calls so far, for a script in which unheard nodes have continued (U4).
func (s *scenario) extendApprovals() {
	for index := range s.approvedLosses {
		s.approvedLosses[index].callCount = len(s.ListCalls())
	}
}

// requireNoUnreportedLoss reads each written key from every node that believes that it serves the key. An answer must be the last
// acknowledged value, unless an approved report has that write's receipt.
// It returns the keys that no node has answered.
func (s *scenario) requireNoUnreportedLoss() (unreadKeys []string) {
	s.t.Helper()
	if s.isForkHidden {
		return nil
	}
	isChecked := make(map[string]bool)
	for _, write := range slices.Backward(s.ListCalls()) {
		if write.Operation != wire.OperationSet || !write.IsOK() || write.Response.Verdict != wire.VerdictHolds || isChecked[write.Key] {
			continue
		}
		if isChecked[write.Key] = true; s.isLossApproved(write) {
			continue
		}
		isRead := false
		for _, node := range s.Nodes {
			if r := node.GetReplica(write.Partition); r != nil && r.GetRole().IsServer() {
				role := r.GetRole()
				read := s.Request(node.ID, wire.OperationGet, write.Key)
				if !read.IsOK() && r.GetRole() != role { // A lone reader that becomes the primary refuses its pending reads.
					read = s.Request(node.ID, wire.OperationGet, write.Key)
				}
				require.False(s.t, read.IsOK() && read.Value != write.Value, "%s serves partition %d without the write %+v, which no approval covers",
					getName(node), write.Partition, getReceipt(write))
				isRead = isRead || read.IsOK()
			}
		}
		if !isRead {
			unreadKeys = append(unreadKeys, write.Key)
		}
	}
	return unreadKeys
}

// requireProvenRebuild runs `meta rebuild` without --force.
func (s *scenario) requireProvenRebuild(gone ...*sim.Node) {
	s.t.Helper()
	result, err := s.RebuildMeta(getNames(gone...)...)
	require.NoError(s.t, err)
	require.True(s.t, result.Proven)
}

// requireForcedRebuild requires that `meta rebuild` needs --force, and that every partition then awaits an approval.
func (s *scenario) requireForcedRebuild(gone ...*sim.Node) {
	s.t.Helper()
	_, err := s.RebuildMeta(getNames(gone...)...)
	require.ErrorIs(s.t, err, api.ErrNoProof)
	require.False(s.t, s.rebuildMetadata(gone...).Proven)
	s.Run(time.Second)
	for partition := range model.PartitionID(s.Config.Partitions) {
		require.NotNil(s.t, s.diagnosePartition(partition).Loss, "partition %d has no loss report", partition)
	}
}

// repeatRebuild starts every node, and runs `meta rebuild` without --force if a partition still awaits the approval of a forced one.
func (s *scenario) repeatRebuild() {
	s.t.Helper()
	s.Run(time.Second)
	for _, node := range s.Nodes {
		node.Start()
	}
	if s.Run(2 * time.Second); s.GetState().HasSuspendedPartition() {
		if _, err := s.RebuildMeta(); err != nil {
			require.ErrorIs(s.t, err, api.ErrNoProof)
		}
	}
}

// restoreService is an operator who starts every node except absent, rebuilds a halted service and approves each report, until every
// partition serves. It requires no unreported loss before each of those steps and after the last, and returns the number of approvals.
func (s *scenario) restoreService(absent ...*sim.Node) (approvalCount int) {
	s.t.Helper()
	const maxRoundCount = 6
	for range maxRoundCount {
		for _, node := range s.listNodesExcept(absent...) {
			node.Start()
		}
		s.Run(observationPeriod)
		s.isForkHidden = s.isForkHidden && (len(absent) > 0 || s.IsHalted())
		s.requireNoUnreportedLoss()
		if s.IsHalted() {
			s.rebuildMetadata(absent...)
			continue
		}
		earlierCount := approvalCount
		for partition := range model.PartitionID(s.Config.Partitions) {
			if loss := s.diagnosePartition(partition).Loss; loss != nil {
				s.approveLoss(partition, loss)
				approvalCount++
			}
		}
		if approvalCount == earlierCount && s.isServing(absent) {
			require.Empty(s.t, s.requireNoUnreportedLoss(), "keys that the restored service cannot read")
			return approvalCount
		}
		s.RunUntil(2*s.Config.Settings.IsolationTimeout, func() bool { return s.isServing(absent) })
	}
	require.FailNow(s.t, "the operator cannot restore the service", "partitions %+v, alarms %q", s.GetLeader().GetStatus().Partitions, s.listAlarms())
	return approvalCount
}

// isServing reports whether every node except absent has a lease, and every partition a server.
func (s *scenario) isServing(absent []*sim.Node) bool {
	for partition := range model.PartitionID(s.Config.Partitions) {
		record := s.GetRecord(partition)
		server := record.FindServer()
		if server == nil || record.IsStopped() {
			return false
		}
		if r := s.Nodes[server.Node].GetReplica(partition); r == nil || !r.GetRole().IsServer() || r.GetRecord().Epoch != record.Epoch {
			return false
		}
	}
	return !slices.ContainsFunc(s.Nodes, func(node *sim.Node) bool { return !node.HasLease() && !slices.Contains(absent, node) })
}
