package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The disks of a and of one holder lose a write. The other holder runs, has its mark, and is slow to answer.
func TestProofByAMarkHearsEveryLiveHolder(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 6, Racks: 6, Partitions: 24}, map[string]bool{"answers": true, "fails": false}, func(s *scenario, isAnswering bool) {
		s.waitForHolderCount(4)
		holders := slices.DeleteFunc(s.listNodesExcept(s.a, s.b, s.c), func(node *sim.Node) bool { return !s.isHolder(node, s.a) })
		restored, slow := holders[0], holders[1]
		s.LeaveFaultModel()
		s.writeKey()
		beforeWrite := s.waitForIdleDisks()
		s.writeKey()
		s.loseWritesSince(s.a, beforeWrite)
		s.loseWritesSince(restored, beforeWrite)
		s.cutPower(s.Nodes...)
		s.ElectLeader()
		s.Filter = func(from, _ sim.Address, message wire.Message) sim.Fate {
			if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && from == slow.Address() {
				heartbeat.Marks.Answers = nil
			}
			return sim.Deliver
		}
		hasSeal := s.watchForSeal()
		s.startNodes(s.a, restored, slow)
		s.requireNever(5*time.Second, "a seal", hasSeal)
		if !isAnswering {
			s.cutPower(slow)
			s.waitForReader(s.a) // U3
			return
		}
		s.Filter = nil
		s.requireNever(5*time.Second, "a seal", hasSeal)
		require.True(s.t, slices.ContainsFunc(s.listAlarms(), s.a.HasMarkAlarm))
	})
}
