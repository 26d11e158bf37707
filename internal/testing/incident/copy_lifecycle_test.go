package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// removeWhileDown decommissions b while it is down, and waits until the record has lost its copy.
func (s *scenario) removeWhileDown() {
	s.killNodes(s.b)
	s.decommissionNode(s.b)
	s.waitUntil("the record lacks the copy", func() bool { return s.GetRecord(0).FindCopy(s.b.ID) == nil })
}

func TestDecommissionedNodeDeletesItsTables(t *testing.T) {
	variants := map[string]func(*scenario){
		"while it runs": func(s *scenario) { s.decommissionNode(s.b) },
		"when it returns": func(s *scenario) {
			s.removeWhileDown()
			s.startNodes(s.b)
		},
	}
	runVariants(t, sim.Options{Nodes: 4}, variants, func(s *scenario, decommission func(*scenario)) {
		s.writeTable(100)
		decommission(s)
		s.pollUntil(time.Minute, "the tables are deleted", func() bool {
			return s.measureTables(s.b) == 0 && s.GetRecord(0).FindCopy(s.b.ID) == nil
		})
	})
}

func TestIncident53ReturningDecommissionedCopySuppliesABlockBeforeItsDeletion(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		writes := s.writeTable(100)
		s.removeWhileDown()
		for _, member := range s.getWriteSet() {
			s.damageSector(member, getFirstSector(s.getManifest().Files[0]), fault.ModeZero)
		}
		s.startNodes(s.b)
		s.pollUntil(time.Minute, "the tables are deleted", func() bool { return s.measureTables(s.b) == 0 })
		s.requireValues(writes...)
	})
}

func TestAdmissionFollowsTheBytesThatACopyLacks(t *testing.T) {
	const partitionCount = 80
	type variant struct {
		valueSize      int
		needsAdmission bool
	}
	variants := map[string]variant{"small": {1 << 10, false}, "large": {64 << 10, true}}
	runVariants(t, sim.Options{Partitions: partitionCount, Configure: keepEntriesInLog}, variants, func(s *scenario, v variant) {
		s.SetValueSize(v.valueSize)
		for partition := range model.PartitionID(partitionCount) {
			s.putKey(s.newKey(partition))
		}
		s.runTask(wire.TaskCheckpoint)
		s.killNodes(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		s.Run(2 * time.Second)
		interceptMessages[*wire.BlockReply](s, anyAddress, anyAddress, sim.Drop, nil)
		s.c.Wipe()
		s.startNodes(s.c)
		s.Run(2 * time.Second)
		waitingCount := s.countRecords(func(record *model.Record) bool { return record.FindCopy(s.c.ID).Role != model.RoleLearner })
		require.Equal(s.t, v.needsAdmission, waitingCount > 0, "%d copies wait", waitingCount)
	})
}
