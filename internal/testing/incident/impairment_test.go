package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// loadInterval is the period of the writes of runLoad.
const loadInterval = 20 * time.Millisecond

// longLease outlasts the fixed timeouts of a survey, a block request and TCP.
const longLease = 1500 * time.Millisecond

var sixNodes = sim.Options{Nodes: 6, Partitions: 12}

func withLease(lease time.Duration) sim.Options {
	return sim.Options{Configure: func(settings *config.Settings) { settings.Lease = lease }}
}

// runVariantsWithLeases is runVariants with the default lease, and with otherLease.
func runVariantsWithLeases[Variant any](t *testing.T, otherLease time.Duration, variants map[string]Variant, script func(*scenario, Variant)) {
	t.Parallel()
	for _, lease := range []time.Duration{config.DefaultSettings().Lease, otherLease} {
		t.Run(lease.String(), func(t *testing.T) { runVariants(t, withLease(lease), variants, script) })
	}
}

// runLoad returns the maximum of sampleLoad.
func (s *scenario) runLoad(duration time.Duration) time.Duration {
	return slices.Max(s.sampleLoad(duration))
}

// sampleLoad writes to all partitions in turn, open loop, and returns the age of the oldest unanswered write after each loadInterval.
func (s *scenario) sampleLoad(duration time.Duration) (ages []time.Duration) {
	var writes []*sim.Call
	var keys []string
	for partition := range model.PartitionID(s.Config.Partitions) {
		keys = append(keys, s.newKey(partition))
	}
	for index := range int(duration / loadInterval) {
		writes = append(writes, s.RouteWrite(wire.OperationSet, keys[index%len(keys)], 5*time.Second))
		s.Run(loadInterval)
		for len(writes) > 0 && writes[0].Answered {
			writes = writes[1:]
		}
		ages = append(ages, time.Duration(len(writes))*loadInterval)
	}
	return ages
}

func (s *scenario) countRoles(node *sim.Node) (count int) {
	for partition := range model.PartitionID(s.Config.Partitions) {
		if holder := s.GetRecord(partition).FindCopy(node.ID); holder != nil && holder.Role != model.RoleNone {
			count++
		}
	}
	return count
}

func (s *scenario) sumEpochs() (sum model.Epoch) {
	for partition := range model.PartitionID(s.Config.Partitions) {
		sum += s.GetRecord(partition).Epoch
	}
	return sum
}

// requireImpairment requires that the only alarm names node and cause.
func (s *scenario) requireImpairment(node *sim.Node, cause string) {
	s.t.Helper()
	alarms := s.GetLeader().GetStatus().Alarms
	require.Len(s.t, alarms, 1)
	require.Contains(s.t, alarms[0], getName(node)+": the node is impaired: "+cause)
}

// requireFailoverFromCut requires that a, which was just cut off, is replaced in time and stays out until the cut ends.
func (s *scenario) requireFailoverFromCut() {
	s.t.Helper()
	cutAt := s.Now()
	s.waitForWriteSet(s.b, s.c)
	s.writeKey()
	require.Less(s.t, s.Now()-cutAt, max(3*s.Config.Settings.Lease, 2*time.Second))
	s.requireNever(waitTimeout, "the cut node has a role", func() bool { return s.countRoles(s.a) > 0 })
}

func TestIncident74IdlePrimaryThatIsCutOffIsReplaced(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Run(time.Second)
		s.CutFromNodes(s.a.Address(), true, true)
		s.requireFailoverFromCut()
		s.requireImpairment(s.a, "it is unreachable")
		s.Heal()
		s.verifyLosslessRecovery()
		require.Empty(s.t, s.listAlarms())
	})
}

func TestIncident75NodeWithAOneWayCutStaysOut(t *testing.T) {
	variants := map[string]func(*scenario){
		"inbound":                   func(s *scenario) { s.CutFromNodes(s.a.Address(), false, true) },
		"outbound":                  func(s *scenario) { s.CutFromNodes(s.a.Address(), true, false) },
		"inbound, also from leader": func(s *scenario) { s.CutFromNodes(s.a.Address(), false, true); s.Block(sim.Meta, s.a.Address()) },
		"outbound, also to leader":  func(s *scenario) { s.CutFromNodes(s.a.Address(), true, false); s.Block(s.a.Address(), sim.Meta) },
	}
	runVariantsWithLeases(t, 3*time.Second, variants, func(s *scenario, cut func(*scenario)) {
		s.Run(time.Second)
		cut(s)
		s.requireFailoverFromCut()
		s.BreakStalledLinks()
		s.Heal()
		s.verifyLosslessRecovery()
	})
}

func TestOneSilentLinkCostsOneNode(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Block(s.a.Address(), s.b.Address())
		s.waitUntil("one end has no role", func() bool { return s.countRoles(s.a)+s.countRoles(s.b) == 1 })
		s.writeKey()
		epochSum := s.sumEpochs()
		s.requireNever(waitTimeout, "the record changed", func() bool { return s.sumEpochs() != epochSum })
		require.Len(s.t, s.listAlarms(), 1)
		s.Heal()
		s.verifyLosslessRecovery()
	})
}

func TestIncident77SlowNodeLosesItsRolesUntilItIsWell(t *testing.T) {
	variants := map[string]func(*scenario) (cause string){
		"disk": func(s *scenario) string { s.a.SlowDisk(500 * time.Millisecond); return "its disk is slow" },
		"link": func(s *scenario) string {
			s.SetValueSize(8 << 10)
			s.a.SlowLink(30_000)
			return "its network link is slow"
		},
		"long pauses": func(s *scenario) string { s.a.PauseRepeatedly(2*time.Second, 3*time.Second); return "it pauses" },
		"short pauses": func(s *scenario) string {
			s.a.PauseRepeatedly(280*time.Millisecond, 330*time.Millisecond)
			return "it pauses"
		},
	}
	// The simulation's own spikes can add up to more than the limit in one write, so the maximum is checked without them.
	latencyChecks := map[string]func(s *scenario, limit time.Duration){
		"steady latency": func(s *scenario, _ time.Duration) {
			s.HasSteadyLatency = true
			ages := s.sampleLoad(20 * time.Second)
			s.HasSteadyLatency = false
			require.LessOrEqual(s.t, slices.Max(ages), 2*loadInterval) // A spike that has begun may delay the first writes.
			require.Zero(s.t, slices.Max(ages[2:]))
		},
		"spikes": func(s *scenario, limit time.Duration) {
			ages := slices.Sorted(slices.Values(s.sampleLoad(20 * time.Second)))
			require.LessOrEqual(s.t, ages[len(ages)*995/1000], limit)
		},
	}
	t.Parallel()
	for name, checkLatency := range latencyChecks {
		t.Run(name, func(t *testing.T) {
			runVariants(t, sixNodes, variants, func(s *scenario, inject func(*scenario) string) {
				healthyLatency := max(s.runLoad(5*time.Second), 2*loadInterval)
				cause := inject(s)
				s.runLoad(10 * time.Second)
				epochSum := s.sumEpochs()
				checkLatency(s, 2*healthyLatency)
				require.Equal(s.t, epochSum, s.sumEpochs())
				require.Zero(s.t, s.countRoles(s.a))
				s.requireImpairment(s.a, cause)
				s.a.EndSlowness()
				require.True(s.t, s.RunUntil(2*waitTimeout, s.IsHealthy))
				require.Empty(s.t, s.listAlarms())
				s.verifyLosslessRecovery()
			})
		})
	}
}

func TestImpairmentOutlastsTheLeader(t *testing.T) {
	runScript(t, sixNodes, func(s *scenario) {
		s.a.SlowDisk(200 * time.Millisecond)
		s.runLoad(7 * time.Second)
		s.ElectLeader()
		s.requireNever(waitTimeout, "the slow node has a role", func() bool { return s.countRoles(s.a) > 0 })
		s.requireImpairment(s.a, "its disk is slow")
	})
}

func TestImpairedNodeIsTheSecondCopyIfThereIsNoOther(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"slow first": true, "dead first": false}, func(s *scenario, isSlowFirst bool) {
		s.a.SlowDisk(100 * time.Millisecond)
		if isSlowFirst {
			s.runLoad(7 * time.Second)
			s.waitForWriteSet(s.b, s.c)
		}
		s.c.Kill()
		s.runLoad(7 * time.Second)
		s.requireImpairment(s.a, "its disk is slow")
		s.waitForWriteSet(s.a, s.b)
		require.Equal(s.t, s.b, s.getServer())
		s.writeKey()
	})
}

func TestSlownessOfManyNodesBlamesNone(t *testing.T) {
	runVariants(t, sixNodes, map[string]int{"all": 6, "half": 3}, func(s *scenario, slowCount int) {
		epochSum := s.sumEpochs()
		for _, node := range s.Nodes[:slowCount] {
			node.SlowDisk(300 * time.Millisecond)
		}
		s.runLoad(waitTimeout)
		require.Empty(s.t, s.listAlarms())
		require.Equal(s.t, epochSum, s.sumEpochs())
	})
}

func TestOnePauseBlamesNobody(t *testing.T) {
	runScript(t, sixNodes, func(s *scenario) {
		s.a.Pause()
		s.runLoad(6 * time.Second)
		s.a.Resume()
		s.requireNever(5*time.Second, "an alarm", func() bool { return len(s.GetLeader().GetStatus().Alarms) > 0 })
		require.True(s.t, s.IsHealthy())
	})
}

func TestNodeThatItsPeersHearOutlastsAStalledHeartbeatConnection(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Run(time.Second)
		epochSum := s.sumEpochs()
		s.Block(s.a.Address(), sim.Meta)
		s.Run(s.Config.Settings.Lease + time.Second)
		require.Equal(s.t, epochSum, s.sumEpochs())
		s.waitForWriteSet(s.b, s.c)
	})
}

func TestDiskThatStallsNowAndThenLosesItsRolesAtTheFirstStall(t *testing.T) {
	runScript(t, sixNodes, func(s *scenario) {
		s.runLoad(5 * time.Second)
		s.a.StallDisk(2 * time.Second)
		s.runLoad(5 * time.Second)
		require.Zero(s.t, s.countRoles(s.a))
		s.requireImpairment(s.a, "its disk is slow")
		s.runLoad(3 * time.Second)
		epochSum := s.sumEpochs()
		for range 4 {
			s.a.StallDisk(2 * time.Second)
			require.Less(s.t, s.runLoad(8*time.Second), 500*time.Millisecond)
		}
		require.Equal(s.t, epochSum, s.sumEpochs())
		require.True(s.t, s.RunUntil(2*waitTimeout, s.IsHealthy))
	})
}
