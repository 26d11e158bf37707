package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestWriteSendsOneMarkFromEachMemberToEachHolder(t *testing.T) {
	options := markOptions
	options.Configure = func(settings *config.Settings) { settings.ProgressInterval = 5 * time.Second } // The members then log committed points.
	runScript(t, options, func(s *scenario) {
		s.waitForOutsider()
		s.HasSteadyLatency = true
		s.writeKey()
		s.Run(quietPeriod)
		markCount := 0
		s.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
			if batch, isReplication := message.(*wire.Replication); isReplication && hasMark(batch) {
				markCount++
			}
			return sim.Deliver
		}
		const writeCount, memberCount, holderCount = 5, 3, 3
		for range writeCount {
			s.writeKey()
			s.Run(quietPeriod)
		}
		require.Equal(s.t, writeCount*memberCount*holderCount, markCount)
	})
}
