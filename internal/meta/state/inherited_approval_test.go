package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestInheritedApprovalExcusesOnlyUncommittedEntriesOfItsBranch(t *testing.T) {
	position := model.Position{Ballot: 2, Decree: 20}
	approved := &model.Record{Seals: []model.Seal{{Position: position, Fence: 3, Time: 50, Approved: true, ApprovalTime: 50}}}
	proven := &model.Record{Seals: AppendSeal(approved, model.Seal{Position: position, Fence: 5, Time: 70})}
	approvedAgain := &model.Record{Seals: AppendSeal(approved, model.Seal{Position: position, Fence: 5, Time: 70, Approved: true, ApprovalTime: 70})}
	require.True(t, IsVoidedByLaterSeal(proven, approved, 4, 20))
	require.False(t, IsVoidedByLaterSeal(proven, approved, 4, 21), "decree 21 is committed")
	require.False(t, IsVoidedByLaterSeal(approvedAgain, approved, 4, 20), "the approvals differ")
	require.False(t, IsVoidedByLaterSeal(proven, &model.Record{Seals: []model.Seal{{Fence: 1, Time: 10}}}, 4, 20), "earlier lacks the approval")
}
