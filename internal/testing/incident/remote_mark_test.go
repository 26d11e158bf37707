package incident

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// markOptions makes each node a holder of the three others. One node, the outsider, has no copy of partition 0.
var markOptions = sim.Options{Nodes: 4, Partitions: 8}

func disableMarks(settings *config.Settings) { settings.MarkHolders = 0 }

// runMarkScript is runScript for a cluster of markOptions in which every node has applied its holders.
func runMarkScript(t *testing.T, script func(s *scenario, outsider *sim.Node)) {
	runScript(t, markOptions, func(s *scenario) { script(s, s.waitForOutsider()) })
}

func (s *scenario) waitForOutsider() *sim.Node {
	s.t.Helper()
	s.waitForHolderCount(3)
	return s.Nodes[slices.IndexFunc(s.Nodes, func(node *sim.Node) bool { return s.GetRecord(0).FindCopy(node.ID) == nil })]
}

func (s *scenario) waitForHolderCount(count int) {
	s.t.Helper()
	s.waitUntil("every node has its holders", func() bool {
		return !slices.ContainsFunc(s.Nodes, func(node *sim.Node) bool { return len(s.GetState().GetNode(node.ID).GetMarkHolders()) != count })
	})
	s.Run(quietPeriod)
}

func (s *scenario) isHolder(holder, owner *sim.Node) bool {
	return slices.ContainsFunc(s.GetState().GetNode(owner.ID).GetMarkHolders(), func(recorded model.MarkHolder) bool {
		return recorded.Member.Node == holder.ID
	})
}

// requireNoMarkProof requires that the partition stays unproven for longer than the leader waits for a second witness.
func (s *scenario) requireNoMarkProof() {
	s.t.Helper()
	s.requireNever(3*time.Second, "a seal", func() bool { return s.GetRecord(0).Sealed })
	s.requireUnproven(s.b, s.c)
}

func hasMark(batch *wire.Replication) bool { return batch.Marks.Mark.Grant != 0 }

func TestRemoteMarkProvesALoneSurvivor(t *testing.T) {
	runVariants(t, markOptions, map[string]bool{"primary": true, "backup": false}, func(s *scenario, isPrimary bool) {
		outsider, survivor := s.waitForOutsider(), map[bool]*sim.Node{true: s.a, false: s.b}[isPrimary]
		write := s.writeKey()
		s.cutPower(s.Nodes...)
		s.requireStaysDead()
		require.Contains(s.t, s.diagnosePartition(0).MarkProofs, []string{getName(survivor), getName(outsider)})
		// Each start after a further power cut is unverified too.
		for range 3 {
			s.cutPower(survivor)
			s.startNodes(survivor)
			s.requireUnproven(append(s.listOtherReplicas(survivor), outsider)...)
		}

		s.startNodes(outsider)
		s.waitForReader(survivor)
		s.requireSealAt(recovery.RuleRemoteMark, write)
		s.requireValues(write)
		for _, peer := range s.listOtherReplicas(survivor) {
			peer.Wipe()
			s.startNodes(peer)
		}
		s.verifyLosslessRecovery()
	})
}

func TestTornWriteIsNoLie(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		write := s.writeKey()
		s.waitForIdleDisks()
		// The last writes are appended during the sync that the mark follows.
		marks := interceptMessages(s, s.a.Address(), outsider.Address(), sim.Deliver, hasMark)
		for !marks.hasMatched() {
			s.sendWrite(s.a)
			s.RunUntil(100*time.Microsecond, marks.hasMatched)
		}
		s.cutPower(s.a, s.b, s.c)
		s.Run(quietPeriod)
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.requireValues(write)
		require.Empty(s.t, s.listAlarms())
	})
}

func TestLogBelowItsMarkProvesNothingAndRaisesAnAlarm(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		write := s.cutPowerWithLostWrite(s.a)
		s.cutPower(outsider)
		// Later runs append more records than the disk has lost.
		for range 3 {
			s.startNodes(s.a)
			s.stopNodes(s.a)
		}
		s.startNodes(s.a, outsider)
		s.requireNoMarkProof()
		require.Contains(s.t, s.diagnosePartition(0).Reason, "ends below its remote mark")
		require.True(s.t, slices.ContainsFunc(s.listAlarms(), s.a.HasMarkAlarm))

		s.startNodes(s.b)
		s.waitForWriteSet(s.a, s.b)
		s.requireSealAt(recovery.RuleRemoteMark, write)
	})
}

func TestStopOfAnUnregisteredRunDoesNotExtendTheLog(t *testing.T) {
	runMarkScript(t, func(s *scenario, _ *sim.Node) {
		s.cutPowerWithLostWrite(s.a)
		registrations := interceptMessages[*wire.Register](s, s.a.Address(), sim.Meta, sim.Drop, nil)
		for range 8 {
			registrations.matches = nil
			s.a.Start()
			s.waitUntil("a tries to register", registrations.hasMatched)
			s.stopNodes(s.a)
			require.NoError(s.t, s.a.Disk.FS().Remove("identity"))
		}
		s.a.Reboot()
		_ = s.a.Disk.FS().Remove("identity") // The reboot may have undone the removal.
		s.restoreNetwork()
		s.startNodes(s.a)
		s.requireNoMarkProof()
		require.True(s.t, slices.ContainsFunc(s.listAlarms(), s.a.HasMarkAlarm))
	})
}

func TestIncident40RemoteMarkContradictsAnImageThatAnswersAlone(t *testing.T) {
	runMarkScript(t, func(s *scenario, _ *sim.Node) {
		s.restoreImageWithMark()
		s.startNodes(s.a)
		s.requireNoMarkProof()
	})
}

func TestHolderWithoutItsNewestMarkProvesNothing(t *testing.T) {
	// Each variant changes the stopped holder. Its image has a mark that the survivor's log reaches.
	variants := map[string]func(*scenario, *sim.Node, fault.Image){
		"wiped": func(_ *scenario, holder *sim.Node, _ fault.Image) { holder.Wipe() },
		"restored from an earlier run": func(s *scenario, holder *sim.Node, image fault.Image) {
			s.startNodes(holder)
			holder.Restore(image)
		},
		"a hole in the log": func(s *scenario, holder *sim.Node, image fault.Image) {
			changed := s.listChangedLogSectors(holder, image)
			s.startNodes(holder)
			s.stopNodes(holder)
			for name, offsets := range changed {
				file, err := holder.Disk.FS().Open(name)
				require.NoError(s.t, err)
				for _, offset := range offsets {
					_, err = file.WriteAt(slices.Repeat([]byte{0xAA}, vfs.SectorSize), offset)
					require.NoError(s.t, err)
				}
				require.NoError(s.t, errors.Join(file.Sync(), file.Close()))
			}
		},
	}
	runVariants(t, markOptions, variants, func(s *scenario, change func(*scenario, *sim.Node, fault.Image)) {
		outsider := s.waitForOutsider()
		s.writeKey()
		s.waitForIdleDisks()
		image := outsider.Disk.Snapshot()
		s.cutPowerWithLostWrite(s.a)
		s.cutPower(outsider)
		change(s, outsider, image)
		s.startNodes(s.a, outsider)
		s.requireNoMarkProof()
	})
}

// listChangedLogSectors returns, for each file of node's log in image, the offsets of the sectors that have changed since.
func (s *scenario) listChangedLogSectors(node *sim.Node, image fault.Image) map[string][]int64 {
	earlier, changed := fault.NewDisk(s.Now), make(map[string][]int64)
	earlier.Restore(image)
	names, err := earlier.FS().List("log")
	require.NoError(s.t, err)
	for _, name := range names {
		before, beforeErr := vfs.ReadFile(earlier.FS(), "log/"+name)
		after, afterErr := vfs.ReadFile(node.Disk.FS(), "log/"+name)
		require.NoError(s.t, errors.Join(beforeErr, afterErr))
		for offset := 0; offset < len(before); offset += vfs.SectorSize {
			if !slices.Equal(before[offset:][:vfs.SectorSize], after[offset:][:vfs.SectorSize]) {
				changed["log/"+name] = append(changed["log/"+name], int64(offset))
			}
		}
	}
	return changed
}

func TestHolderConfirmsOnlyADurableMark(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		s.HoldCommits(true) // The holder stays recorded.
		outsider.StallDisk(time.Second)
		write := s.sendWrite(s.a)
		s.requireNever(900*time.Millisecond, "an acknowledgement without a durable mark", write.IsOK)
		s.waitUntil("the write is acknowledged", write.IsOK)
	})
}

func TestLaterRunOfAHolderConfirmsNoMark(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		for _, member := range s.getWriteSet() {
			s.cutFromMeta(member)
		}
		outsider.Kill()
		s.startNodes(outsider)
		write := s.sendWrite(s.a)
		s.requireNever(time.Second, "an acknowledgement that rests on another run of the holder", write.IsOK)
		require.False(s.t, write.Answered)
	})
}

func TestHolderOutsideEveryWriteSetOfTheNodeReleasesNothing(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		s.HoldCommits(true)
		// a applies records in which the holder has left their common write sets, and the holder is not dropped yet.
		assignments := interceptMessages[*wire.Assignment](s, sim.Meta, s.a.Address(), sim.Deliver, nil)
		s.waitUntil("a is sent an assignment", assignments.hasMatched)
		changed := *assignments.matches[0]
		for partition := range model.PartitionID(s.Config.Partitions) {
			if record := *s.GetRecord(partition); record.FindCopy(outsider.ID) != nil {
				record.WriteSet = slices.DeleteFunc(slices.Clone(record.WriteSet), func(member model.Member) bool { return member.Node == outsider.ID })
				changed.Records = append(changed.Records, &record)
			}
		}
		s.a.ReceiveFromLeader(&changed)
		write := s.sendWrite(s.a)
		s.requireNever(quietPeriod, "an acknowledgement that rests on a holder which may lie together with the node", write.IsOK)
		s.HoldCommits(false)
		s.waitUntil("the write is acknowledged", write.IsOK)
		require.False(s.t, s.isHolder(outsider, s.a))
	})
}

func TestMarksOutlastTheReclamationOfTheHoldersLog(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		write := s.writeKey()
		s.cutPower(s.a, s.b, s.c)
		names, err := outsider.Disk.FS().List("log")
		require.NoError(s.t, err)
		for _, name := range names {
			require.NoError(s.t, outsider.Disk.FS().Remove("log/"+name)) // The node rewrites its log from memory.
		}
		s.Run(5 * time.Second)
		s.cutPower(outsider)
		s.startNodes(s.a, outsider)
		s.waitForReader(s.a)
		s.requireSealAt(recovery.RuleRemoteMark, write)
	})
}

func TestFailedHolderStallsWritesNoLongerThanALease(t *testing.T) {
	variants := map[string]func(*scenario, *sim.Node){
		"crash":      func(_ *scenario, holder *sim.Node) { holder.Kill() },
		"clean stop": func(_ *scenario, holder *sim.Node) { holder.Stop() },
		"power cut":  func(s *scenario, holder *sim.Node) { s.cutPower(holder) },
		"pause":      func(_ *scenario, holder *sim.Node) { holder.Pause() },
		"slow disk":  func(_ *scenario, holder *sim.Node) { holder.StallDisk(time.Minute) },
		"cut link":   func(s *scenario, holder *sim.Node) { s.Block(holder.Address(), s.b.Address()) },
	}
	options := markOptions
	options.Configure = func(settings *config.Settings) { settings.Lease = 500 * time.Millisecond }
	runVariants(t, options, variants, func(s *scenario, fail func(*scenario, *sim.Node)) {
		outsider, ballot := s.waitForOutsider(), s.GetRecord(0).Ballot
		fail(s, outsider)
		for end := s.Now() + time.Second; s.Now() < end; s.Run(20 * time.Millisecond) {
			startedAt := s.Now()
			require.Equal(s.t, ballot, s.writeKey().Response.Ballot)
			require.Less(s.t, s.Now()-startedAt, s.Config.Settings.Lease)
		}
		require.False(s.t, s.isHolder(outsider, s.b))
	})
}

func TestCopyOfARunningNodeEndsTheServiceOfItsWriteSet(t *testing.T) {
	options := markOptions
	options.Configure = func(settings *config.Settings) {
		settings.IsolationTimeout, settings.ReplaceLoneAfter = 12*time.Second, time.Millisecond
	}
	runScript(t, options, func(s *scenario) {
		outsider, committed := s.waitForOutsider(), s.writeKey()
		for _, member := range s.getWriteSet() {
			s.cutRunFromMeta(member)
		}
		// The copy of b has a write that the primary cannot commit.
		marks := interceptMessages(s, s.c.Address(), outsider.Address(), sim.Drop, hasMark)
		pending := s.sendWrite(s.a)
		s.waitUntil("b counts as down", func() bool { return !s.GetLeader().GetStatus().Nodes[s.b.ID].Alive })
		duplicate := s.StartCopy(s.b)
		defer duplicate.Kill()
		s.waitForReader(duplicate)
		require.EqualValues(s.t, committed.Response.Decree+1, s.GetRecord(0).LastSeal().Position.Decree)
		stale := s.Send(s.a.ID, wire.OperationGet, pending.Key)
		require.True(s.t, s.Request(s.a.ID, wire.OperationGet, committed.Key).IsOK())
		s.requireNever(quietPeriod, "a read without a write that the lone reader shows", stale.IsOK)

		marks.fate = sim.Deliver
		late := s.sendWrite(s.a)
		s.Run(time.Second) // The primary refuses writes until its backups advance, which a confirmed mark would cause.
		later := s.sendWrite(s.a)
		s.requireOpeningAfterLastRead(committed.Key)
		require.False(s.t, late.IsOK() || later.IsOK())
	})
}

func TestRebuildFromALoneSurvivorWaitsForTheOldPrimarysIsolation(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		write := s.writeKey()
		s.cutPower(s.a, s.b, s.c)
		isolatedAt := s.Now() + s.Config.Settings.IsolationTimeout - s.Config.Settings.Lease/2
		require.NoError(s.t, s.SetSettings("replace_lone_after=1ms"))
		s.startNodes(s.b)
		s.waitForReader(s.b)
		require.Less(s.t, s.Now(), isolatedAt)
		s.waitForWriteSet(s.b, outsider)
		require.Greater(s.t, s.Now(), isolatedAt)
		s.requireValues(write, s.writeKey())
	})
}

func TestLoneSurvivorAndAFormerCopyWaitForTheOldPrimarysIsolation(t *testing.T) {
	runMarkScript(t, func(s *scenario, _ *sim.Node) {
		s.dropReplica(s.c)
		s.cutPower(s.a, s.b)
		isolatedAt := s.Now() + s.Config.Settings.IsolationTimeout - s.Config.Settings.Lease/2
		s.requireStaysDead()
		s.startNodes(s.b, s.c)
		s.waitUntil("the partition serves reads", func() bool { return s.GetPartitionState(0) == wire.StateReadOnly })
		s.waitForWriteSet(s.b, s.c)
		require.Greater(s.t, s.Now(), isolatedAt)
	})
}

func TestHolderCountChangesLive(t *testing.T) {
	runMarkScript(t, func(s *scenario, _ *sim.Node) {
		require.NoError(s.t, s.SetSettings("mark_holders=2"))
		s.waitForHolderCount(2)
		require.NoError(s.t, s.SetSettings("mark_holders=0"))
		s.waitForHolderCount(0)
		marks := interceptMessages(s, anyAddress, anyAddress, sim.Deliver, hasMark)
		s.writeKey()
		require.False(s.t, marks.hasMatched())
		conditions := s.GetLeader().GetStatus().Conditions
		require.Len(s.t, conditions, 1)
		require.NoError(s.t, s.SetSettings(strings.TrimPrefix(conditions[0].Next, "salvor settings set ")))
		s.waitForHolderCount(3)
		require.Empty(s.t, s.GetLeader().GetStatus().Conditions)
		require.ErrorContains(s.t, s.SetSettings("mark_holders=7"), "from 0 to 6")
	})
}

func TestHoldersAreInOtherRacksAndZones(t *testing.T) {
	runScript(t, sim.Options{Nodes: 12, Racks: 6, Zones: 3, Partitions: 48}, func(s *scenario) {
		s.waitForHolderCount(4)
		s.Run(time.Second)
		for _, node := range s.GetState().Nodes {
			racks, zones := map[string]bool{node.Address.Rack: true}, map[string]bool{node.Zone: true}
			for _, holder := range node.GetMarkHolders() {
				stored := s.GetState().GetNode(holder.Member.Node)
				racks[stored.Address.Rack], zones[stored.Zone] = true, true
			}
			require.Len(s.t, racks, 5)
			require.Len(s.t, zones, 3)
		}
		length := s.GetLogLength()
		s.requireNever(2*time.Second, "a change of holders in a quiet cluster", func() bool { return s.GetLogLength() != length })
	})
}

func TestNodeThatTrustsItsFsyncExchangesNoMarks(t *testing.T) {
	runMarkScript(t, func(s *scenario, _ *sim.Node) {
		s.stopNodes(s.b)
		s.b.TrustFsync = true
		s.startNodes(s.b)
		s.waitUntilHealthy()
		s.Run(2 * time.Second)
		sent := interceptMessages(s, s.b.Address(), anyAddress, sim.Deliver, hasMark)
		received := interceptMessages(s, anyAddress, s.b.Address(), sim.Deliver, hasMark)
		s.writeKey()
		require.False(s.t, sent.hasMatched() || received.hasMatched())
	})
}

// The second run registers on a log that ends with the padding of the first, and stores no record of its own.
func TestMarkDoesNotCoverThePaddingOfAnUnregisteredRun(t *testing.T) {
	runMarkScript(t, func(s *scenario, _ *sim.Node) {
		s.cutPower(s.a, s.b, s.c)
		registrations := interceptMessages[*wire.Register](s, s.a.Address(), sim.Meta, sim.Drop, nil)
		s.a.Start()
		s.waitUntil("a tries to register", registrations.hasMatched)
		s.stopNodes(s.a)
		s.restoreNetwork()

		interceptMessages(s, s.a.Address(), sim.Meta, sim.Deliver, func(sent *wire.Register) bool {
			if !sent.Stored {
				s.a.StallDisk(time.Hour)
			}
			return false
		})
		marks := interceptMessages(s, s.a.Address(), anyAddress, sim.Deliver, hasMark)
		s.a.Start()
		s.waitUntil("a sends a mark", marks.hasMatched)
		s.Run(quietPeriod / 4)
		s.restoreNetwork()
		s.cutPower(s.a)
		s.startNodes(s.a)
		s.requireNever(time.Second, "an alarm", func() bool { return slices.ContainsFunc(s.listAlarms(), s.a.HasMarkAlarm) })
	})
}
