package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// longWriteTimeout outlasts every outage of these scripts.
const longWriteTimeout = 50 * time.Second

// retryGate decides when the client of one write can reach a node again.
type retryGate struct{ isOpen bool }

// startWrite starts a write whose first attempt has firstFate. Its retries are lost until the gate opens.
func (s *scenario) startWrite(operation wire.Operation, key string, timeout time.Duration, firstFate sim.ClientFate) (*sim.Call, *retryGate) {
	var write *sim.Call
	gate := &retryGate{}
	s.SetClientFilter(func(call *sim.Call, _ *wire.Request) sim.ClientFate {
		switch {
		case write == nil:
			return firstFate
		case call == write && !gate.isOpen:
			return sim.ClientFate{BreaksConnection: true, Delay: time.Hour}
		}
		return sim.ClientFate{}
	})
	s.waitUntil("the route is published", func() bool { return s.GetRoute(0).State == wire.RouteWritable })
	write = s.RouteWrite(operation, key, timeout)
	return write, gate
}

// commitUnanswered commits a write, and returns its position. The response is lost.
func (s *scenario) commitUnanswered(operation wire.Operation, key string) (*sim.Call, *retryGate, model.Position) {
	primary := s.getServer().GetReplica(0)
	decree := primary.GetLastDecree() + 1
	write, gate := s.startWrite(operation, key, longWriteTimeout, sim.ClientFate{BreaksConnection: true})
	s.waitUntil("the write is committed", func() bool { return primary.GetCommitted().Decree == decree })
	return write, gate, primary.GetCommitted()
}

func (s *scenario) finishWrite(write *sim.Call, gate *retryGate) wire.Response {
	s.t.Helper()
	gate.isOpen = true
	s.waitUntil("the write is answered", func() bool { return write.Answered })
	return write.Response
}

func (s *scenario) flushAllEntries() {
	s.runTask(wire.TaskCheckpoint)
	s.Run(quietPeriod)
	require.False(s.t, s.getServer().GetReplica(0).HasUnflushedWrites(s.getServer().GetReplica(0).GetLastDecree()))
}

// retryDisturbances holds what may happen between a write and its retry.
var retryDisturbances = map[string]func(*scenario){
	"same primary": func(*scenario) {},
	"successor":    func(s *scenario) { s.dropReplica(s.a) },
	"frozen primary": func(s *scenario) {
		s.a.Pause()
		s.waitForWriteSet(s.b, s.c)
		s.a.Kill()
	},
	"flushed twice": func(s *scenario) {
		s.flushAllEntries()
		s.dropReplica(s.a)
		s.writeKeys(4)
		s.flushAllEntries()
	},
	"flushed and restarted": func(s *scenario) {
		s.flushAllEntries()
		s.cutPower(s.a, s.b, s.c)
		s.Run(10 * time.Second)
		s.startNodes(s.b, s.c)
		s.waitForWriteSet(s.b, s.c)
	},
	"member through a checkpoint": func(s *scenario) {
		s.flushAllEntries()
		for _, node := range []*sim.Node{s.c, s.b, s.a} {
			node.Wipe()
			s.startNodes(node)
			s.waitForWriteSet(s.a, s.b, s.c)
			s.waitUntilHealthy()
		}
	},
	"lone reader": func(s *scenario) {
		s.killNodes(s.a, s.b)
		s.waitForReader(s.c)
	},
}

func TestIncident56RetryReturnsTheOriginalReceipt(t *testing.T) {
	runVariants(t, sim.Options{}, retryDisturbances, func(s *scenario, disturb func(*scenario)) {
		key := s.writeKey().Key
		write, gate, position := s.commitUnanswered(wire.OperationDelete, key)
		later := s.putKey(key)
		s.putKey(s.newKey(0))
		disturb(s)
		response := s.finishWrite(write, gate)
		require.Equal(s.t, wire.Response{ID: response.ID, Ballot: position.Ballot, Decree: position.Decree, Found: true}, response)
		s.requireValues(later)
		s.startNodes(s.a, s.b, s.c)
		s.verifyLosslessRecovery()
	})
}

func TestIncident56RetryOfAnUncommittedWriteAwaitsItsCommit(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Block(s.b.Address(), s.a.Address())
		write, gate := s.startWrite(wire.OperationSet, s.newKey(0), longWriteTimeout, sim.ClientFate{BreaksConnection: true})
		gate.isOpen = true
		s.requireNever(quietPeriod, "the write was answered", func() bool { return write.Answered })
		s.Heal()
		require.EqualValues(s.t, initialWriteCount+1, s.finishWrite(write, gate).Decree)
		s.verifyLosslessRecovery()
	})
}

func TestIncident56FirstAttemptAfterItsRetryHasNoEffect(t *testing.T) {
	const delay = 900 * time.Millisecond
	variants := map[string]func(*scenario){"in the log": func(*scenario) {}, "flushed": (*scenario).flushAllEntries}
	runVariants(t, sim.Options{}, variants, func(s *scenario, disturb func(*scenario)) {
		arrival := s.Now() + delay
		write, gate := s.startWrite(wire.OperationSet, s.newKey(0), longWriteTimeout, sim.ClientFate{BreaksConnection: true, Delay: delay})
		require.Equal(s.t, wire.StatusOK, s.finishWrite(write, gate).Status)
		s.writeKeys(2)
		later := s.putKey(write.Key)
		disturb(s)
		require.Less(s.t, s.Now(), arrival)
		s.Run(delay)
		s.requireValues(later)
		s.verifyLosslessRecovery()
	})
}

func TestIncident56AttemptIsVoidUnderALaterBallot(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		const delay = 950 * time.Millisecond
		arrival := s.Now() + delay
		write, gate := s.startWrite(wire.OperationSet, s.newKey(0), longWriteTimeout, sim.ClientFate{BreaksConnection: true, Delay: delay})
		s.killNodes(s.b, s.c)
		s.waitForReader(s.a)
		require.Equal(s.t, wire.StatusReadOnly, s.finishWrite(write, gate).Status)
		s.startNodes(s.b, s.c)
		s.waitUntil("a is the primary again", func() bool { return getRole(s.a) == model.RolePrimary })
		require.Less(s.t, s.Now(), arrival)
		s.Run(delay)
		s.requireAbsent(write)
		s.verifyLosslessRecovery()
	})
}

func TestIncident56VoidWriteIsAppliedByTheSuccessor(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Isolate(s.a.Address())
		write := s.RouteWrite(wire.OperationSet, s.newKey(0), longWriteTimeout)
		s.waitUntil("the write is answered", func() bool { return write.Answered })
		require.EqualValues(s.t, initialWriteCount+1, s.a.GetReplica(0).GetLastDecree())
		require.Equal(s.t, s.GetRecord(0).Ballot, write.Response.Ballot)
		s.Heal()
		s.verifyLosslessRecovery()
	})
}

func TestIncident56UnknownWriteNeverOverwritesALaterOne(t *testing.T) {
	const timeout = 300 * time.Millisecond
	runScript(t, sim.Options{}, func(s *scenario) {
		write, _ := s.startWrite(wire.OperationSet, s.newKey(0), timeout, sim.ClientFate{Delay: timeout + 200*time.Millisecond})
		s.waitUntil("the write is answered", func() bool { return write.Answered })
		require.Equal(s.t, wire.StatusUnknown, write.Response.Status)
		later := s.putKey(write.Key)
		s.Run(time.Second)
		s.requireValues(later)
		s.verifyLosslessRecovery()
	})
}

func TestIncident56WriteThatAnApprovalMayHaveLostEndsUnknown(t *testing.T) {
	variants := map[string]func(*scenario){
		"no later write": func(*scenario) {},
		"later write":    func(s *scenario) { s.writeKey() },
		"later checkpoint": func(s *scenario) {
			s.writeKey()
			s.flushAllEntries()
		},
	}
	runVariants(t, sim.Options{Nodes: 4}, variants, func(s *scenario, disturb func(*scenario)) {
		s.dropReplica(s.c)
		write, gate, _ := s.commitUnanswered(wire.OperationSet, s.newKey(0))
		s.requireValues(write)
		s.a.Wipe()
		s.b.Wipe()
		s.startNodes(s.a, s.b, s.c)
		s.waitUntil("the partition is dead", func() bool { return s.GetPartitionState(0) == wire.StateDead })
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntilHealthy()
		disturb(s)
		require.Equal(s.t, wire.StatusUnknown, s.finishWrite(write, gate).Status)
		s.requireAbsent(write)
		s.verifyRecovery(0)
	})
}

func TestPrimaryThatOnlyTheMetadataServiceReachesIsReplacedWithinTwoLeases(t *testing.T) {
	variants := map[string]func(*scenario){
		"idle":            func(*scenario) {},
		"write in flight": func(s *scenario) { s.sendWrite(s.a) },
		"slow backup": func(s *scenario) {
			s.waitForSeal()
			s.c.Pause()
			s.After(200*time.Millisecond, s.c.Resume)
		},
	}
	runVariants(t, withLease(longLease), variants, func(s *scenario, disturb func(*scenario)) {
		for _, backup := range []*sim.Node{s.b, s.c} {
			s.Block(s.a.Address(), backup.Address())
			s.Block(backup.Address(), s.a.Address())
		}
		cutAt := s.Now()
		disturb(s)
		s.waitUntil("another node is the primary", func() bool { return !s.GetRecord(0).Sealed && s.getServer() != s.a })
		s.writeKey()
		require.Less(s.t, s.Now()-cutAt, 2*s.Config.Settings.Lease)
		s.Heal()
		s.verifyLosslessRecovery()
	})
}
