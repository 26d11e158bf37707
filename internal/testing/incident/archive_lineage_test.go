package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestVerifyFindsADamagedLineageAndASyncReplacesIt(t *testing.T) {
	variants := map[string]func(*scenario, string){
		"corrupt": func(s *scenario, name string) { s.CorruptObject(name) },
		"missing": func(s *scenario, name string) { require.NoError(s.t, s.Store.Delete([]string{name})) },
	}
	runVariants(t, sim.Options{Configure: configureArchive}, variants, func(s *scenario, damage func(*scenario, string)) {
		require.NoError(s.t, s.SyncArchive())
		damage(s, s.listObjects(".lineage")[0])
		result := s.verifyArchive(false)
		require.False(s.t, result.IsIntact())
		require.Contains(s.t, result.Problems[0].Object, "/lineage")

		require.NoError(s.t, s.SyncArchive())
		require.True(s.t, s.verifyArchive(false).IsIntact())
		require.Len(s.t, s.listObjects(".lineage"), 1)
	})
}
