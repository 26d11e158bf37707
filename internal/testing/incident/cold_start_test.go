package incident

import (
	"testing"
	"time"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestEveryCopyIsCompleteAfterAColdStartWithTheMembersLast(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		for range 100 + s.seed%50 {
			s.sendWrite(s.a)
			s.Run(time.Millisecond)
		}
		s.DeposeLeader(0)
		s.cutPower(s.Nodes...)
		for _, node := range s.Nodes {
			node.Start()
		}
		s.Run(observationPeriod)
		s.ElectLeader()
		s.waitUntilHealthy()
		s.verifySoleCopy(s.Nodes[s.seed%3])
	})
}
