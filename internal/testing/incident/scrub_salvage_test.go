package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestScrubCountsASalvagedBlockAsRepaired(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeTable(20)
		s.waitUntilRestorable(s.writeKey())
		file := s.getManifest().Files[0]
		s.damageBlock(file, 0)
		state := s.runTask(wire.TaskScrub)
		require.Zero(s.t, state.BlocksUnrepairable)
		require.EqualValues(s.t, len(s.getWriteSet()), state.BlocksRepaired)
		require.NotContains(s.t, s.getManifest().Files, file)
		s.requireValues(writes...)
	})
}
