package node

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestLimitedEvidenceCoversTheKeysOfEveryLostBlock(t *testing.T) {
	blocks := make([]model.LostBlock, 10_000)
	for index := range blocks {
		key := bytes.Repeat([]byte{byte(index), 0xff}, model.MaxKeySize/2)
		blocks[index] = model.LostBlock{Block: int64(index), Keys: model.KeyRange{Start: key, End: key}}
	}
	evidence := []model.Evidence{{LostBlocks: blocks}, {LostBlocks: blocks[:1]}}
	limitEvidenceSize(evidence)
	require.LessOrEqual(t, sumEvidenceSizes(evidence), maxEvidenceSize)
	require.Equal(t, blocks[:1], evidence[1].LostBlocks)
	require.Len(t, evidence[0].LostBlocks, len(blocks))
	for index, block := range evidence[0].LostBlocks {
		require.Len(t, blocks[index].Keys.End, model.MaxKeySize)
		require.True(t, block.Keys.Contains(blocks[index].Keys.End), "block %d", index)
	}
}
