package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// prunedApprovalCount approvals make a record prune three approved seals.
const prunedApprovalCount = 14

var prunedSealOptions = sim.Options{Nodes: 3, Configure: func(settings *config.Settings) {
	configureDonor(settings)
	disableMarks(settings)
	settings.ArchiveRetention = model.Retention(time.Hour)
}}

// loseAllCopiesRepeatedly leaves one write after each approval, all of them after the only archived checkpoint.
func (s *scenario) loseAllCopiesRepeatedly() (writes []*sim.Call) {
	writes = s.writeTable(20)
	for range prunedApprovalCount {
		writes = append(writes, s.writeKey())
		require.NoError(s.t, s.SyncArchive())
		s.wipeReplicas()
		s.startNodes(s.Nodes...)
		s.approveFromArchive(writes[len(writes)-1])
		s.waitUntilHealthy()
	}
	require.Equal(s.t, model.PrunedApproved, s.GetRecord(0).Seals[0].Pruned)
	return writes
}

func TestArchiveOutlastsThePruningOfApprovedSeals(t *testing.T) {
	runScript(t, prunedSealOptions, func(s *scenario) {
		writes := s.loseAllCopiesRepeatedly()
		s.requireValues(writes...)
		early := writes[20]
		require.True(s.t, s.isRestorable(early))
		target := s.restoreToTime(s.getArchivedTime(early))
		target.requireValues(writes[:21]...)
		target.requireAbsent(writes[21:]...)

		// The archive of a restored cluster has none of the records that precede its checkpoint.
		target = s.restoreToTime(archive.Latest)
		writes = append(writes, target.writeKey())
		require.NoError(s.t, target.SyncArchive())
		target.restoreToTime(archive.Latest).requireValues(writes...)
	})
}

func TestCollectionKeepsTheRecordsWithPrunedSeals(t *testing.T) {
	runScript(t, prunedSealOptions, func(s *scenario) {
		writes := s.loseAllCopiesRepeatedly()
		s.waitUntilRestorable(s.writeKey())
		index := s.ReadArchiveIndex(0)
		checkpoint, err := index.ReadCheckpoint(writes[len(writes)-1].Response.Decree)
		require.NoError(s.t, err)
		require.Less(s.t, checkpoint.Position.Decree, writes[20].Response.Decree)
		recordCount := len(s.listObjects(".record"))
		require.NoError(s.t, archive.New(s.Store, s.GetArchiveName(), 1).CollectGarbage(s.GetRecord(0), checkpoint, archive.Latest))
		require.Less(s.t, len(s.listObjects(".record")), recordCount)
		require.True(s.t, s.isRestorable(writes[20]))
	})
}

func TestPrunedApprovalStillVoidsItsAbandonedWrites(t *testing.T) {
	runScript(t, prunedSealOptions, func(s *scenario) {
		kept, abandoned := s.abandonWrites()
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		writes := s.loseAllCopiesRepeatedly()
		require.True(s.t, s.isRestorable(kept))
		target := s.restoreToTime(s.getArchivedTime(writes[1]))
		target.requireValues(kept, writes[0], writes[1])
		target.requireAbsent(abandoned...)
	})
}
