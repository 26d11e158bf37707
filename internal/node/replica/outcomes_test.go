package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestFormerPrimaryProvesAbsenceOnlyIfTheSealKeptAllItsEntries(t *testing.T) {
	for writeCount, expected := range map[int]model.Finding{0: model.FindingAbsent, 1: model.FindingNone} {
		r := newPrimary(t)
		request := r.newRequest(wire.OperationSet)
		for range writeCount {
			r.sendRequest(request)
		}
		record := newOpenRecord(model.RoleReader)
		record.Ballot++
		record.Sealed, record.Seals = true, []model.Seal{{Fence: record.Ballot}}
		r.ApplyRecord(record)
		r.syncLog()
		require.True(t, r.isServing())
		require.Equal(t, expected, r.askOutcome(request).Finding)
	}
}
