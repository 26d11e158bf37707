package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestDiskWithoutADefinitionHasTheOriginOfItsGrant(t *testing.T) {
	const grantedRun = 7
	definition := &model.Definition{NodeNames: []string{"a", "b"}, Origin: 5}
	records := []*model.Record{{Copies: []model.Copy{{Node: 0}, {Node: 1, Run: grantedRun}}}}
	dumps := []*wire.RecordDump{{Definition: definition, Records: records}, {Records: records, Runs: []model.RunID{0, grantedRun}}}
	require.NoError(t, checkDumps(definition, dumps))
	dumps[1].Runs = []model.RunID{0, grantedRun + 1}
	require.ErrorContains(t, checkDumps(definition, dumps), "different bootstraps")
}
