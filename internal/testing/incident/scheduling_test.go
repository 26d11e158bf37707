package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// balanceTimeout covers a few balancing rounds.
const balanceTimeout = 3 * time.Minute

func replaceSoon(settings *config.Settings) {
	keepEntriesInLog(settings)
	settings.ReplaceAfter = 2 * time.Second
}

func (s *scenario) listRecords() (records []*model.Record) {
	for _, partition := range s.GetState().Partitions {
		records = append(records, partition.Record)
	}
	return records
}

func (s *scenario) countRecords(matches func(*model.Record) bool) int {
	return len(slices.DeleteFunc(s.listRecords(), func(record *model.Record) bool { return !matches(record) }))
}

func isSealed(record *model.Record) bool { return record.Sealed }

// listDomain returns the nodes of the rack or zone name.
func (s *scenario) listDomain(name string) []*sim.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool {
		return s.Config.Nodes[node.ID].Rack != name && s.Config.Nodes[node.ID].Zone != name
	})
}

// isMisplaced reports whether two members of record share a rack or a zone.
func (s *scenario) isMisplaced(record *model.Record) bool {
	for index, member := range record.WriteSet {
		for _, other := range record.WriteSet[:index] {
			if a, b := s.Config.Nodes[member.Node], s.Config.Nodes[other.Node]; a.Rack == b.Rack || a.Zone != "" && a.Zone == b.Zone {
				return true
			}
		}
	}
	return false
}

// pollUntil is waitUntil for a condition that is too costly to check after every step.
func (s *scenario) pollUntil(timeout time.Duration, description string, condition func() bool) {
	s.t.Helper()
	for deadline := s.Now() + timeout; !condition(); s.Run(100 * time.Millisecond) {
		require.NoError(s.t, s.Err())
		require.Less(s.t, s.Now(), deadline, "timeout while waiting until %s; alarms: %q", description, s.listAlarms())
	}
}

func (s *scenario) waitForAlarm(text string) {
	s.t.Helper()
	s.pollUntil(time.Minute, "an alarm says "+text, func() bool { return strings.Contains(strings.Join(s.listAlarms(), "\n"), text) })
}

// waitForPlacement waits until each partition has exactly three copies, in different racks and zones.
func (s *scenario) waitForPlacement() {
	s.t.Helper()
	s.pollUntil(balanceTimeout, "the placement has converged", func() bool {
		return s.IsHealthy() && len(s.listAlarms()) == 0 &&
			s.countRecords(func(record *model.Record) bool {
				return len(record.Copies) != model.ReplicaCount || s.isMisplaced(record)
			}) == 0
	})
}

// fillPartition is fillTables for one partition.
func (s *scenario) fillPartition(partition model.PartitionID, keyCount int) {
	s.SetValueSize(rebuildValueSize)
	for range keyCount {
		s.putKey(s.newKey(partition))
	}
	s.fillTables(0)
}

// magnifySizes makes the leader take every partition for one of 1 GiB, so that it admits only a few copies at a time.
func (s *scenario) magnifySizes() {
	interceptMessages(s, anyAddress, sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
		if report := heartbeat.Rebuild; report != nil {
			for _, list := range [][]wire.PartitionBytes{report.Sizes, report.Copies} {
				for index := range list {
					list[index].Bytes += 1 << 30
				}
			}
			report.FreeBytes = 1 << 50
		}
		return false
	})
}

func (s *scenario) countTableFiles(node *sim.Node) int {
	names, _ := node.Disk.FS().List("tables") // The directory appears with the first table.
	return len(names)
}

func TestSecondCopiesStartWithTheMostRefusedWrites(t *testing.T) {
	const hot = 23
	variants := map[string]struct{ before, during func(*scenario) }{
		"accepted before the outage": {before: func(s *scenario) {
			s.SetValueSize(0)
			for key, count := s.newKey(hot), 0; count < 200; count++ {
				s.putKey(key)
			}
			s.fillTables(0)
		}},
		"refused during it": {during: func(s *scenario) { s.a.ReportRefusals(wire.Refusals{Partition: hot, Count: 200}) }},
	}
	options := sim.Options{Partitions: hot + 1, Configure: keepEntriesInLog}
	runVariants(t, options, variants, func(s *scenario, demand struct{ before, during func(*scenario) }) {
		s.magnifySizes()
		s.fillTables(4)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
		if demand.before != nil {
			demand.before(s)
		}
		s.b.Wipe()
		s.c.Wipe()
		s.ElectLeader()
		s.waitForReader(s.a)
		if demand.during != nil {
			demand.during(s)
		}
		s.Run(2 * time.Second)
		s.startNodes(s.b)
		s.waitUntil("the busiest partition is writable", func() bool {
			runningCount := s.countRecords(func(record *model.Record) bool { return record.Sealed && record.FindCopy(s.b.ID).Second })
			require.LessOrEqual(s.t, runningCount, 4, "three running copies, and one that is complete")
			return !s.GetRecord(hot).Sealed
		})
		require.GreaterOrEqual(s.t, s.countRecords(isSealed), hot-2)
		s.waitUntil("every partition is writable", func() bool { return s.countRecords(isSealed) == 0 })
	})
}

func TestEstimateIsWithinAQuarterAfterTheFirstFifth(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Partitions: 60, Configure: keepEntriesInLog}, func(s *scenario) {
		s.fillTables(rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate / 2))})
		s.killNodes(s.b, s.c)
		s.decommissionNode(s.b)
		s.decommissionNode(s.c)
		start := s.Now()
		var predictedSeconds []float64
		s.pollUntil(time.Minute, "the rebuild has ended", func() bool {
			predictedSeconds = append(predictedSeconds, (s.Now()-start).Seconds()+s.getRebuildStatus().EstimatedSeconds)
			return s.IsHealthy()
		})
		for _, predicted := range predictedSeconds[len(predictedSeconds)/5:] {
			require.InEpsilon(s.t, (s.Now() - start).Seconds(), predicted, 0.25, "%.0f", predictedSeconds)
		}
	})
}

func TestReturningCopyDoesNotWaitForItsReplacement(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Configure: keepEntriesInLog}, func(s *scenario) {
		s.fillTables(8 * rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
		traffic := s.measureBlocks(anyAddress, anyAddress)
		s.cutPower(s.a, s.b, s.c)
		s.Run(time.Minute)
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		s.b.Kill()
		s.requireNever(s.Config.Settings.ReplaceLoneAfter-quietPeriod, "a replacement starts", func() bool { return traffic.total > 0 })
		s.waitUntil("the replacement has begun", func() bool { return traffic.total > 0 })
		s.startNodes(s.b)
		s.waitForWriteSet(s.a, s.b)
		require.Less(s.t, traffic.total, rebuildRate)
	})
}

// startReplacement returns the new copy that replaces b, once condition holds for it.
func (s *scenario) startReplacement(condition func(target *sim.Node) bool) (target *sim.Node) {
	s.dropReplica(s.b)
	s.waitUntil("the replacement has begun", func() bool {
		copies := s.GetRecord(0).Copies
		target = s.Nodes[copies[len(copies)-1].Node]
		return getRole(target) == model.RoleLearner && condition(target)
	})
	return target
}

func TestCancelledEmptyCopyNeedsNoVerification(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Configure: replaceSoon}, func(s *scenario) {
		s.fillTables(rebuildKeyCount)
		interceptMessages[*wire.BlockReply](s, anyAddress, anyAddress, sim.Drop, nil)
		s.startReplacement(func(*sim.Node) bool { return true })
		s.b.Start()
		s.waitUntil("the replacement is deleted", func() bool {
			require.Zero(s.t, s.GetRecord(0).Verification)
			return len(s.GetRecord(0).Copies) == model.ReplicaCount
		})
	})
}

// The cancelled copy has fetched one of two tables, whose block then goes bad on every member.
func TestIncident53CancelledCopyIsVerifiedForItsOwnFiles(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Configure: replaceSoon}, func(s *scenario) {
		s.writeTable(100)
		s.writeTable(10)
		files := s.getManifest().Files
		require.Len(s.t, files, 2)
		interceptMessages(s, anyAddress, anyAddress, sim.Drop, func(reply *wire.BlockReply) bool { return reply.Digest == files[0].Digest })
		target := s.startReplacement(func(*sim.Node) bool { return true })
		s.Run(3 * time.Second)
		for _, member := range []*sim.Node{s.a, s.b, s.c} {
			s.damageSector(member, getFirstSector(files[1]), fault.ModeZero)
		}
		s.b.Start()
		s.waitUntil("the verification starts", func() bool { return s.GetRecord(0).Verification != 0 })
		require.Equal(s.t, []model.FileID{files[1].ID}, s.GetRecord(0).VerificationFiles)
		s.restoreNetwork()
		s.verifyRestoredKeys()
		require.Zero(s.t, s.countTableFiles(target))
	})
}

// The node's list of its copies is outdated, and so is the epoch for which it calls its copy partial.
func TestIncident53OutdatedReportOfAnEmptyCopyProvesNothing(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.holdTable()
		s.waitUntilHealthy()
		interceptMessages(s, s.c.Address(), sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
			if report := heartbeat.Rebuild; report != nil {
				report.Held, report.PartialCopies = &wire.PartitionList{}, []wire.PartialCopy{{Epoch: 2}}
			}
			return false
		})
		s.c.Start()
		s.requireNever(3*time.Second, "c is retired", func() bool { return getRole(s.c) == model.RoleRetired })
		s.restoreNetwork()
		s.verifyRestoredKeys()
	})
}

func TestIncident68RebuildLeavesTheSpaceThatLiveWritesNeed(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Racks: 3, Partitions: 6, Configure: replaceSoon}, func(s *scenario) {
		s.fillTables(8 * rebuildKeyCount)
		limitFreeSpace := func() {
			for _, node := range s.GetLeader().GetStatus().Nodes {
				id, _ := s.Config.FindNode(node.Name)
				s.Nodes[id].Disk.SetFreeBytes(new(node.TableBytes * 35 / 65))
			}
		}
		limitFreeSpace()
		s.Run(2 * time.Second)
		traffic := s.measureBlocks(anyAddress, anyAddress)
		s.killNodes(s.listDomain("r0")...)
		s.Run(time.Second)
		limitFreeSpace() // The failovers may have made a node reclaim log segments, which are large beside these tables.
		s.waitForAlarm("no node has disk space")
		require.Zero(s.t, traffic.total)
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(nil)
		}
		s.waitUntilHealthy()
	})
}

// Every table of the returning node has been replaced, and its disk has no room for all their successors at once.
func TestIncident68ReturningCopiesCatchUpWithinTheirDisk(t *testing.T) {
	limitLog := func(settings *config.Settings) { settings.LogSize, settings.MemoryTableSize = 2<<20, 512<<10 }
	runScript(t, sim.Options{Partitions: 8, Configure: limitLog}, func(s *scenario) {
		writes := s.fillTables(2 * rebuildKeyCount)
		s.dropReplica(s.c)
		size := s.getManifest().GetSize()
		for _, write := range slices.Concat(writes, writes, writes) {
			s.putKey(write.Key)
		}
		s.a.Disk.SetFreeBytes(new(10 * size))
		s.b.Disk.SetFreeBytes(new(10 * size))
		s.fillTables(0)
		s.pollUntil(time.Minute, "the tables are merged", func() bool {
			return s.GetLeader().GetStatus().Nodes[s.a.ID].TableBytes < 12*size
		})
		s.c.Disk.SetFreeBytes(new(6 * size)) // The successors have up to 12 times size, and replace 8 times.
		traffic := s.measureBlocks(anyAddress, s.c.Address())
		s.startNodes(s.c)
		s.waitUntilHealthy()
		require.Less(s.t, int64(traffic.total), 12*size)
	})
}

func TestCopyOnAFullDiskIsDeletedAndMadeElsewhere(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 5, Configure: replaceSoon}, map[string]bool{"another node": true, "none": false}, func(s *scenario, hasOther bool) {
		s.fillTables(8 * rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
		target := s.startReplacement(func(target *sim.Node) bool { return s.countTableFiles(target) > 0 })
		s.Run(time.Second)
		for _, node := range s.Nodes {
			if !hasOther && s.GetRecord(0).FindCopy(node.ID) == nil {
				node.Kill()
			}
		}
		target.Disk.SetFreeBytes(new(int64(0)))
		s.pollUntil(time.Minute, "the abandoned files are deleted", func() bool { return s.countTableFiles(target) == 0 })
		if hasOther {
			s.waitUntilHealthy()
		} else {
			s.waitForAlarm("no node has disk space")
		}
	})
}

func TestIncident69RackRuleIsRestored(t *testing.T) {
	options := sim.Options{Nodes: 6, Racks: 3, Partitions: 12, Configure: replaceSoon}
	runVariants(t, options, map[string]bool{"intact disks": false, "new disks": true}, func(s *scenario, isWiped bool) {
		writes, rack := s.fillTables(2), s.listDomain("r0")
		s.killNodes(rack...)
		s.waitForAlarm("12 partitions, such as 11, have two copies in one rack")
		traffic := s.measureBlocks(anyAddress, anyAddress)
		for _, node := range rack {
			if isWiped {
				node.Wipe()
			}
		}
		s.startNodes(rack...)
		s.waitForPlacement()
		require.Equal(s.t, isWiped, traffic.total > 0, "a returning copy is not copied again")
		for _, node := range s.Nodes {
			require.InDelta(s.t, 6, s.countCopies(node), 2)
		}
		s.requireValues(writes...)
	})
}

func TestPlacementConvergesWhileANodeStaysDown(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Racks: 3, Partitions: 18, Configure: replaceSoon}, func(s *scenario) {
		s.fillTables(1)
		rack := s.listDomain("r0")
		for _, node := range rack {
			node.Wipe()
		}
		s.waitForAlarm("18 partitions")
		s.startNodes(rack[1:]...)
		s.pollUntil(balanceTimeout, "no two members share a rack", func() bool { return s.IsHealthy() && s.countRecords(s.isMisplaced) == 0 })
	})
}

func TestIncident70StalledCopyIsOvertaken(t *testing.T) {
	variants := map[string]bool{"third copy": false, "second copy": true}
	runVariants(t, sim.Options{Nodes: 6, Configure: replaceSoon}, variants, func(s *scenario, isSecond bool) {
		s.fillTables(8 * rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
		target := s.startReplacement(func(target *sim.Node) bool { return s.countTableFiles(target) > 0 })
		// The node's heartbeats and its other messages still arrive.
		interceptMessages[*wire.BlockReply](s, anyAddress, target.Address(), sim.Drop, nil)
		if isSecond {
			s.c.Kill()
		}
		s.waitForAlarm("0 on " + getName(target))
		s.pollUntil(time.Minute, "the stalled copy is deleted", func() bool { return s.IsHealthy() && s.countTableFiles(target) == 0 })
	})
}

func TestIncident70NodeThatIsCutOffFromItsPeersKeepsNoPartitionDegraded(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5, Partitions: 8, Configure: replaceSoon}, func(s *scenario) {
		s.fillTables(2)
		for _, node := range s.Nodes {
			s.Block(node.Address(), s.c.Address())
			s.Block(s.c.Address(), node.Address())
		}
		s.b.Kill()
		s.c.Wipe()
		s.c.Start()
		s.Run(time.Second)
		s.pollUntil(time.Minute, "every partition is healthy", s.IsHealthy)
	})
}

func TestNewCopyOnADeadNodeIsNotAwaitedForReplaceAfter(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5, Configure: keepEntriesInLog}, func(s *scenario) {
		s.fillTables(8 * rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
		s.dropReplica(s.b)
		s.decommissionNode(s.b)
		s.startReplacement(func(target *sim.Node) bool { return s.countTableFiles(target) > 0 }).Kill()
		s.waitUntilHealthy()
	})
}

func TestNodeInACrashLoopDoesNotPostponeItsReplacement(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		interceptMessages[*wire.Replication](s, s.b.Address(), anyAddress, sim.Drop, nil)
		s.dropReplica(s.b)
		for range 5 {
			s.startNodes(s.b)
			s.Run(time.Second)
			s.b.Kill()
			s.Run(time.Second)
		}
		require.True(s.t, s.IsHealthy())
	})
}

// The node reports a copy that receives a partition's worth of bytes each second, and whose tables are replaced as often.
func TestIncident71CopyThatIsSlowerThanTheWritesRaisesAnAlarm(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.fillTables(rebuildKeyCount)
		size := s.getManifest().GetSize()
		interceptMessages[*wire.BlockReply](s, anyAddress, s.c.Address(), sim.Drop, nil)
		interceptMessages(s, s.c.Address(), sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
			if heartbeat.Rebuild != nil {
				heartbeat.Rebuild.Copies = []wire.PartitionBytes{{Bytes: size - int64((s.Now()%time.Second).Seconds()*float64(size))}}
			}
			return false
		})
		s.c.Wipe()
		s.startNodes(s.c)
		s.waitForAlarm("a copy is slower than the writes")
	})
}

func TestOverdueRebuildRaisesAnAlarm(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.fillTables(8 * rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate)), Deadline: new(2 * time.Second)})
		s.c.Wipe()
		s.startNodes(s.c)
		s.waitForAlarm("passed its deadline of 2s")
		s.waitForPlacement()
	})
}

func TestBackupsLeaveANodeThatIsShortOfSpace(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Partitions: 16}, func(s *scenario) {
		s.fillTables(4 * rebuildKeyCount)
		copyCount := s.countCopies(s.b)
		s.limitFreeBytes(s.b, s.getManifest().GetSize())
		s.pollUntil(balanceTimeout, "a copy has left", func() bool { return s.countCopies(s.b) < copyCount })
		s.Run(balanceTimeout)
		// The reserve of so small a disk is a quarter of its tables. With its hysteresis and the log, that needs the space of four copies.
		require.Equal(s.t, copyCount-3, s.countCopies(s.b))
		s.fillTables(1)
	})
}

func TestIncident73LastNodeOfARackGetsAboutItsShare(t *testing.T) {
	runScript(t, sim.Options{Nodes: 15, Racks: 3, Partitions: 60, Configure: replaceSoon}, func(s *scenario) {
		s.fillTables(1)
		rack := s.listDomain("r0")
		s.killNodes(rack[1:]...)
		s.waitForAlarm("two copies in one rack")
		s.Run(time.Minute)
		s.waitUntilHealthy()
		const share = 60 * model.ReplicaCount / 11.0
		for _, node := range s.Nodes {
			require.LessOrEqual(s.t, float64(s.countCopies(node)), 1.35*share)
		}
	})
}

func TestLossOfOneOfThreeZonesLeavesEveryPartitionWritable(t *testing.T) {
	t.Parallel()
	for name, zoneCount := range map[string]int{"new cluster": 3, "cluster that gets its zones later": 0} {
		t.Run(name, func(t *testing.T) {
			runScript(t, sim.Options{Nodes: 8, Zones: zoneCount, Partitions: 16, Configure: keepEntriesInLog}, func(s *scenario) {
				writes := s.fillTables(rebuildKeyCount / 2)
				s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
				inbound := s.measureBlocks(anyAddress, s.Nodes[2].Address())
				require.NoError(s.t, s.Config.SpreadOverZones(3))
				require.Equal(s.t, zoneCount == 0, s.countRecords(s.isMisplaced) > 0)
				for _, node := range s.Nodes {
					s.stopNodes(node)
					s.startNodes(node)
					s.waitUntilHealthy()
				}
				s.waitForPlacement()
				for _, size := range inbound.bySecond {
					require.LessOrEqual(s.t, size, rebuildRate+32<<10)
				}
				s.cutPower(s.listDomain("z0")...)
				s.Run(2*s.Config.Settings.Lease + time.Second)
				for _, write := range writes {
					s.putKey(write.Key)
				}
			})
		})
	}
}

func TestIncident72SmallPartitionsDoNotWaitForLargeOnes(t *testing.T) {
	variants := map[string]func(*scenario){
		"wiped nodes": func(s *scenario) { s.startNodes(s.b, s.c) },
		"new nodes":   func(s *scenario) { s.decommissionNode(s.b); s.decommissionNode(s.c) },
	}
	runVariants(t, sim.Options{Nodes: 5, Partitions: 48, Configure: keepEntriesInLog}, variants, func(s *scenario, replace func(*scenario)) {
		s.fillTables(1)
		s.fillPartition(0, 32*rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate))})
		s.b.Wipe()
		s.c.Wipe()
		s.waitForReader(s.a)
		s.Run(time.Second)
		require.Greater(s.t, s.countRecords(isSealed), 3)
		replace(s)
		s.pollUntil(3*time.Second, "only the large partition is read-only", func() bool { return s.countRecords(isSealed) == 1 })
		require.True(s.t, s.GetRecord(0).Sealed)
	})
}

// The copies of dead partitions can never end, and there are more of them than their target may run at once.
func TestCopiesWithoutASourceLeaveTheirTargetToOthers(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Partitions: 96, Configure: keepEntriesInLog}, func(s *scenario) {
		s.magnifySizes()
		s.fillTables(1)
		s.setRebuild(api.RebuildChange{Paused: new(true)})
		s.c.Wipe()
		s.startNodes(s.c)
		s.Run(time.Second)
		isAdmitted := func(record *model.Record) bool {
			holder := record.FindCopy(s.c.ID)
			return holder != nil && holder.Role != model.RoleNone && s.GetPartitionState(record.Partition) != wire.StateDead
		}
		admittedCount, first := s.countRecords(isAdmitted), s.listRecords()[slices.IndexFunc(s.listRecords(), isAdmitted)]
		s.killNodes(s.Nodes[first.WriteSet[0].Node], s.Nodes[first.WriteSet[1].Node])
		s.Run(10 * time.Second)
		require.GreaterOrEqual(s.t, s.countRecords(isAdmitted), admittedCount)
		s.setRebuild(api.RebuildChange{Paused: new(false)})
		s.pollUntil(time.Minute, "the leader sees no further work", func() bool {
			return s.GetLeader().GetStatus().Partitions.ReadOnly == 0 && s.getRebuildStatus().LimitingNode == ""
		})
	})
}

func TestCopyOnAFarSlowerNodeIsOvertaken(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5, Configure: replaceSoon}, func(s *scenario) {
		s.fillTables(40 * rebuildKeyCount)
		s.setRebuild(api.RebuildChange{FixedRate: new(int64(rebuildRate / 16))})
		target := s.startReplacement(func(*sim.Node) bool { return true })
		// The source reports that it sends to other nodes too, and only the first target keeps the low rate.
		interceptMessages(s, anyAddress, sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
			if heartbeat.Rebuild != nil {
				heartbeat.Rebuild.BytesSent += int64(s.Now().Seconds() * 4 * rebuildRate)
			}
			return false
		})
		for _, node := range slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool { return node == target }) {
			interceptMessages(s, sim.Meta, node.Address(), sim.Deliver, func(assignment *wire.Assignment) bool {
				assignment.Budget.FixedRate = 4 * rebuildRate
				return false
			})
		}
		s.waitUntilHealthy()
		require.NotContains(s.t, s.getWriteSet(), target)
	})
}

func TestDrainedNodeRaisesNoAlarm(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.DrainState, error)) { leader.Drain(getName(s.b), done) })
		require.NoError(s.t, err)
		s.Run(time.Minute)
		require.Empty(s.t, s.listAlarms())
		require.Len(s.t, s.GetRecord(0).Copies, model.ReplicaCount)
	})
}
