package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRebuildRefusesRecordsWithOtherNodeIDs(t *testing.T) {
	definition := &model.Definition{Origin: 5, NodeNames: []string{"n0", "n1", "n2"}}
	checkNames := func(names ...string) error {
		dump := &wire.RecordDump{Records: []*model.Record{{}}, Definition: &model.Definition{Origin: 5, NodeNames: names}}
		return checkDumps(definition, []*wire.RecordDump{dump, nil, nil})
	}
	require.NoError(t, checkNames("n0", "n1"))
	require.ErrorContains(t, checkNames("n0", "n2"), "other node IDs")
}
