package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestRepeatedRebuildRestoresWhatTheForcedOneHasMissed(t *testing.T) {
	type variant struct {
		isOfVersion4 bool
		forcedCount  int
	}
	for name, variant := range map[string]variant{"one forced rebuild": {false, 1}, "two forced rebuilds": {false, 2}, "version 4": {true, 1}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
				spares := s.listNodesExcept(s.a, s.b, s.c)
				writes := s.writeWithoutOtherNodes(1)
				require.NoError(s.t, s.SetSettings("recovery=manual", "replace_after=77m", "archive_retention=720h"))
				_, err := s.SetRebuild(api.RebuildChange{Paused: new(true)})
				require.NoError(s.t, err)
				s.decommissionNode(spares[0])
				s.Run(time.Second)
				events := s.GetState().Partitions[0].GetEvents()
				for range variant.forcedCount {
					s.forceRebuildWithout(s.a, s.b)
				}
				require.NoError(s.t, s.SetSettings("replace_after=88m", "sync_rate=777"))
				s.decommissionNode(spares[1])
				s.startNodes(s.a, s.b)

				if variant.isOfVersion4 {
					s.GetLeader().State.ForcedDefinition = nil // That version did not store it.
				}
				result := s.runRebuild(api.MetaRebuildRequest{})
				require.True(s.t, result.Proven)
				require.Subset(s.t, result.RestoredSettings, []string{"recovery=manual", "archive_retention=720h0m0s"})
				state, settings := s.GetState(), s.GetLeader().GetSettings().Values
				require.Equal(s.t, "manual", settings["recovery"])
				require.Equal(s.t, "720h0m0s", settings["archive_retention"])
				require.True(s.t, state.Policy.Paused)
				require.True(s.t, state.GetNode(spares[0].ID).Decommissioned)
				if !variant.isOfVersion4 {
					require.Equal(s.t, "1h28m0s", settings["replace_after"])
					require.Equal(s.t, "777", settings["sync_rate"])
					require.True(s.t, state.GetNode(spares[1].ID).Decommissioned)
					require.Subset(s.t, state.Partitions[0].GetEvents(), events)
				} else {
					require.Contains(s.t, result.RestoredSettings, "replace_after=1h17m0s")
				}
				_, err = s.Recover()
				require.NoError(s.t, err)
				s.waitUntil("the partition has a server", func() bool { return s.getServer() != nil })
				s.requireValues(writes...)
			})
		})
	}
}
