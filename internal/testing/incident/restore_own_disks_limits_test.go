package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestSlowClockHidesTheWritesThatFollowAnApproval(t *testing.T) {
	offsets := map[string]time.Duration{"correct clocks": 0, "clocks an hour behind": -time.Hour}
	runVariants(t, sim.Options{Nodes: 5}, offsets, func(s *scenario, offset time.Duration) {
		original := s.rebuildWithoutTwoMembers()
		s.approveAndWrite(s.diagnosePartition(0).Loss)
		rebuilt := s.switchMetadata(original)
		s.ShiftAllWallClocks(offset)
		writes := s.writeWithTwoMembers()
		s.ShiftAllWallClocks(-offset)
		s.switchMetadata(rebuilt, s.Nodes...)
		if offset == 0 {
			s.requireLaterWritesReported(writes)
			return
		}
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.requireQuarantine(s.a, writes...)
		read := s.Get(writes[0].Key)
		knownbug.ExpectSymptom(s.t, 422, read.IsOK() && read.Value != writes[0].Value, "an approval covers later writes")
	})
}

// writeWithTwoMembers starts a and b, and returns writes that only they have.
func (s *scenario) writeWithTwoMembers() []*sim.Call {
	s.startNodes(s.a, s.b)
	s.waitForWriteSet(s.a, s.b)
	s.Run(quietPeriod)
	return s.writeKeys(3)
}

// a and b fail after the rebuild has heard them, and before they learn of it.
func TestHeardDiskReportsTheWritesThatFollowAnApproval(t *testing.T) {
	variants := map[string]bool{"later writes": true, "no later write": false}
	runVariants(t, sim.Options{Nodes: 5}, variants, func(s *scenario, hasLaterWrites bool) {
		s.writeKeys(3)
		s.Run(time.Second)
		s.LeaveFaultModel()
		s.DeposeLeader(0)
		original := s.SnapshotMeta()
		gone := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.loseMetadata(gone)
		s.hideRebuildFromTwoMembers()
		s.rebuildMetadata(gone)
		s.cutPower(s.a, s.b)
		s.Filter = nil
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		kept := s.approveAndWrite(s.diagnosePartition(0).Loss)
		if hasLaterWrites {
			rebuilt := s.switchMetadata(original)
			writes := s.writeWithTwoMembers()
			s.switchMetadata(rebuilt, s.Nodes...)
			s.requireLaterWritesReported(writes)
		} else {
			s.startNodes(s.a, s.b)
		}
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		require.True(s.t, s.a.HasLease() && s.b.HasLease())
		s.requireValues(kept)
	})
}

// hideRebuildFromTwoMembers lets a and b receive only the metadata leader's requests for a dump.
func (s *scenario) hideRebuildFromTwoMembers() {
	s.Filter = func(from, to sim.Address, message wire.Message) sim.Fate {
		if _, isTask := message.(*wire.Task); from == sim.Meta && !isTask && (to == s.a.Address() || to == s.b.Address()) {
			return sim.Drop
		}
		return sim.Deliver
	}
}

func TestHeardRunReportsTheWritesThatFollowAnApproval(t *testing.T) {
	variants := map[string]bool{"a node stays unheard": false, "the unheard node returns": true}
	runVariants(t, sim.Options{Nodes: 5}, variants, func(s *scenario, isReturning bool) {
		s.writeKeys(3)
		s.Run(time.Second)
		s.LeaveFaultModel()
		s.DeposeLeader(0)
		original, others, gone := s.SnapshotMeta(), s.listNodesExcept(s.a, s.b), s.listNodesExcept(s.a, s.b, s.c)[0]
		s.cutPower(others...)
		s.RollBack(0)
		s.ElectLeader()
		s.haltMetadata(restoreVariant{}, gone)
		s.hideRebuildFromTwoMembers()
		s.rebuildMetadata(gone)
		s.Isolate(s.a.Address())
		s.Isolate(s.b.Address())
		if isReturning {
			s.startNodes(gone)
		} else {
			others = s.listNodesExcept(s.a, s.b, gone)
		}
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.approveAndWrite(s.diagnosePartition(0).Loss)

		s.cutPower(others...)
		rebuilt := s.SnapshotMeta()
		s.RestoreMeta(original)
		s.Heal()
		s.Filter = nil
		s.ElectLeader()
		s.waitForWriteSet(s.a, s.b)
		s.Run(quietPeriod)
		writes := s.writeKeys(3)

		s.RestoreMeta(rebuilt)
		s.ElectLeader()
		s.startNodes(others...)
		s.Run(5 * time.Second)
		for _, node := range []*sim.Node{s.a, s.b} {
			if !node.IsRunning() {
				node.Start()
			}
		}
		s.requireLaterWritesReported(writes)
		require.True(s.t, s.a.HasLease() && s.b.HasLease())
	})
}
