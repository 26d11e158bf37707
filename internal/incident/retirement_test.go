package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/sim"
)

// The replaced copy C returns while the members' periodic heartbeats, which report the lost block, are dropped.
func TestReplacedCopySurvivesDroppedHeartbeats(t *testing.T) {
	variants := map[string]func(*proto.Heartbeat) bool{
		"every heartbeat":     func(*proto.Heartbeat) bool { return true },
		"periodic heartbeats": func(heartbeat *proto.Heartbeat) bool { return heartbeat.Sequence != 0 },
	}
	runVariants(t, replacementOptions, variants, func(s *scenario, isDropped func(*proto.Heartbeat) bool) {
		s.missCheckpoints()
		s.waitUntilHealthy()
		s.loseBlock(0)
		s.Run(time.Second)
		for _, member := range s.getWriteSet() {
			interceptMessages(s, member.Address(), sim.Meta, sim.Drop, isDropped)
			interceptMessages(s, member.Address(), s.c.Address(), sim.Drop, func(*proto.Replication) bool { return true })
		}
		s.Run(s.Config.Settings.Lease / 2)
		s.startNodes(s.c)
		s.Run(s.Config.Settings.Lease)
		s.restoreNetwork()
		s.Run(20 * time.Second)
		require.Zero(s.t, s.runTask(proto.TaskScrub).BlocksUnrepairable, "quarantine has %d items", len(s.listQuarantine()))
	})
}
