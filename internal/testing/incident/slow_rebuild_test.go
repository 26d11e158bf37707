package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRebuildCallsNoSlowDiskDamaged(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"listing": true, "data": false}, func(s *scenario, isListing bool) {
		s.loseMetadata()
		replies := interceptMessages(s, s.Nodes[0].Address(), sim.Meta, sim.Drop, func(reply *wire.HeldLogReply) bool { return isListing || reply.Listing == nil })
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{})
		require.ErrorContains(s.t, err, getName(s.Nodes[0])+" did not send the metadata log in time")
		replies.fate = sim.Deliver
		s.requireProvenRebuild()
	})
}
