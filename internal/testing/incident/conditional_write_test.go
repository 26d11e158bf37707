package incident

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// requestWith returns the answered write.
func (s *scenario) requestWith(arguments history.Arguments, operation wire.Operation, key string) (write *sim.Call) {
	s.WithArguments(arguments, func() { write = s.RouteRequest(operation, key) })
	return write
}

func (s *scenario) requireApplied(write *sim.Call) *sim.Call {
	s.t.Helper()
	require.NotZero(s.t, write.Response.Decree, "%+v", write.Response)
	return write
}

func TestRetryOfAConditionalWriteReturnsTheOriginalResult(t *testing.T) {
	runVariants(t, sim.Options{}, retryDisturbances, func(s *scenario, disturb func(*scenario)) {
		first := s.writeKey()
		var write *sim.Call
		var gate *retryGate
		s.WithArguments(history.Arguments{Condition: history.IfEqual, Expected: sim.GetValueID(first.Value), ReturnsPrevious: true}, func() {
			write, gate, _ = s.commitUnanswered(wire.OperationSet, first.Key)
		})
		later := s.putKey(first.Key)
		s.putKey(s.newKey(0))
		disturb(s)
		s.finishWrite(write, gate)
		require.Equal(s.t, history.Reply{Previous: sim.GetValueID(first.Value)}, s.requireApplied(write).Extension.Reply)
		s.requireValues(later)
		s.startNodes(s.a, s.b, s.c)
		s.verifyLosslessRecovery()
	})
}

func TestDelayedAttemptOfAFailedConditionHasNoEffect(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		key := s.writeKey().Key
		s.WithArguments(history.Arguments{Condition: history.IfAbsent}, func() {
			fate := sim.ClientFate{BreaksConnection: true, Delay: 500 * time.Millisecond}
			require.Equal(s.t, wire.VerdictFails, s.finishWrite(s.startWrite(wire.OperationSet, key, longWriteTimeout, fate)).Verdict)
		})
		s.deleteKey(key)
		s.Run(time.Second)
		s.requireAbsent(s.Get(key))
		s.verifyLosslessRecovery()
	})
}

func TestFailedConditionAwaitsTheWriteThatItSaw(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Block(s.a.Address(), s.b.Address())
		uncommitted := s.sendWrite(s.a)
		s.Run(10 * time.Millisecond)
		s.WithArguments(history.Arguments{Condition: history.IfAbsent}, func() {
			write := s.Send(s.a.ID, wire.OperationSet, uncommitted.Key)
			s.waitUntil("the conditional write is answered", func() bool { return write.Answered })
			require.True(s.t, uncommitted.IsOK() || !write.IsOK())
		})
	})
}

func TestDeposedPrimaryFailsNoConditionOnAStaleValue(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		key := s.writeKey().Key
		s.Isolate(s.a.Address())
		s.waitForWriteSet(s.b, s.c)
		s.deleteKey(key)
		s.WithArguments(history.Arguments{Condition: history.IfAbsent}, func() {
			require.False(s.t, s.Request(s.a.ID, wire.OperationSet, key).IsOK())
		})
	})
}

func TestCongestionDoesNotReportAnAppliedWriteAsRefused(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.SetValueSize(1024)
		first := s.writeKey()
		s.SetCongested(true)
		s.After(quietPeriod, func() { s.SetCongested(false) })
		write := s.requestWith(history.Arguments{ReturnsPrevious: true}, wire.OperationSet, first.Key)
		require.Equal(s.t, sim.GetValueID(first.Value), s.requireApplied(write).Extension.Reply.Previous)
		s.verifyLosslessRecovery()
	})
}

func TestWriteThatDependsOnADamagedKeyIsRefused(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(8)
		key := s.getManifest().Files[len(s.getManifest().Files)-1].SmallestKey
		s.loseBlock(0)
		variants := map[wire.Operation][]history.Arguments{
			wire.OperationSet: {
				{Condition: history.IfAbsent}, {Condition: history.IfPresent}, {Condition: history.IfEqual}, {ReturnsPrevious: true}, {KeepsTTL: true},
			},
			wire.OperationDelete:     {{Condition: history.IfEqual}},
			wire.OperationExpire:     {{}, {TTL: time.Hour}},
			wire.OperationTimeToLive: {{}},
		}
		for _, operation := range slices.Sorted(maps.Keys(variants)) {
			for _, arguments := range variants[operation] {
				require.Equal(s.t, wire.StatusDamaged, s.requestWith(arguments, operation, key).Response.Status, "%d %+v", operation, arguments)
			}
		}
		s.requireApplied(s.requestWith(history.Arguments{TTL: time.Hour}, wire.OperationSet, key))
		s.requireValues(s.requireApplied(s.requestWith(history.Arguments{Condition: history.IfPresent}, wire.OperationSet, key)))
	})
}
