package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The previous release takes a torn frame with a valid copy for damage, so a rollback after a power cut would need approvals.
func TestFrameIsDurableBeforeItsCopyIsWrittenAtVersion3(t *testing.T) {
	runScript(t, sim.Options{Version: model.OneSyncCommitVersion - 1, Configure: keepEntriesInLog}, func(s *scenario) {
		s.writeKey()
		s.waitForIdleDisks()
		s.a.Disk.FailWrite(2) // The second write of a group commit stores the copy.
		write := s.sendWrite(s.a)
		s.Run(quietPeriod)
		s.cutPower(s.a)
		require.NotEmpty(s.t, s.findLogSectors(s.a, write.Key))
	})
}
