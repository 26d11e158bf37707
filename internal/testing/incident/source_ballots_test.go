package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestKeyLookupMatchesAForeignBallotBetweenThoseOfARestoredHistory(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		restoreCluster := func(source *scenario, seed uint64) *scenario {
			require.NoError(s.t, source.SyncArchive())
			target := source.newEmptyClusterWithSeed(seed)
			require.NoError(s.t, target.RestoreArchive(source.Cluster, source.planRestore(archive.Latest)))
			target.waitUntilHealthy()
			return target
		}
		kept := []*sim.Call{s.writeKey()}
		foreign := restoreCluster(s, s.seed+1000).writeKey()
		for len(kept) < 5 || kept[len(kept)-5].Response.Ballot < foreign.Response.Ballot { // The record prunes the seals around that ballot.
			kept = append(kept, s.failOverInNewTerm())
		}
		current := s
		for generation := range uint64(2) {
			current = restoreCluster(current, s.seed+2000+1000*generation)
			require.NotEqual(s.t, triage.MatchNone, current.matchReceipt(foreign, time.Time{}))
			kept = append(kept, current.writeKey())
			for _, write := range kept {
				require.Equal(s.t, triage.MatchNone, current.matchReceipt(write, time.Time{}))
			}
		}
	})
}
