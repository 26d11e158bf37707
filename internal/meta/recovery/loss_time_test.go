package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestTimeWindowDoesNotStartAtAVoidEntry(t *testing.T) {
	decision := Decide(newReopenedRecord(4), 0, listEvidence(newLog(3, 9).withCheckpoint(2)))
	require.EqualValues(t, 5, decision.Loss.First)
	require.Equal(t, getEntryTime(2), decision.Loss.FromTime)
}

func TestUnprovenPartitionWithALostBlockWaitsForItsFormerCopy(t *testing.T) {
	decision := Decide(newRecord(), 0, listEvidence(newLog(0, 6).withCheckpoint(6).withLostBlocks(newLostBlock(1, 4))))
	require.Equal(t, VerdictUnproven, decision.GetVerdict())
	require.Equal(t, []model.NodeID{1, 2, 3}, decision.WaitingFor)
}
