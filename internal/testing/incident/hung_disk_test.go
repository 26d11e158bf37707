package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestHungHolderAfterOneSlowSync(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		s.a.StallDisk(2 * time.Second)
		s.Request(s.a.ID, wire.OperationSet, s.newKey(0))
		s.Run(6 * time.Second)
		s.waitUntilHealthy()
		s.waitForHolderCount(3)
		outsider.StallDisk(time.Minute)
		write := s.Send(s.a.ID, wire.OperationSet, s.newKey(0))
		require.True(s.t, s.RunUntil(2*s.Config.Settings.Lease, write.IsOK), "the holder stalls the write for more than a lease")
	})
}
