package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const burstWriteCount = 5 * model.MinDecreeLead

func (s *scenario) getUsageWindow() time.Duration { return 2 * s.Config.Settings.IsolationTimeout }

// getLead returns by how much the stored decree limit exceeds the primary's last decree.
func (s *scenario) getLead() int {
	return int(s.GetRecord(0).DecreeLimit - s.getServer().GetReplica(0).GetLastDecree())
}

func (s *scenario) sendWrites(node *sim.Node, count int) (calls []*sim.Call) {
	for range count {
		calls = append(calls, s.sendWrite(node))
	}
	return calls
}

func (s *scenario) waitForAcknowledgements(calls []*sim.Call) {
	s.t.Helper()
	s.waitUntil("every write is acknowledged", func() bool {
		return !slices.ContainsFunc(calls, func(call *sim.Call) bool { return !call.IsOK() })
	})
}

// interceptLowering writes a burst, and returns once the primary has asked to give back its lead.
func (s *scenario) interceptLowering(fate sim.Fate) *interceptor[*wire.Heartbeat] {
	s.t.Helper()
	s.waitForAcknowledgements(s.sendWrites(s.a, burstWriteCount))
	s.Run(quietPeriod)
	require.Greater(s.t, s.getLead(), 2*model.MinDecreeLead)
	lowering := interceptMessages(s, s.a.Address(), sim.Meta, fate, selectChange(wire.ChangeLimit))
	s.waitUntil("the primary asks for a lower limit", lowering.hasMatched)
	return lowering
}

func TestDecreeLimitFollowsRisingAndFallingUse(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		requests := interceptMessages(s, s.a.Address(), sim.Meta, sim.Deliver, selectChange(wire.ChangeLimit))
		require.LessOrEqual(s.t, s.getLead(), model.MinDecreeLead)
		// A measurement of the primary spans several strides, so none exceeds the peak rate over one.
		const stride = model.MinRateDecreeCount / 4
		var answeredAt []time.Duration
		var decrees []model.Decree
		peakUse := 0
		for index := range burstWriteCount {
			decree := s.writeKey().Response.Decree
			if answeredAt, decrees = append(answeredAt, s.Now()), append(decrees, decree); index >= stride {
				peakUse = max(peakUse, int(decree-decrees[index-stride])*int(s.getUsageWindow())/int(s.Now()-answeredAt[index-stride]))
			}
			require.LessOrEqual(s.t, s.getLead(), max(model.MinDecreeLead, int(decree), min(peakUse, model.MaxProjectedDecreeLead)))
		}
		require.Greater(s.t, s.getLead(), model.MinDecreeLead)
		s.Run(s.getUsageWindow() + time.Second)
		require.Equal(s.t, model.MinDecreeLead, s.getLead())

		requestCount := len(requests.matches)
		s.Run(s.getUsageWindow())
		require.Len(s.t, requests.matches, requestCount, "an idle partition asks for nothing")
	})
}

func TestBurstIsNotProjected(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.waitForAcknowledgements(s.sendWrites(s.a, burstWriteCount))
		s.Run(observationPeriod)
		require.LessOrEqual(s.t, s.getLead(), int(s.a.GetReplica(0).GetLastDecree()))
	})
}

func TestPrimaryRespectsALowerLimitBeforeItIsConfirmed(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.interceptLowering(sim.Deliver)
		interceptMessages[*wire.Assignment](s, sim.Meta, s.a.Address(), sim.Hold, nil)
		s.waitUntil("the lower limit is stored", func() bool { return s.getLead() == model.MinDecreeLead })
		limit, calls := s.GetRecord(0).DecreeLimit, s.sendWrites(s.a, 2*model.MinDecreeLead)
		s.Run(quietPeriod)
		require.Equal(s.t, limit, s.a.GetReplica(0).GetLastDecree())
		s.restoreNetwork()
		s.waitForAcknowledgements(calls)
	})
}

// The drop of a backup gives the record another revision, which releases the primary from the limit that it offered.
func TestRequestForALowerLimitExpiresWithItsRevision(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		lowering := s.interceptLowering(sim.Drop)
		s.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
			if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat {
				heartbeat.Changes = nil
			}
			return sim.Deliver
		}
		s.dropReplica(s.c)
		s.waitForAcknowledgements(s.sendWrites(s.a, 2*model.MinDecreeLead))
		limit := s.GetRecord(0).DecreeLimit
		s.GetLeader().HandleNodeMessage(s.GetConnection(s.a), lowering.matches[0])
		s.Run(quietPeriod)
		require.Equal(s.t, limit, s.GetRecord(0).DecreeLimit)
	})
}

func TestBurstWaitsForOneMetadataCommit(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.Run(s.getUsageWindow() + observationPeriod) // The first writes must not make the burst a measured rate.
		s.HoldCommits(true)
		calls := s.sendWrites(s.a, model.MinDecreeLead/2)
		s.waitUntil("a limit for the start of the burst is proposed", func() bool { return s.CountProposals() > 0 })
		calls = append(calls, s.sendWrites(s.a, model.MinDecreeLead+8)...)
		s.Run(quietPeriod)
		s.HoldCommits(false)
		s.HoldCommits(true)
		s.waitForAcknowledgements(calls)
	})
}

func TestRecoveredPartitionResumesItsTrafficWithoutAHigherLimit(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForAcknowledgements(s.sendWrites(s.a, burstWriteCount))
		s.Run(quietPeriod)
		s.cutPower(s.a, s.b, s.c)
		s.startNodes(s.a, s.b, s.c)
		s.waitUntilHealthy()
		requests := interceptMessages(s, anyAddress, sim.Meta, sim.Deliver, selectChange(wire.ChangeLimit))
		s.waitForAcknowledgements(s.sendWrites(s.getServer(), model.MinDecreeLead+1))
		require.False(s.t, requests.hasMatched())
	})
}

// writeAtFixedRate writes for duration, at up to 40 writes a second. Every write must be acknowledged.
func (s *scenario) writeAtFixedRate(duration time.Duration) {
	s.t.Helper()
	const interval = 25 * time.Millisecond
	for end := s.Now() + duration; s.Now() < end; s.Run(interval) {
		s.writeKey()
	}
}

func TestRecentTrafficContinuesWithoutMetadataCommits(t *testing.T) {
	for name, prepare := range map[string]func(*scenario){
		"new partition": func(*scenario) {},
		"after a lower rate": func(s *scenario) {
			for range 20 {
				s.writeKey()
				s.Run(s.getUsageWindow() / 10)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
				prepare(s)
				s.writeAtFixedRate(time.Second)
				s.HoldCommits(true)
				s.writeAtFixedRate(min(10*time.Second, s.Config.Settings.IsolationTimeout*3/4))
				require.LessOrEqual(s.t, s.getLead(), model.MaxProjectedDecreeLead)
				s.HoldCommits(false)
				s.Run(s.getUsageWindow() + time.Second)
				require.Equal(s.t, model.MinDecreeLead, s.getLead())
			})
		})
	}
}
