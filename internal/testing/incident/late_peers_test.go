package incident

import (
	"testing"
	"time"
)

func TestNodeThatHasWaitedForItsPeersGetsHoldersWithinASecond(t *testing.T) {
	waits := map[string]time.Duration{"44 s": 44 * time.Second, "46 s": 46 * time.Second, "48 s": 48 * time.Second}
	runVariants(t, markOptions, waits, func(s *scenario, wait time.Duration) {
		s.waitForHolderCount(3)
		s.cutPower(s.Nodes...)
		s.startNodes(s.Nodes[0])
		s.Run(wait)
		s.startNodes(s.Nodes[1:]...)
		s.waitUntilHealthy()
		if !s.RunUntil(time.Second, func() bool { return len(s.GetState().GetNode(0).GetMarkHolders()) > 0 }) {
			s.t.Error("n0 has no mark holder 1 s after its partitions have become healthy")
		}
	})
}
