package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The replaced copy C returns while the members' periodic heartbeats, which report the lost block, are dropped.
func TestReplacedCopySurvivesDroppedHeartbeats(t *testing.T) {
	variants := map[string]func(*wire.Heartbeat) bool{
		"every heartbeat":     func(*wire.Heartbeat) bool { return true },
		"periodic heartbeats": func(heartbeat *wire.Heartbeat) bool { return heartbeat.Sequence != 0 },
	}
	runVariants(t, replacementOptions, variants, func(s *scenario, isDropped func(*wire.Heartbeat) bool) {
		s.missCheckpoints()
		s.waitUntilHealthy()
		s.loseBlock(0)
		s.Run(time.Second)
		for _, member := range s.getWriteSet() {
			interceptMessages(s, member.Address(), sim.Meta, sim.Drop, isDropped)
			interceptMessages(s, member.Address(), s.c.Address(), sim.Drop, func(*wire.Replication) bool { return true })
		}
		s.Run(observationPeriod / 2)
		s.startNodes(s.c)
		s.Run(observationPeriod)
		s.restoreNetwork()
		s.Run(20 * time.Second)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable, "quarantine has %d items", len(s.listQuarantine()))
	})
}

// hideBadBlock damages one block of the oldest table on every member after a power cut, so that no cache holds it.
func (s *scenario) hideBadBlock() {
	s.t.Helper()
	members, file := s.getWriteSet(), s.getManifest().Files[len(s.getManifest().Files)-1]
	s.cutPower(members...)
	s.damageBlock(file, 1)
	s.startNodes(members...)
	s.waitUntilHealthy()
	s.Run(2 * observationPeriod)
}

func (s *scenario) waitForRetirement() {
	s.t.Helper()
	s.waitUntil("the surplus copy is deleted", func() bool { return len(s.GetRecord(0).Copies) == model.ReplicaCount })
}

// verifyRestoredKeys requires every key without an approval, and then the deletion of the surplus copy.
func (s *scenario) verifyRestoredKeys() {
	s.t.Helper()
	s.Run(10 * time.Second)
	s.waitForRetirement()
	require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
	require.Empty(s.t, s.listQuarantine())
	_, err := s.VerifyHistory()
	require.NoError(s.t, err)
}

func (s *scenario) decommissionFormerCopy() {
	s.t.Helper()
	_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
		leader.Decommission([]string{getName(s.c)}, func(err error) { done(struct{}{}, err) })
	})
	require.NoError(s.t, err)
}

// holdTable drops C with the table that the members keep.
func (s *scenario) holdTable() {
	s.writeTable(100)
	s.dropReplica(s.c)
}

func TestIncident53FormerCopyStaysUntilTheMembersHaveVerified(t *testing.T) {
	variants := map[string]func(*scenario){
		"copy has the table":   (*scenario).holdTable,
		"copy has the entries": (*scenario).missCheckpoints,
	}
	runVariants(t, replacementOptions, variants, func(s *scenario, dropCopy func(*scenario)) {
		dropCopy(s)
		s.waitUntilHealthy()
		s.hideBadBlock()
		s.startNodes(s.c)
		s.verifyRestoredKeys()
	})
}

// The members keep running, and their page caches hide the bad sector.
func TestIncident53VerificationReadsTheDevice(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.holdTable()
		s.waitUntilHealthy()
		members := s.getWriteSet()
		for _, member := range members {
			require.NoError(s.t, fault.DamageCachedSector(member.Disk.FS(), getFirstSector(s.getManifest().Files[0]), fault.ModeZero, s.seed))
		}
		s.startNodes(s.c)
		s.waitForRetirement()
		s.cutPower(members...)
		s.startNodes(members...)
		s.waitUntilHealthy()
		s.verifyRestoredKeys()
	})
}

// The write is in no table, and its log sector is bad on every member.
func TestIncident53VerificationCoversTheLog(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		write := s.writeKey()
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.waitUntilHealthy()
		s.writeKey()
		s.waitForIdleDisks()
		members := s.getWriteSet()
		for _, member := range members {
			s.damageSector(member, s.findLogSectors(member, write.Key)[0], fault.ModeZero)
		}
		s.startNodes(s.c)
		s.waitForRetirement()
		s.cutPower(members...)
		s.startNodes(members...)
		s.verifyLosslessRecovery()
	})
}

// The lost table also holds a write that C missed.
func TestIncident53UnprovenFormerCopyIsQuarantined(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		writes := s.writeKeys(20)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.putKey(writes[0].Key)
		s.writeTable(0)
		s.waitUntilHealthy()
		s.hideBadBlock()
		s.startNodes(s.c)
		s.Run(10 * time.Second)
		items := s.listQuarantine()
		require.Len(s.t, items, 1)
		require.Equal(s.t, initialWriteCount+len(writes), items[0].EntryCount)
	})
}

// dropChanges removes the requests of kind from the heartbeats of sender, which still arrive.
func (s *scenario) dropChanges(sender sim.Address, kind wire.ChangeKind) {
	interceptMessages(s, sender, sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
		heartbeat.Changes = slices.DeleteFunc(heartbeat.Changes, func(change wire.ChangeRequest) bool { return change.Kind == kind })
		return false
	})
}

// The leader hears from every member for many leases, and never of the lost block.
func TestIncident53HeartbeatsWithoutAReportProveNothing(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.missCheckpoints()
		s.waitUntilHealthy()
		s.dropChanges(anyAddress, wire.ChangeLostBlocks)
		s.dropDonations()
		s.loseBlock(0)
		s.startNodes(s.c)
		s.requireNever(5*observationPeriod, "c has a role", func() bool { return getRole(s.c) != model.RoleNone })
		s.restoreNetwork()
		s.verifyRestoredKeys()
	})
}

// The members have verified, but A's report is withheld until something has changed and the block has gone bad.
func TestIncident53EarlierVerificationDoesNotCount(t *testing.T) {
	variants := map[string]func(*scenario){
		"members restart": (*scenario).hideBadBlock,
		"new leader": func(s *scenario) {
			s.damageBlock(s.getManifest().Files[0], 1)
			s.ElectLeader()
		},
		"new checkpoint": func(s *scenario) {
			s.a.GetReplica(0).RequestCheckpoint()
			s.waitUntil("the primary has switched", func() bool { return len(s.getManifest().Files) == 2 })
			s.damageBlock(s.getManifest().Files[0], 1)
		},
	}
	runVariants(t, replacementOptions, variants, func(s *scenario, change func(*scenario)) {
		s.writeTable(100)
		s.writeKeys(10)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.waitUntilHealthy()
		s.dropChanges(s.a.Address(), wire.ChangeVerified)
		s.startNodes(s.c)
		s.requireNever(time.Second, "c is retired", func() bool { return getRole(s.c) == model.RoleRetired })
		change(s)
		s.restoreNetwork()
		s.verifyRestoredKeys()
	})
}

// C is retired while it is paused, and the block goes bad before it resumes.
func TestIncident53OutdatedRetirementIsRevoked(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.holdTable()
		s.waitUntilHealthy()
		s.startNodes(s.c)
		s.waitUntil("the record retires c", func() bool { return s.GetRecord(0).FindCopy(s.c.ID).Role == model.RoleRetired })
		s.c.Pause()
		s.Run(2 * observationPeriod)
		s.damageBlock(s.getManifest().Files[0], 1)
		s.c.Resume()
		s.verifyRestoredKeys()
	})
}

func TestIncident53DecommissionedCopyStaysUntilTheMembersHaveVerified(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.missCheckpoints()
		s.waitUntilHealthy()
		s.hideBadBlock()
		s.decommissionFormerCopy()
		s.Run(5 * time.Second)
		require.NotNil(s.t, s.GetRecord(0).FindCopy(s.c.ID))
		s.startNodes(s.c)
		s.verifyRestoredKeys()
		require.Nil(s.t, s.GetRecord(0).FindCopy(s.c.ID))
	})
}

// C has fetched the table that replaces its log, and the table goes bad on every node before C switches to it.
func TestIncident53ReturningCopyVerifiesWhatReplacesItsData(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.missCheckpoints()
		files := s.getManifest().Files
		require.Len(s.t, files, 2)
		interceptMessages(s, anyAddress, s.c.Address(), sim.Drop, func(reply *wire.BlockReply) bool { return reply.Digest == files[0].Digest })
		s.startNodes(s.c)
		s.Run(time.Second)
		for _, node := range s.Nodes {
			s.damageSector(node, getFirstSector(files[1]), fault.ModeZero)
		}
		s.restoreNetwork()
		s.verifySalvage(s.c)
	})
}

// C has fetched an offered table and is then cut off. The table is installed, and goes bad on every node.
func TestIncident53RejoiningCopyVerifiesAnOfferedTable(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		s.writeKeys(20)
		s.waitForIdleDisks()
		interceptMessages(s, s.a.Address(), s.c.Address(), sim.Drop, hasPreparedEntries)
		s.a.GetReplica(0).RequestCheckpoint()
		s.waitUntil("the primary has switched", func() bool { return !s.getManifest().IsEmpty() })
		s.Isolate(s.c.Address())
		s.Run(2 * observationPeriod)
		for _, node := range s.Nodes {
			s.damageSector(node, getFirstSector(s.getManifest().Files[0]), fault.ModeZero)
		}
		s.restoreNetwork()
		s.verifySalvage(s.c)
	})
}
