package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRepairsNameTheirNode(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.writeTable(20)
		s.damageSector(s.b, getFirstSector(s.getManifest().Files[0]), fault.ModeZero)
		require.Equal(s.t, map[string]int64{getName(s.b): 1}, s.runTask(wire.TaskScrub).RepairedByNode)
		require.EqualValues(s.t, 1, s.b.CountRepairedBlocks())
		require.Zero(s.t, s.a.CountRepairedBlocks())
	})
}
