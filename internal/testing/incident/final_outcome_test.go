package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// startUnreplicatedWrite returns a pending write of key that the backups in omitted have not received, and the other members have synced.
func (s *scenario) startUnreplicatedWrite(key string, omitted ...*sim.Node) *sim.Call {
	s.waitForIdleDisks()
	var filters []*interceptor[*wire.Replication]
	for _, backup := range omitted {
		filters = append(filters, interceptMessages(s, s.a.Address(), backup.Address(), sim.Drop, hasPreparedEntries))
	}
	write := s.RouteWrite(wire.OperationSet, key, longWriteTimeout)
	s.Run(quietPeriod / 2)
	for _, filter := range filters {
		filter.fate = sim.Deliver
	}
	return write
}

func TestLoneReaderGivesNoReceiptForAnEntryOnOneDisk(t *testing.T) {
	variants := map[string]func(*scenario){
		"same run":  func(*scenario) {},
		"restarted": func(s *scenario) { s.waitForIdleDisks(); s.killNodes(s.c); s.startNodes(s.c) },
	}
	runVariants(t, sim.Options{Configure: disableMarks}, variants, func(s *scenario, disturb func(*scenario)) {
		write := s.startUnreplicatedWrite(s.newKey(0), s.b)
		s.a.Wipe()
		s.killNodes(s.b)
		s.waitForReader(s.c)
		disturb(s)
		s.waitForReader(s.c)
		s.requireValues(write)
		s.requireNever(observationPeriod, "the write is answered", func() bool { return write.Answered })
		s.startNodes(s.b)
		s.waitUntil("the write has its receipt", write.IsOK)
		require.GreaterOrEqual(s.t, s.b.GetReplica(0).GetPrepared(), write.Response.Decree)
		s.startNodes(s.a)
		s.verifyLosslessRecovery()
	})
}

func TestLoneReaderDoesNotRefuseAWriteThatARebuildCanRevive(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		write := s.startUnreplicatedWrite(s.newKey(0), s.b, s.c)
		beforeSeal := s.Now()
		s.killNodes(s.a, s.b)
		s.waitForReader(s.c)
		s.requireNever(observationPeriod, "the write is answered", func() bool { return write.Answered })

		s.LeaveFaultModel() // The continuous checks require that a seal is never lost.
		s.loseWritesSince(s.c, beforeSeal)
		s.loseMetadata()
		s.rebuildMetadata()
		s.waitUntil("the write has its receipt", write.IsOK)
		require.EqualValues(s.t, initialWriteCount+1, s.GetRecord(0).LastSeal().Position.Decree)
		s.requireValues(write)
	})
}

// The successor cannot tell whether the first attempt has an entry on the former primary.
func TestNewPrimaryFailsNoRetriedConditionBeforeTwoDisksHaveTheSeal(t *testing.T) {
	variants := map[string]model.Role{"slow primary": model.RolePrimary, "slow backup": model.RoleBackup}
	runVariants(t, sim.Options{Configure: disableMarks}, variants, func(s *scenario, slowRole model.Role) {
		key := s.writeKey().Key
		s.waitForIdleDisks()
		var write *sim.Call
		var gate *retryGate
		s.WithArguments(history.Arguments{Condition: history.IfAbsent}, func() {
			write, gate = s.startWrite(wire.OperationSet, key, longWriteTimeout, sim.ClientFate{BreaksConnection: true})
		})
		const stall = 400 * time.Millisecond
		ballot, syncedAt := s.GetRecord(0).Ballot, time.Duration(0)
		for _, member := range []*sim.Node{s.b, s.c} {
			interceptMessages(s, sim.Meta, member.Address(), sim.Deliver, func(sent *wire.Assignment) bool {
				if len(sent.Records) > 0 && sent.Records[0].Ballot > ballot && sent.Records[0].FindCopy(member.ID).Role == slowRole && syncedAt == 0 {
					member.StallDisk(stall)
					syncedAt = s.Now() + stall
				}
				return false
			})
		}
		s.stopNodes(s.a)
		require.Equal(s.t, wire.VerdictFails, s.finishWrite(write, gate).Verdict)
		require.NotZero(s.t, syncedAt)
		require.GreaterOrEqual(s.t, s.Now(), syncedAt)
	})
}

// The other two copies cannot tell that the reader has shown the entry, so a lower seal would undo a read.
func TestSealedEntryThatOnlyALostReaderHeldNeedsAnApproval(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		beforeWrite := s.waitForIdleDisks()
		write := s.startUnreplicatedWrite(s.newKey(0), s.b)
		s.loseWritesSince(s.a, beforeWrite)
		s.cutPower(s.b)
		s.waitForReader(s.c)
		s.requireValues(write)
		s.killNodes(s.c)
		s.startNodes(s.a, s.b)
		s.requireLossRange(s.requireUnproven(s.c).Loss, initialWriteCount+1, initialWriteCount+1, recovery.SourceSeal)
		require.False(s.t, write.Answered)
	})
}
