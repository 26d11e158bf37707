package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The deletion of one block turns a second lost block into a gap, so every table is readable. The archive begins after that.
func TestSyncAndVerificationFailWhileTheArchiveLacksUnapprovedKeys(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.missCheckpoints()
		s.loseBlock(20)
		s.damageBlock(s.getManifest().Files[len(s.getManifest().Files)-1], 10)
		s.approveLostBlocks()
		require.True(s.t, archive.HasLostKeys(s.getManifest()))
		var settings config.Settings
		configureArchive(&settings)
		require.NoError(s.t, s.SetSettings("archive="+string(settings.Archive)))
		s.Run(observationPeriod)
		require.ErrorContains(s.t, s.SyncArchive(), "lacks the keys of a lost block")
		require.Len(s.t, s.verifyArchive(false).Problems, 1)

		s.startNodes(s.c)
		s.waitForSalvage(s.c)
		s.Run(observationPeriod)
		require.NoError(s.t, s.SyncArchive())
		require.Empty(s.t, s.verifyArchive(false).Problems)
	})
}
