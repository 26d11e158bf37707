package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// watchForSeal returns the condition that the partition is sealed, or has been sealed since this call.
func (s *scenario) watchForSeal() func() bool {
	fence := s.GetRecord(0).LastSeal().Fence
	return func() bool { return s.GetRecord(0).Sealed || s.GetRecord(0).LastSeal().Fence != fence }
}

// startUntilNextEpoch starts nodes, and returns the first record that follows.
func (s *scenario) startUntilNextEpoch(nodes ...*sim.Node) *model.Record {
	s.t.Helper()
	epoch := s.GetRecord(0).Epoch
	for _, node := range nodes {
		node.Start()
	}
	s.waitUntil("the record has changed", func() bool { return s.GetRecord(0).Epoch > epoch })
	return s.GetRecord(0)
}

func TestWitnessesAtTheRecoveryPointOpenInOneRecord(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.cutPowerWithLostWrite()
		s.requireStaysDead()
		require.False(s.t, s.startUntilNextEpoch(s.b, s.c).Sealed)
		s.requireSealAt(recovery.RuleTwoWitnesses, write)
		s.requireValues(write)
		s.waitForIdleDisks()
		s.killNodes(s.b, s.c)
		s.startNodes(s.b)
		s.waitForReader(s.b) // The opening has verified its tail.
		s.startNodes(s.a, s.c)
		s.verifyLosslessRecovery()
	})
}

func TestWitnessAtTheSealJoinsTheLoneReaderInOneRecord(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.cutPower(s.a, s.b)
		s.waitForReader(s.c)
		require.False(s.t, s.startUntilNextEpoch(s.b).Sealed)
		s.startNodes(s.a)
		s.verifyLosslessRecovery()
	})
}

func TestCopyBelowTheRecoveryPointIsAssembledFirst(t *testing.T) {
	variants := map[string]func(*scenario){
		"shorter": func(s *scenario) { s.cutPowerWithLostWrite(s.b) },
		"damaged": func(s *scenario) { s.damageFrame(s.b, s.cutPowerWithLostWrite(), fault.ModeZero) },
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, cutPower func(*scenario)) {
		cutPower(s)
		s.requireStaysDead()
		require.True(s.t, s.startUntilNextEpoch(s.b, s.c).Sealed)
		s.startNodes(s.a)
		s.verifyLosslessRecovery()
	})
}

func TestUnverifiedFormerCopyIsAssembledFirst(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.cutPower(s.c)
		s.waitForWriteSet(s.a, s.b)
		s.cutPower(s.b)
		s.waitForReader(s.a)
		require.Equal(s.t, model.RoleAssembler, s.startUntilNextEpoch(s.c).FindCopy(s.c.ID).Role)
		s.startNodes(s.b)
		s.verifyLosslessRecovery()
	})
}

// A node with a stalled disk answers a fence without waiting for its log.
func TestFetchedCheckpointIsNoHistoryUntilItsStateIsDurable(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.dropReplica(s.c)
		s.writeKey()
		s.flushAllEntries()
		checkpoint := s.getManifest().Position
		getSurvivor := func() *recovery.Survivor {
			return new(recovery.NewSurvivor(s.GetRecord(0), s.c.GetReplica(0).GetEvidence(s.GetRecord(0).Epoch, model.Member{})))
		}
		s.c.Start()
		s.waitUntil("c has the checkpoint", func() bool { return getSurvivor().Checkpoint == checkpoint })
		require.False(s.t, getSurvivor().HasHistory(checkpoint))
		s.verifyLosslessRecovery()
		require.True(s.t, getSurvivor().HasHistory(getSurvivor().GetPrepared()))
	})
}

func TestPrimaryWithALeasePreventsADirectOpening(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitUntil("the primary has a lease", s.a.HasLease)
		s.Isolate(s.a.Address())
		s.a.DisconnectFromLeader()
		require.Len(s.t, s.startUntilNextEpoch().LeaseHolders, 1)
		s.waitForWriteSet(s.b, s.c)
		s.Heal()
		s.verifyLosslessRecovery()
	})
}

// The primary's heartbeats resume while the record is being stored. The simulation checks that it never has a lease beside its successor.
func TestPrimaryGetsNoRenewalDuringADirectOpening(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForHolderCount(2)
		s.cutFromMeta(s.a)
		s.HoldCommits(true)
		s.waitUntil("a change follows b's fence", func() bool { return getRole(s.b) == model.RoleNone && s.CountProposals() > 0 })
		s.Run(quietPeriod) // The opening may be queued behind the proposals that drop a as a mark holder.
		interceptMessages(s, sim.Meta, s.a.Address(), sim.Drop, func(assignment *wire.Assignment) bool {
			return len(assignment.Records) > 0 && assignment.Records[0].FindServer().Node != s.a.ID
		})
		s.Heal()
		s.Run(s.Config.Settings.Lease)
		s.HoldCommits(false)
		s.waitUntil("the opening is stored", func() bool { return s.getServer() != s.a })
		require.False(s.t, s.GetRecord(0).Sealed)
		require.Equal(s.t, model.RolePrimary, getRole(s.a))
		require.False(s.t, s.a.HasLease())
		s.restoreNetwork()
		s.verifyLosslessRecovery()
	})
}
