package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestProofToleratesUnheardNodesUpToItsLimit(t *testing.T) {
	type variant struct {
		options sim.Options
		// provenGone lists the most nodes that a proof can lack, and excessGone one more.
		provenGone []int
		excessGone int
	}
	variants := map[string]variant{
		"8 nodes":              {sim.Options{Nodes: 8}, nil, 0},
		"9 nodes":              {sim.Options{Nodes: 9}, []int{0}, 1},
		"24 nodes":             {sim.Options{Nodes: 24, Racks: 5}, []int{0, 1}, 2},
		"one rack of 24 nodes": {sim.Options{Nodes: 24, Racks: 5}, []int{0, 5, 10, 15, 20}, 1},
	}
	t.Parallel()
	for name, variant := range variants {
		t.Run(name, func(t *testing.T) {
			variant.options.Partitions = 6
			runScript(t, variant.options, func(s *scenario) {
				var gone []*sim.Node
				for _, index := range variant.provenGone {
					gone = append(gone, s.Nodes[index])
				}
				s.Run(time.Second)
				s.DeposeLeader(0)
				tooMany := append(slices.Clone(gone), s.Nodes[variant.excessGone])
				s.killNodes(tooMany...)
				s.haltMetadata(restoreVariant{isWiped: true}, tooMany...)
				_, err := s.RebuildMeta(getNames(tooMany...)...)
				require.ErrorIs(t, err, api.ErrNoProof)

				s.haltMetadata(restoreVariant{}, gone...)
				s.requireProvenRebuild(gone...)
				require.Zero(t, s.restoreService(gone...))
				require.Zero(t, s.restoreService())
				s.verifyRecovery(0)
			})
		})
	}
}

func TestRemovedNodesCostARebuildNoProof(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		removed := s.decommissionSpares()
		s.loseMetadata(removed...)
		s.requireProvenRebuild(removed...)
		s.verifyLosslessRecovery()
	})
}

// The restored service has reached only c, so it has confirmed nothing.
func TestProvenRebuildUndoesTheUnconfirmedSealOfAStaleCopy(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"halted": false, "emptied": true}, func(s *scenario, isWiped bool) {
		s.sealStaleCopy()
		s.haltMetadata(restoreVariant{isWiped: isWiped})
		s.requireProvenRebuild()
		require.Zero(s.t, s.restoreService())
		s.verifyRecovery(0)
	})
}

// Only one node outlives the commit of the upgrade, which it therefore cannot confirm.
func TestNodeWithAnUnconfirmedUpgradeStopsNothingWhenItReturns(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5, Partitions: 4, Version: sim.VersionWithoutLineage}, func(s *scenario) {
		gone, write := s.listNodesExcept(s.a, s.b, s.c)[0], s.writeKey()
		s.SetMigration(true)
		s.DeposeLeader(0)
		s.ElectLeader()
		s.waitUntil("the upgrade is committed", func() bool { return s.GetState().Roster != nil })
		s.killNodes(s.listNodesExcept(gone)...)
		s.Run(time.Second)
		s.loseMetadata(gone)
		s.requireForcedRebuild(gone)
		s.restoreService(gone)
		require.Zero(s.t, s.restoreService())
		s.requireValues(write)
	})
}

// The approval gives up a write that a and b still hold. Its leader's clock reads earlier than that write.
func TestProvenRebuildKeepsAnApprovalWhateverTheClocksRead(t *testing.T) {
	offsets := map[string]time.Duration{"slow": -time.Hour, "fast": time.Hour}
	runVariants(t, sim.Options{Nodes: 5, Version: sim.VersionWithoutLineage}, offsets, func(s *scenario, offset time.Duration) {
		if s.seed%2 == 0 {
			s.migrateMetadata()
		}
		s.waitForIdleDisks()
		others := s.listNodesExcept(s.a, s.b)
		s.killNodes(others...)
		abandoned := s.writeWithTwoMembers()
		s.Run(time.Second)
		s.ShiftLeaderWallClock(offset)
		s.cutPower(s.a, s.b)
		s.startNodes(others...)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		kept := s.approveAndWrite(s.diagnosePartition(0).Loss)
		s.migrateMetadata()

		s.loseMetadata()
		s.requireProvenRebuild()
		require.Zero(s.t, s.restoreService())
		s.requireValues(kept)
		s.verifyRecovery(len(abandoned))
	})
}

// The first write after an approval reaches only a deposed primary, after the failover has sealed at the approved position.
func TestProvenRebuildRevivesNoVoidedWrite(t *testing.T) {
	runVariants(t, sim.Options{Version: sim.VersionWithoutLineage}, map[string]int{"idle": 0, "written": 1}, func(s *scenario, laterWriteCount int) {
		kept := s.writeKey()
		s.waitForIdleDisks()
		s.cutPower(s.a, s.b, s.c)
		s.startNodes(s.a)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.startNodes(s.b, s.c)
		s.waitForWriteSet(s.a, s.b, s.c)
		if s.Run(quietPeriod); s.seed%2 == 0 {
			s.migrateMetadata()
		}
		primary := s.getServer()
		s.Isolate(primary.Address())
		s.waitForSeal()
		voided := s.Send(primary.ID, wire.OperationSet, kept.Key)
		s.Run(quietPeriod / 2)
		s.killNodes(primary)
		s.Heal()
		s.waitForWriteSet(s.listOtherReplicas(primary)...)
		s.writeKeys(laterWriteCount)
		s.migrateMetadata()
		require.False(s.t, voided.IsOK())

		s.loseMetadata()
		s.requireProvenRebuild()
		require.Zero(s.t, s.restoreService())
		s.requireValues(kept)
	})
}

// The disk of b loses a whole registered run, which only the gone node has seen. a and c hold every write.
func TestRunLostByOneLyingDiskCostsNoApproval(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Partitions: 12}, func(s *scenario) {
		gone := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.Run(time.Second)
		s.killNodes(s.listNodesExcept(gone)...)
		s.Run(time.Second)
		beforeStart := s.waitForIdleDisks()
		s.startNodes(s.b)
		s.Run(5 * time.Second)
		s.loseWritesSince(s.b, beforeStart)
		s.killNodes(gone)
		s.haltMetadata(restoreVariant{isWiped: true}, gone)
		s.requireProvenRebuild(gone)
		require.Zero(s.t, s.restoreService(gone))
		require.Zero(s.t, s.restoreService())
		s.verifyRecovery(0)
	})
}

// a and c have confirmed their new write set, and the disk of a loses that.
func TestProofSurvivesOneLyingHolder(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.dropReplica(s.c)
		s.writeKey()
		s.DeposeLeader(0)
		s.b.Kill()
		s.sendWrite(s.a)
		beforeSeal := s.waitForIdleDisks()
		s.c.Start()
		s.ElectLeader()
		s.waitForWriteSet(s.a, s.c)
		s.writeKey()
		s.loseWritesSince(s.a, beforeSeal)
		s.haltMetadata(restoreVariant{isWiped: true})
		s.requireProvenRebuild()
		s.verifyLosslessRecovery()
	})
}

func TestRebuildAsksANodeWhoseDuplicateHasEnded(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.haltMetadata(restoreVariant{isWiped: true})
		duplicate := s.StartCopy(s.b)
		s.Run(time.Second)
		duplicate.Kill()
		s.Run(time.Second)
		s.requireProvenRebuild()
		s.verifyLosslessRecovery()
	})
}

func TestSecondRebuildRequestAwaitsTheCommitOfTheFirst(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.haltMetadata(restoreVariant{isWiped: true})
		s.HoldCommits(true)
		for range 2 {
			s.GetLeader().RestoreMetadata(api.MetaRebuildRequest{}, func(api.MetaRebuild, error) {})
			s.Run(quietPeriod)
		}
		require.Equal(s.t, 1, s.CountProposals())
		s.HoldCommits(false)
		s.verifyLosslessRecovery()
	})
}

// The former primary a reaches the restored leader shortly before the nodes that contradict it.
func TestRestoredLeaderRenewsNoLeaseBeforeTheNodesCanContradictIt(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		key := s.writeKey().Key
		s.Isolate(s.a.Address())
		length := s.GetLogLength()
		s.waitForWriteSet(s.b, s.c)
		s.putKey(key)
		s.RollBack(length)
		s.BreakStalledLinks()
		s.Heal()
		s.CutFromNodes(s.a.Address(), true, true)
		s.Block(s.b.Address(), sim.Meta)
		s.Block(s.c.Address(), sim.Meta)
		s.ElectLeader()
		s.Run(150 * time.Millisecond)
		read := s.Send(s.a.ID, wire.OperationGet, key)
		s.requireNever(50*time.Millisecond, "a read of the overwritten value", read.IsOK)
		s.Heal()
		s.waitUntil("the service has halted", s.IsHalted)
	})
}

func TestRebuildProvesNothingWithLogsThatLostRecordsToBadSectors(t *testing.T) {
	modes := map[string]string{"flipped bits": fault.ModeFlip, "read errors": fault.ModeEIO}
	runVariants(t, withoutRemoteMarks, modes, func(s *scenario, mode string) {
		s.damageLogsSinceDrop(mode)
		s.loseMetadata()
		s.rebuildMetadata()
		s.requireNever(waitTimeout, "a seal", s.watchForSeal())
	})
}

func TestReadOnlyRunIsUnheardInARebuild(t *testing.T) {
	runVariants(t, withoutRemoteMarks, logFileDamages, func(s *scenario, damage func(*scenario, *sim.Call)) {
		write := s.writeUntilReclamation()
		s.killNodes(s.Nodes...)
		damage(s, write)
		s.loseMetadata()
		require.Equal(s.t, getNames(s.a), s.rebuildMetadata().Unheard)
	})
}

func TestLogWithLostRecordsIsUnheardInARebuildUntilItsNextAssignment(t *testing.T) {
	variants := map[string]sim.Fate{"without an assignment": sim.Drop, "after an assignment": sim.Deliver}
	runVariants(t, withoutRemoteMarks, variants, func(s *scenario, fate sim.Fate) {
		writes := s.writeKeys(2)
		s.waitForIdleDisks()
		s.killNodes(s.Nodes...)
		for _, sector := range s.findLogSectors(s.a, writes[0].Key) {
			s.damageSector(s.a, sector, fault.ModeFlip)
		}
		interceptMessages[*wire.Assignment](s, sim.Meta, s.a.Address(), fate, nil)
		s.a.Start()
		s.Run(fileCheckPeriod)
		s.killNodes(s.a)
		s.restoreNetwork()
		s.loseMetadata()
		if unheard := s.rebuildMetadata().Unheard; fate == sim.Drop {
			require.Equal(s.t, getNames(s.a), unheard)
		} else {
			require.Empty(s.t, unheard)
		}
	})
}

func TestIncident59EmptyNodesCountAsUnheard(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		successors, write := s.relocatePartition()
		var disks []fault.Image
		for _, node := range successors {
			disks = append(disks, node.Unmount())
		}
		s.loseMetadata()
		_, err := s.RebuildMeta()
		require.ErrorContains(s.t, err, getName(successors[0]))

		swapDisks(successors, disks)
		s.haltMetadata(restoreVariant{})
		s.requireProvenRebuild()
		require.Zero(s.t, s.restoreService())
		s.requireValues(write)
	})
}

func (s *scenario) writeThrough(decree model.Decree) {
	s.t.Helper()
	s.writeKeys(int(decree - s.a.GetReplica(0).GetLastDecree()))
}

// The primary's request names a record by an index of the lost log, which is above those of the rebuilt one.
func TestLimitRequestFromBeforeARebuildBlocksNoLaterOne(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.repeatLoggedRuns(10, s.c)
		s.waitUntilHealthy()
		s.haltMetadata(restoreVariant{isWiped: true})
		requests := interceptMessages(s, s.a.Address(), sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool { return len(heartbeat.Changes) > 0 })
		s.writeThrough(s.a.GetReplica(0).GetRecord().DecreeLimit)
		interceptMessages[*wire.Assignment](s, sim.Meta, s.a.Address(), sim.Drop, nil)
		s.requireProvenRebuild()
		// The node repeats its request, as on a new connection.
		interceptMessages(s, s.a.Address(), sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
			heartbeat.Changes = requests.matches[len(requests.matches)-1].Changes
			return false
		})
		s.Run(quietPeriod)
		s.restoreNetwork()
		s.writeThrough(s.GetRecord(0).DecreeLimit + 1)
	})
}

// Only the gone c holds the entry that has made it the lone reader, so the proven log names no lease of it.
func TestProvenRebuildOutlastsTheLeaseOfAnUnheardLoneReader(t *testing.T) {
	options := sim.Options{Nodes: 9, Configure: func(settings *config.Settings) { settings.Lease = 3 * time.Second }}
	runScript(t, options, func(s *scenario) {
		key := s.writeKey().Key
		s.DeposeLeader(0)
		s.stopNodes(s.listNodesExcept(s.c)...)
		s.ElectLeader()
		s.waitForReader(s.c)
		s.Isolate(s.c.Address())
		s.RollBack(0)
		s.ElectLeader()
		for _, node := range s.Nodes {
			node.Start()
		}
		s.waitUntil("the service has halted", s.IsHalted)
		s.requireProvenRebuild(s.c)
		s.waitForWriteSet(s.a, s.b)
		s.putKey(key)
		require.False(s.t, s.Request(s.c.ID, wire.OperationGet, key).IsOK(), "the lone reader serves an overwritten value")
	})
}

// The log of the forced rebuild has no run of c to compare its disk with.
func TestShortLogWithoutARegisteredRunIsUnheard(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForIdleDisks()
		image := s.c.Disk.Snapshot()
		s.writeKey()
		s.c.Restore(image)
		s.haltMetadata(restoreVariant{isWiped: true}, s.c)
		s.restoreService(s.c)
		s.haltMetadata(restoreVariant{isWiped: true})
		require.Equal(s.t, getNames(s.c), s.rebuildMetadata().Unheard)
	})
}
