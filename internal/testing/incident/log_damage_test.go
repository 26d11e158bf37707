package incident

import (
	"fmt"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// replicaSelectors chooses the replica that a fault hits.
var replicaSelectors = map[string]func(*scenario) *sim.Node{
	"primary": func(s *scenario) *sim.Node { return s.a },
	"backup":  func(s *scenario) *sim.Node { return s.b },
}

func (s *scenario) getBytesCopied() int64 {
	s.Run(s.Config.Settings.Lease / 3)
	return s.GetLeader().GetStatus().Rebuild.BytesCopied
}

func TestIncident10FlippedBitInSharedLogCostsOneEntry(t *testing.T) {
	const partitionCount, roundCount, valueSize = 3, 5, 1000
	options := sim.Options{Partitions: partitionCount, Configure: keepEntriesInLog}
	runVariants(t, options, replicaSelectors, func(s *scenario, selectNode func(*scenario) *sim.Node) {
		s.SetValueSize(valueSize)
		var writes []*sim.Call
		for index := range model.PartitionID(partitionCount * roundCount) {
			writes = append(writes, s.putKey(s.newKey(index%partitionCount)))
		}
		node, damagedWrite := selectNode(s), writes[partitionCount*(roundCount/2)]
		node.Kill()
		s.damageFrame(node, damagedWrite, fault.ModeFlip)

		node.Start()
		for _, lastWrite := range writes[len(writes)-partitionCount:] {
			r := node.GetReplica(lastWrite.Partition)
			require.Equal(s.t, lastWrite.Response.Decree, r.GetLastDecree())
			if lastWrite.Partition == damagedWrite.Partition {
				require.Equal(s.t, 1, r.CountDamagedEntries())
				require.Equal(s.t, damagedWrite.Response.Decree-1, r.GetPrepared())
			} else {
				require.Equal(s.t, lastWrite.Response.Decree, r.GetPrepared())
			}
		}

		s.waitUntilHealthy()
		require.Zero(s.t, node.GetReplica(0).CountDamagedEntries())
		require.InDelta(s.t, valueSize, s.getBytesCopied(), valueSize/2, "exactly one entry is copied")
		require.Empty(s.t, s.listQuarantine())
		scrub := s.runTask(wire.TaskScrub)
		require.Zero(s.t, scrub.BlocksRepaired+scrub.BlocksUnrepairable)
		s.verifySoleCopy(node)
	})
}

func TestBadLogSectorOfALoneSurvivorDelaysOnlyItsOwnPartition(t *testing.T) {
	options := markOptions
	options.Configure = keepEntriesInLog
	runScript(t, options, func(s *scenario) {
		outsider := s.waitForOutsider()
		s.SetValueSize(1000)
		damagedWrite, intactWrites := s.writeKey(), []*sim.Call(nil)
		for partition := model.PartitionID(1); int(partition) < options.Partitions; partition++ {
			intactWrites = append(intactWrites, s.putKey(s.newKey(partition)))
		}
		s.cutPower(s.Nodes...)
		s.damageFrame(s.a, damagedWrite, fault.ModeFlip)
		s.startNodes(s.a, outsider)
		s.Run(3 * observationPeriod)
		s.requireValues(intactWrites...)
		loss := s.diagnosePartition(0).Loss
		require.Equal(s.t, []api.Text{api.Text(damagedWrite.Key)}, loss.Keys, "no reachable disk has this acknowledged value")

		s.startNodes(s.b)
		s.waitUntil("the partition has a primary", func() bool {
			server := s.getServer()
			return server != nil && getRole(server) == model.RolePrimary
		})
		s.requireValues(damagedWrite)
	})
}

func TestIncident11TransientWriteErrorLeavesNoHole(t *testing.T) {
	type variant struct {
		selectNode func(*scenario) *sim.Node
		inject     func(*fault.Disk)
	}
	// The first write of a group commit stores the frame, and the second its identifiers. They share one sync.
	variants := make(map[string]variant)
	for role, selectNode := range replicaSelectors {
		for index := 1; index <= 2; index++ {
			variants[fmt.Sprintf("write %d of the %s", index, role)] = variant{selectNode, func(disk *fault.Disk) { disk.FailWrite(index) }}
		}
		variants["sync of the "+role] = variant{selectNode, func(disk *fault.Disk) { disk.FailSync(1) }}
	}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, v variant) {
		node := v.selectNode(s)
		s.waitForIdleDisks()
		v.inject(node.Disk)
		pending := s.sendWrite(s.a)
		s.waitUntil("the node is out of service", func() bool { return !node.IsRunning() })
		require.ErrorContains(s.t, node.ExitErr, "input/output error")
		require.False(s.t, pending.IsOK())
		s.waitForWriteSet(s.listOtherReplicas(node)...)
		s.writeKeys(2)

		s.startNodes(node)
		s.waitUntilHealthy()
		lastWrite := s.writeKeys(2)[1]
		s.cutPower(node)
		node.Start()
		r := node.GetReplica(0)
		require.Equal(s.t, lastWrite.Response.Decree, r.GetPrepared())
		require.Equal(s.t, lastWrite.Response.Decree, r.GetLastDecree())
		s.waitUntilHealthy()
		s.verifySoleCopy(node)
	})
}

func TestIncident21DamagedLastFrameIsNotEndOfLog(t *testing.T) {
	runVariants(t, sim.Options{}, listDamageModes(), func(s *scenario, mode string) {
		write := s.cutPowerWithLostWrite(s.a)
		s.damageFrame(s.b, write, mode)
		s.startNodes(s.a, s.b)

		s.requireStaysDead()
		diagnosis := s.diagnosePartition(0)
		require.Equal(s.t, recovery.VerdictDamaged, diagnosis.Verdict)
		require.Equal(s.t, getNames(s.c), diagnosis.WaitingFor)
		require.Equal(s.t, write.Response.Decree-1, s.findSurvivor(diagnosis.Survivors, s.a).Prepared)
		require.Equal(s.t, 1, s.findSurvivor(diagnosis.Survivors, s.b).DamagedEntries)
		s.requireLossRange(diagnosis.Loss, write.Response.Decree, write.Response.Decree, recovery.SourceWitness)
		require.Equal(s.t, []api.Text{api.Text(write.Key)}, diagnosis.Loss.Keys)

		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.requireSealAt(recovery.RuleTwoWitnesses, write)
		s.verifySoleCopy(s.b)
	})
}

func (s *scenario) measureLogSize(node *sim.Node) (size int) {
	s.t.Helper()
	for _, name := range s.listFiles(node, "log") {
		size += len(s.readFile(node, path.Join("log", name)))
	}
	return size
}

func TestIncident28DeadPartitionDoesNotPinSharedLog(t *testing.T) {
	runScript(t, sim.Options{Partitions: 2}, func(s *scenario) {
		// Both partitions lose their proof, and only partition 1 is approved.
		write := s.writeKey()
		s.cutPower(s.a, s.b, s.c)
		s.b.Wipe()
		s.c.Wipe()
		s.startNodes(s.a, s.b, s.c)
		loss := s.requireUnproven().Loss
		s.approveLoss(1, s.diagnosePartition(1).Loss)
		s.waitUntil("partition 1 is healthy", func() bool { return s.GetPartitionState(1) == wire.StateHealthy })

		// Each write takes two sectors of the log, so these writes fill it five times.
		logSize, key := int(s.Config.Settings.LogSize), s.newKey(1)
		s.a.Disk.SetFreeBytes(new(int64(2 * logSize)))
		epoch := s.GetRecord(1).Epoch
		for range 5 * logSize / (2 * vfs.SectorSize) {
			s.putKey(key)
		}
		require.Equal(s.t, epoch, s.GetRecord(1).Epoch)
		s.waitForIdleDisks()
		require.Less(s.t, s.measureLogSize(s.a), 2*logSize)
		sectors := s.findLogSectors(s.a, write.Key)
		require.NotEmpty(s.t, sectors)
		require.True(s.t, slices.ContainsFunc(sectors, func(sector fault.Sector) bool {
			return path.Ext(sector.File) == ".side"
		}), "%v", sectors)

		s.cutPower(s.a)
		s.startNodes(s.a)
		require.Equal(s.t, loss.Token, s.requireUnproven().Loss.Token)
		s.approveLoss(0, loss)
		s.verifyRecovery(0)
	})
}
