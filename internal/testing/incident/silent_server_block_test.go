package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestSilenceOfAServerEndsNoReportOfALostBlock(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(20)
		s.loseBlock(1)
		s.Run(observationPeriod)
		for _, node := range s.Nodes {
			node.Pause()
		}
		var counts api.PartitionCounts
		for range 3000 {
			sim.StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.Diagnosis, error)) {
				counts = leader.GetStatus().Partitions
				require.Positive(s.t, counts.Damaged+counts.Dead)
				require.True(s.t, counts.Dead > 0 || leader.ListPartitions().Partitions[0].Damaged)
				leader.Diagnose(nil, done)
			}, func(diagnosis api.Diagnosis, err error) { require.False(s.t, err == nil && diagnosis.IsAllWell()) })
			s.Run(time.Millisecond)
		}
		require.Positive(s.t, counts.Dead)
	})
}
