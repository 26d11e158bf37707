package incident

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// keepEntriesInLog raises the sizes at which a node flushes its entries and reclaims its log. The segments
// then have 32 sectors.
func keepEntriesInLog(settings *config.Settings) {
	settings.LogSize, settings.MemoryTableSize = 64<<20, 16<<20
}

// interruptDisks stops every node's disk before its mutationIndex-th next write or sync, runs startWrites, and
// waits until every node has exited. Each disk then has exactly the unsynced sectors of that moment.
func (s *scenario) interruptDisks(mutationIndex int, startWrites func()) {
	s.t.Helper()
	s.waitForIdleDisks()
	for _, node := range s.Nodes {
		// A node that loses power cannot report the failure of its peers.
		s.cutFromMeta(node)
		node.Disk.FailFromMutation(mutationIndex)
	}
	startWrites()
	s.RunUntil(quietPeriod, func() bool { return !slices.ContainsFunc(s.Nodes, (*sim.Node).IsRunning) })
	s.killNodes(s.Nodes...)
	s.BreakStalledLinks()
	s.Heal()
}

func TestIncident09PowerCutDuringWritesNeedsNoApproval(t *testing.T) {
	type variant struct {
		mutationIndex int
		isTorn        bool
	}
	variants := make(map[string]variant)
	for index := 1; index <= 8; index++ {
		variants[fmt.Sprint("zeroed at mutation ", index)] = variant{index, false}
		variants[fmt.Sprint("torn at mutation ", index)] = variant{index, true}
	}
	runVariants(t, sim.Options{Partitions: 2, Configure: keepEntriesInLog}, variants, func(s *scenario, v variant) {
		s.SetValueSize(2 * vfs.SectorSize)
		var calls []*sim.Call
		s.interruptDisks(v.mutationIndex, func() {
			for slices.ContainsFunc(s.Nodes, (*sim.Node).IsRunning) && len(calls) < 24 {
				partition := model.PartitionID(len(calls) % 2)
				calls = append(calls, s.Send(s.GetRecord(partition).FindServer().Node, wire.OperationSet, s.newKey(partition)))
				s.RunUntil(quietPeriod/100, calls[len(calls)-1].IsOK)
			}
		})
		require.True(s.t, slices.ContainsFunc(s.Nodes, func(node *sim.Node) bool { return node.ExitErr != nil }),
			"no disk reached the mutation")
		for _, node := range s.Nodes {
			node.CutPower(fault.PowerCut{Torn: v.isTorn, Seed: s.seed<<8 | uint64(node.ID)})
		}

		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		require.Equal(s.t, string(recovery.RuleTwoWitnesses), s.getLastSeal().Rule)
		s.verifyLosslessRecovery()
	})
}

func TestIncident09DamagedLastSectorOfEachLogNeedsNoApproval(t *testing.T) {
	runVariants(t, sim.Options{}, listDamageModes(), func(s *scenario, mode string) {
		write := s.writeKey()
		s.cutPower(s.Nodes...)
		// The sector that each log wrote last is the copy of the acknowledged write's identifiers.
		for _, node := range s.Nodes {
			sectors := s.findLogSectors(node, write.Key)
			require.Len(s.t, sectors, 2)
			s.damageSector(node, sectors[1], mode)
		}

		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		s.requireSealAt(recovery.RuleTwoWitnesses, write)
		s.verifyLosslessRecovery()
	})
}

func TestIncident22SameTornEntryEverywhereIsNoDamage(t *testing.T) {
	const frameSectorCount = 24
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		lastWrite := s.writeKey()
		s.Run(s.Config.Settings.Lease) // Each node stores the newest revision with a later heartbeat.
		s.SetValueSize((frameSectorCount - 1) * vfs.SectorSize)
		var pending *sim.Call
		// The first mutation writes the frame, and the second would sync it.
		s.interruptDisks(2, func() { pending = s.sendWrite(s.a) })
		require.False(s.t, pending.IsOK())
		for _, node := range s.Nodes {
			require.Len(s.t, s.findLogSectors(node, pending.Key), 1, "the frame is written, and the copy of its identifiers is not")
			writtenCount := len(s.listSectors(node, "log/"))
			node.CutPower(fault.PowerCut{Torn: true, Seed: s.seed<<8 | uint64(node.ID)})
			lostCount := writtenCount - len(s.listSectors(node, "log/"))
			require.True(s.t, 0 < lostCount && lostCount < frameSectorCount, "%d sectors of the frame are lost", lostCount)
		}

		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		for _, survivor := range s.requireSealAt(recovery.RuleTwoWitnesses, lastWrite).Evidence {
			require.True(s.t, survivor.Witness)
			require.Zero(s.t, survivor.DamagedEntries)
		}
		s.requireAbsent(pending)
		s.verifyLosslessRecovery()
	})
}

func listDamageModes() map[string]string {
	modes := make(map[string]string)
	for _, mode := range fault.Modes {
		modes[mode] = mode
	}
	return modes
}
