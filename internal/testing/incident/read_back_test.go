package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// openBeforeReadBack has C assemble the lone reader's checkpoint. Its oldest table goes bad on every node once C has
// fetched it. It returns when the partition has opened, and C's read-back still waits for the stopped B.
func (s *scenario) openBeforeReadBack() {
	s.t.Helper()
	files := s.getManifest().Files
	require.Len(s.t, files, 2)
	s.stopNodes(s.b)
	s.waitForReader(s.a)
	replies := interceptMessages(s, anyAddress, s.c.Address(), sim.Drop, func(reply *wire.BlockReply) bool {
		return reply.Digest == files[0].Digest
	})
	s.startNodes(s.c)
	s.Run(time.Second)
	for _, node := range s.Nodes {
		s.damageSector(node, getFirstSector(files[1]), fault.ModeZero)
	}
	replies.fate = sim.Deliver
	s.waitForWriteSet(s.a, s.c)
	require.Equal(s.t, files, s.c.GetReplica(0).GetManifest().Files)
}

var readBackInterruptions = map[string]func(*scenario){
	"none":  func(*scenario) {},
	"flush": func(s *scenario) { s.writeTable(1) },
	"power cut": func(s *scenario) {
		s.cutPower(s.c)
		s.startNodes(s.c)
	},
	"power cut after the log is rewritten": func(s *scenario) {
		s.cutPower(s.c)
		// C finds a bad sector at its start, and moves its entries to a side file.
		names := s.listFiles(s.c, "log")
		sectors := s.listSectors(s.c, "log/")
		s.damageSector(s.c, sectors[0], fault.ModeFlip)
		s.c.Start()
		s.waitUntil("the log has other files", func() bool { return !slices.Equal(names, s.listFiles(s.c, "log")) })
		s.Run(50 * time.Millisecond)
		s.cutPower(s.c)
		s.startNodes(s.c)
	},
}

func TestAssemblerSalvagesAfterThePartitionHasOpened(t *testing.T) {
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, readBackInterruptions, func(s *scenario, interrupt func(*scenario)) {
		s.writeTable(10)
		s.missCheckpoints()
		s.openBeforeReadBack()
		interrupt(s)
		s.Run(5 * time.Second)
		s.startNodes(s.b)
		s.waitUntilHealthy()
		s.Run(5 * time.Second)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		for _, item := range s.listQuarantine() {
			require.Greater(s.t, item.FirstDecree, item.Committed, "a handoff discards only an uncommitted install entry")
			require.Zero(s.t, item.TableBytes)
		}
		s.verifyLosslessRecovery()
		require.Len(s.t, s.listFiles(s.c, "tables"), len(s.getManifest().Files))
	})
}

// The lost table also holds a write that C missed.
func TestAssemblerQuarantinesAfterThePartitionHasOpened(t *testing.T) {
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, readBackInterruptions, func(s *scenario, interrupt func(*scenario)) {
		s.SetValueSize(tableValueSize)
		writes := s.writeKeys(20)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.putKey(writes[0].Key)
		s.writeTable(0)
		s.writeTable(1)
		s.openBeforeReadBack()
		interrupt(s)
		s.Run(5 * time.Second)
		s.startNodes(s.b)
		items := s.listQuarantine()
		require.Len(s.t, items, 1)
		require.Equal(s.t, initialWriteCount+len(writes), items[0].EntryCount)
	})
}
