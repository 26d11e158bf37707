package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestJumpOfAllClocksInARunningCluster(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		lasting := s.writeExpiringKey(time.Hour)
		s.Run(observationPeriod)
		s.ShiftAllWallClocks(year)
		s.Run(observationPeriod)
		s.Request(s.a.ID, wire.OperationGet, lasting.Key)
		s.ShiftAllWallClocks(-year)
		s.Run(observationPeriod)
		read := s.Request(s.a.ID, wire.OperationGet, lasting.Key)
		require.True(s.t, read.IsOK())
		knownbug.ExpectSymptom(s.t, 2133, !read.Response.Found, "the key has expired for good")
	})
}
