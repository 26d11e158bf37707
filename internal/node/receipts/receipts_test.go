package receipts

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestReceiptsOfACheckpointBoundTheirPreviousValues(t *testing.T) {
	builder := tableBuilder{omissions: make(map[uint64]int), previousSizeLimit: maxPreviousSize}
	for sequence := uint64(3); sequence > 0; sequence-- {
		id := model.WriteID{Writer: 1, Sequence: sequence}
		builder.addReceipt(model.Receipt{ID: id, Decree: model.Decree(sequence), Previous: strings.Repeat("v", model.MaxValueSize)})
	}
	require.Len(t, builder.Receipts, 2)
	require.Equal(t, model.Receipt{ID: model.WriteID{Writer: 1, Sequence: 2}}, builder.Receipts[1])
}
