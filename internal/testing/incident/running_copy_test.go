package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// cutRunFromMeta drops the messages between member's present run and the metadata service. A copy of member still reaches it.
func (s *scenario) cutRunFromMeta(member *sim.Node) {
	run := s.GetRecord(0).FindCopy(member.ID).Run
	interceptMessages(s, member.Address(), sim.Meta, sim.Drop, func(sent *wire.Heartbeat) bool { return sent.Run == run })
	interceptMessages(s, sim.Meta, member.Address(), sim.Drop, func(sent *wire.Assignment) bool { return sent.Run == run })
	interceptMessages(s, sim.Meta, member.Address(), sim.Drop, func(sent *wire.Fence) bool { return sent.Run == run })
}

// A copy of b becomes the lone reader, and shows a write that the unfenced write set commits only after a read has begun there.
func TestReadWithoutALeaseReflectsTheWriteThatItAwaited(t *testing.T) {
	operations := map[string]wire.Operation{"set": wire.OperationSet, "delete": wire.OperationDelete}
	runVariants(t, markOptions, operations, func(s *scenario, operation wire.Operation) {
		s.waitForOutsider()
		key := s.writeKey().Key
		for _, member := range s.getWriteSet() {
			s.cutRunFromMeta(member)
		}
		marks := interceptMessages(s, s.c.Address(), s.b.Address(), sim.Drop, hasMark)
		s.Send(s.a.ID, operation, key)
		s.waitUntil("b counts as down", func() bool { return !s.GetLeader().GetStatus().Nodes[s.b.ID].Alive })
		duplicate := s.StartCopy(s.b)
		defer duplicate.Kill()
		s.waitForReader(duplicate)

		s.Nodes[s.b.ID] = duplicate // Clients and peers reach the process in s.Nodes.
		first := s.Request(s.b.ID, wire.OperationGet, key)
		s.Nodes[s.b.ID] = s.b
		require.True(s.t, first.IsOK())
		second := s.Send(s.a.ID, wire.OperationGet, key)
		s.requireNever(quietPeriod, "an answer before the commit", func() bool { return second.Answered })
		marks.fate = sim.Deliver
		s.waitUntil("the old primary answers", second.IsOK)
		require.Equal(s.t, first.Response.Found, second.Response.Found)
		require.Equal(s.t, first.Value, second.Value)
	})
}

func TestCopyOfARunningPrimaryWaitsOutItsLease(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		key, ballot := s.writeKey().Key, s.GetRecord(0).Ballot
		s.cutRunFromMeta(s.a)
		s.a.DisconnectFromLeader()
		duplicate := s.StartCopy(s.a)
		s.Nodes[s.a.ID] = duplicate
		defer s.a.Kill()
		s.waitUntil("the partition has opened again", func() bool { return !s.GetRecord(0).Sealed && s.GetRecord(0).Ballot > ballot })
		write := s.putKey(key)
		s.Nodes[s.a.ID] = s.a
		read := s.Request(s.a.ID, wire.OperationGet, key)
		s.Nodes[s.a.ID] = duplicate
		require.True(s.t, !read.IsOK() || read.Value == write.Value, "the original primary answers with the overwritten value")
	})
}

func TestApprovalOfALoneWitnessWaitsForTheOldPrimarysIsolation(t *testing.T) {
	options := markOptions
	options.Configure = func(settings *config.Settings) {
		disableMarks(settings)
		settings.IsolationTimeout, settings.ReplaceLoneAfter = 12*time.Second, time.Millisecond
	}
	runScript(t, options, func(s *scenario) {
		for _, member := range s.getWriteSet() {
			s.cutRunFromMeta(member)
		}
		s.waitUntil("b counts as down", func() bool { return !s.GetLeader().GetStatus().Nodes[s.b.ID].Alive })
		s.Run(time.Second)
		duplicate := s.StartCopy(s.b)
		defer duplicate.Kill()
		s.waitUntil("the copy has registered", duplicate.HasLease)
		s.startTool(s.diagnosePartition(0).Loss.Token)
		s.waitUntil("the copy serves", func() bool { return getRole(duplicate).IsServer() })
		require.False(s.t, s.Request(s.a.ID, wire.OperationSet, s.newKey(0)).IsOK(), "the old primary acknowledges a new write")
	})
}

// The copy's tail is verified, and it reaches its remote mark, so it has every write. Its fence has not reached the original.
func TestCopyWithMemoryWaitsForTheOldPrimarysIsolation(t *testing.T) {
	options := markOptions
	options.Configure = func(settings *config.Settings) {
		settings.IsolationTimeout, settings.ReplaceLoneAfter = 12*time.Second, time.Millisecond
	}
	runScript(t, options, func(s *scenario) {
		s.waitForOutsider()
		key := s.writeKey().Key
		for _, member := range s.getWriteSet() {
			s.cutRunFromMeta(member)
		}
		s.waitUntil("b counts as down", func() bool { return !s.GetLeader().GetStatus().Nodes[s.b.ID].Alive })
		duplicate := s.StartCopyWithMemory(s.b)
		defer duplicate.Kill()
		s.waitForReader(duplicate)
		require.Equal(s.t, string(recovery.RuleVerifiedTail), s.getLastSeal().Rule)
		s.requireOpeningAfterLastRead(key)
	})
}

// requireOpeningAfterLastRead waits until the partition opens, and requires that the old primary a then confirms no read of key.
func (s *scenario) requireOpeningAfterLastRead(key string) {
	s.t.Helper()
	s.waitUntil("the partition opens", func() bool { return !s.GetRecord(0).Sealed })
	require.False(s.t, s.Request(s.a.ID, wire.OperationGet, key).IsOK(), "an opening while the old primary confirms reads")
}
