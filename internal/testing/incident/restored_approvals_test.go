package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The block is corrupt in the archive too. At the restore point it has the only values of its keys, and at the approval it has none.
func TestRestoreIgnoresALaterBlockApproval(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		early := s.writeTable(20)
		require.NoError(s.t, s.SyncArchive())
		restoreTime, file := s.getArchivedTime(early[len(early)-1]), s.getManifest().Files[0]
		s.Store.GetContent(s.listObjects(".table")[0])[0]++
		s.SetValueSize(8)
		for _, write := range early {
			s.putKey(write.Key)
		}
		s.runTask(wire.TaskCheckpoint)
		require.NoError(s.t, s.SyncArchive())
		require.NoError(s.t, s.Store.Delete(append(s.listObjects(".batch"), s.listObjects(".segment")...)))
		s.damageBlock(file, 0)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(observationPeriod)
		require.NotEmpty(s.t, s.GetRecord(0).Deletions)
		require.NoError(s.t, s.SyncArchive())

		target := s.restoreToTime(restoreTime)
		target.Run(2 * observationPeriod)
		for _, write := range early {
			read := target.Get(write.Key).Response
			require.True(s.t, read.Found || read.Status == wire.StatusDamaged, "read of %s: %+v", write.Key, read)
		}
		require.NotNil(s.t, target.diagnosePartition(0).Loss)
	})
}
