package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// trackTransmissions returns the highest number of times that one entry is sent to one node. The first lostCount messages with
// entries are lost.
func (s *scenario) trackTransmissions(lostCount int) (maxCount *int) {
	type transmission struct {
		to       sim.Address
		position model.Position
	}
	counts, maxCount := make(map[transmission]int), new(int)
	s.Filter = func(_, to sim.Address, message wire.Message) sim.Fate {
		batch, isReplication := message.(*wire.Replication)
		if !isReplication || len(batch.Prepares) == 0 || len(batch.Prepares[0].Entries) == 0 {
			return sim.Deliver
		}
		for _, entry := range batch.Prepares[0].Entries {
			counts[transmission{to, entry.Position()}]++
			*maxCount = max(*maxCount, counts[transmission{to, entry.Position()}])
		}
		if lostCount--; lostCount >= 0 {
			return sim.Drop
		}
		return sim.Deliver
	}
	return maxCount
}

// The backup's first Ack, and its answer to the probe for the repeated writes, arrive while most entries are in flight.
func TestNewBallotSendsItsEntriesOnceOverASlowLink(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const batchSize = 24
		s.SetValueSize(16 << 10)
		s.setLinkRates(80 << 10)
		maxCount := s.trackTransmissions(0)
		s.After(100*time.Millisecond, s.a.Kill)
		require.Equal(s.t, batchSize, s.runWriteBatch(batchSize, time.Minute))
		require.Equal(s.t, 1, *maxCount, "transmissions of one entry")
	})
}

// Each Prepare behind the lost one shows the backup the gap again.
func TestLostPrepareOnASlowLinkCausesOneResend(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const batchSize = 12
		s.SetValueSize(16 << 10)
		s.setLinkRates(80 << 10)
		maxCount := s.trackTransmissions(1)
		require.Equal(s.t, batchSize, s.runWriteBatch(batchSize, time.Minute))
		require.Equal(s.t, 2, *maxCount, "transmissions of one entry")
	})
}
