package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The first lookup has no ID, like that of an earlier release.
func TestNoAnswerOfAKeyLookupOmitsABadBlock(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.writeTable(120)
		checked := []model.PartitionID{0}
		for lookupID := range uint64(2) {
			s.damageBlock(s.getManifest().Files[0], 1+2*int64(lookupID))
			var diagnosis api.Diagnosis
			for deadline := s.Now() + waitTimeout; len(diagnosis.ListUnreadPartitions(checked)) > 0 || hasUnverifiedReport(&diagnosis); s.Run(quietPeriod) {
				require.Less(s.t, s.Now(), deadline, "the tables are not read")
				var err error
				diagnosis, err = sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.Diagnosis, error)) {
					leader.DiagnoseWithTables(checked, lookupID, done)
				})
				require.NoError(s.t, err)
			}
			require.Len(s.t, diagnosis.Partitions, 1)
			require.Len(s.t, diagnosis.Partitions[0].Loss.KeyRanges, 1+int(lookupID))
		}
	})
}
