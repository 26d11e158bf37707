package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestArchiveDoesNotReplaceACopyOfARebuiltRecord(t *testing.T) {
	record := &model.Record{
		Rebuilt: true, Seals: []model.Seal{{}}, WriteSet: []model.Member{{Node: 0}, {Node: 1}}, Copies: []model.Copy{{Node: 0}, {Node: 1}, {Node: 2}},
	}
	evidence := []model.Evidence{{Member: record.WriteSet[0]}, {Member: record.WriteSet[1]}, {Member: model.Member{Node: model.ArchiveNode}}}
	require.Equal(t, ProblemMissingCopy, Decide(record, 0, evidence).Problem)
}
