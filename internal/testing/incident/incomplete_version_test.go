package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestFinalizeWaitsForAProgramThatLacksFieldsOfTheVersion(t *testing.T) {
	runScript(t, sim.Options{Version: 2}, func(s *scenario) {
		s.killNodes(s.c)
		interceptMessages(s, s.c.Address(), sim.Meta, sim.Deliver, func(request *wire.Register) bool {
			request.Software.Build, request.Software.Max = "early", 3
			return true
		})
		s.startNodes(s.c)
		s.waitUntilHealthy()
		_, err := sim.RunCommand(s.Cluster, (*meta.Leader).FinalizeUpgrade)
		require.ErrorContains(s.t, err, "supports version 4 on "+getName(s.c))
	})
}
