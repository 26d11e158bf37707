package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// replaceCAndPruneSeals follows C's failure. The members keep every entry in their logs.
func (s *scenario) replaceCAndPruneSeals() {
	s.t.Helper()
	s.waitUntilHealthy()
	for range 4 {
		s.writeKeys(4)
		members := s.getWriteSet()
		s.killNodes(members...)
		s.startNodes(members...)
		s.waitForWriteSet(members...)
	}
	require.Equal(s.t, model.PrunedProven, s.GetRecord(0).Seals[0].Pruned)
}

func TestReplacedCopyShowsAContradictionAfterItsSealIsPruned(t *testing.T) {
	runWithAndWithoutMissedSeals(t, replacementOptions, func(s *scenario) {
		lost := s.loseWritesOnTwoDisks()
		s.replaceCAndPruneSeals()
		s.startNodes(s.c)
		s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
		s.Run(observationPeriod)
		var keys []string
		for _, item := range s.listQuarantine() {
			for _, write := range s.exportFirstPage(item).Writes {
				keys = append(keys, string(write.Key))
			}
		}
		require.Subset(s.t, keys, []string{lost[0].Key, lost[1].Key, lost[2].Key})
	})
}

func TestReplacedCopyOfTheSameHistoryIsDeletedAfterItsSealIsPruned(t *testing.T) {
	variants := map[string]func(*scenario){"in the log": func(*scenario) {}, "flushed": (*scenario).flushAllEntries}
	runVariants(t, replacementOptions, variants, func(s *scenario, disturb func(*scenario)) {
		s.dropReplica(s.c)
		s.replaceCAndPruneSeals()
		disturb(s)
		s.startNodes(s.c)
		s.waitUntil("the surplus copy is deleted", func() bool { return len(s.GetRecord(0).Copies) == model.ReplicaCount })
		require.Empty(s.t, s.listAlarms())
	})
}
