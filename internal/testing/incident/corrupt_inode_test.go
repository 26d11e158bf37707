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

func TestCorruptInodeCostsOneTable(t *testing.T) {
	runVariants(t, withoutRemoteMarks, map[string]bool{"without fsck": false, "with fsck": true}, func(s *scenario, runsFsck bool) {
		writes, name := s.writeTable(8), s.listFiles(s.a, "tables")[0]
		s.a.Disk.SetDenial(fault.Denial{CorruptInodes: []string{"tables/" + name}})
		s.requireNever(5*time.Second, "the node has lost its role", func() bool { return getRole(s.a) == model.RoleNone })
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		require.Contains(s.t, s.listFiles(s.a, "tables"), name+".relocated")
		s.stopNodes(s.Nodes...)
		if runsFsck {
			s.a.Disk.SetDenial(fault.Denial{})
		}
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.requireValues(writes...)
	})
}

func TestCorruptDirectoryIsALocalError(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(8)
		names := s.listFiles(s.a, "tables")
		s.a.Disk.SetDenial(fault.Denial{CorruptInodes: []string{"tables"}})
		s.waitForWriteSet(s.b, s.c)
		s.a.Disk.SetDenial(fault.Denial{})
		s.waitUntilHealthy()
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksRepaired)
		require.Equal(s.t, names, s.listFiles(s.a, "tables"))
	})
}

func TestCorruptInodeOfARelocatedTable(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		writes, name := s.writeTable(8), s.listFiles(s.a, "tables")[0]
		s.a.Disk.SetDenial(fault.Denial{CorruptInodes: []string{"tables/" + name}})
		s.Run(5 * time.Second)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		require.Contains(s.t, s.listFiles(s.a, "tables"), name+".relocated")
		s.a.Disk.SetDenial(fault.Denial{CorruptInodes: []string{"tables/" + name, "tables/" + name + ".relocated"}})
		s.requireNever(5*time.Second, "the node has lost its role", func() bool { return getRole(s.a) == model.RoleNone })
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		require.Contains(s.t, s.listFiles(s.a, "tables"), name+".relocated.relocated")
		s.stopNodes(s.Nodes...)
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.requireValues(writes...)
	})
}

// The running node has every record in memory, so it replaces the file as it does a deleted one.
func TestCorruptInodeOfALogFile(t *testing.T) {
	type inodeFault struct {
		index    int
		runsFsck bool
	}
	variants := map[string]inodeFault{"segment": {0, false}, "segment, with fsck": {0, true}, "spare": {-2, false}, "catalog": {-1, false}, "catalog, with fsck": {-1, true}}
	runVariants(t, withoutRemoteMarks, variants, func(s *scenario, variant inodeFault) {
		writes, names := s.writeKeys(2), s.listFiles(s.c, "log")
		s.c.Disk.SetDenial(fault.Denial{CorruptInodes: []string{"log/" + names[(variant.index+len(names))%len(names)]}})
		s.Run(10 * time.Second)
		s.waitUntilHealthy()
		require.Len(s.t, s.getWriteSet(), 3)
		writes = append(writes, s.writeKeys(2)...)
		s.stopNodes(s.Nodes...)
		if variant.runsFsck {
			s.c.Disk.SetDenial(fault.Denial{})
		}
		s.startNodes(s.c)
		s.waitForReader(s.c)
		s.requireValues(writes...)
	})
}

func TestCorruptInodeOfAStoppedNodesSegmentIsARefusal(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		write := s.writeKey()
		s.stopNodes(s.Nodes...)
		s.c.Disk.SetDenial(fault.Denial{CorruptInodes: []string{"log/" + s.listFiles(s.c, "log")[0]}})
		s.c.Start()
		s.Run(time.Second)
		require.ErrorContains(s.t, s.c.ExitErr, "corrupt inode")
		s.c.Disk.SetDenial(fault.Denial{})
		s.startNodes(s.c)
		s.waitForReader(s.c)
		s.requireValues(write)
	})
}
