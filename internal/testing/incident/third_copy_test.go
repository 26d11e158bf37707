package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestMassRecoveryWaitsBrieflyForTheThirdNode(t *testing.T) {
	t.Parallel()
	const partitionCount = 300
	for _, returningCount := range []int{2, 3} {
		runScenario(t, sim.Options{Partitions: partitionCount, Configure: disableMarks}, func(s *scenario) {
			s.cutPower(s.a, s.b, s.c)
			s.Run(3 * time.Second)
			last := model.PartitionID(partitionCount - 1)
			epoch := s.GetRecord(last).Epoch
			s.startNodes(s.a, s.b)
			s.Run(100 * time.Millisecond)
			if returningCount == 3 {
				s.c.Start()
			}
			require.True(t, s.RunUntil(300*time.Millisecond, func() bool { return s.GetRecord(last).Epoch > epoch }))
			require.False(t, s.GetRecord(last).Sealed)
			require.Len(t, s.GetRecord(last).WriteSet, returningCount)
		})
	}
}
