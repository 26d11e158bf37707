package incident

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// logFileDamages each take most of one log file of a. write is in the active segment.
var logFileDamages = map[string]func(s *scenario, write *sim.Call){
	"unreadable segment": func(s *scenario, write *sim.Call) {
		for _, sector := range s.listSegmentSectors(write) {
			s.damageSector(s.a, sector, fault.ModeEIO)
		}
	},
	"zeroed side file": func(s *scenario, _ *sim.Call) {
		for _, sector := range s.listSectors(s.a, "log/") {
			if strings.HasSuffix(sector.File, ".side") {
				s.damageSector(s.a, sector, fault.ModeZero)
			}
		}
	},
}

// writeUntilReclamation returns a write that follows the first side file of a.
func (s *scenario) writeUntilReclamation() *sim.Call {
	for !slices.ContainsFunc(s.listFiles(s.a, "log"), func(name string) bool { return strings.HasSuffix(name, ".side") }) {
		s.writeKey()
	}
	return s.fillActiveSegment()
}

// fillActiveSegment returns the last write, once over half of the sectors in the active segment of a hold data.
func (s *scenario) fillActiveSegment() *sim.Call {
	for {
		write := s.writeKey()
		s.waitForIdleDisks()
		if sectors := s.listSegmentSectors(write); len(sectors)*vfs.SectorSize > len(s.readFile(s.a, sectors[0].File))/2 {
			return write
		}
	}
}

// listSegmentSectors returns the sectors with data in the segment of a that holds write.
func (s *scenario) listSegmentSectors(write *sim.Call) []fault.Sector {
	return s.listSectors(s.a, s.findLogSectors(s.a, write.Key)[0].File)
}

func TestNodeWithAnUnreadableLogFileIsAWitnessOnlyOnceItsSectorsReturn(t *testing.T) {
	runVariants(t, withoutRemoteMarks, logFileDamages, func(s *scenario, damage func(*scenario, *sim.Call)) {
		write := s.writeUntilReclamation()
		s.killNodes(s.Nodes...)
		intact := s.readTree(s.a)
		s.writeTree(s.a, intact) // The power cut below reverts nothing.
		damage(s, write)
		damaged := s.a.Disk.Snapshot()
		inspection, err := s.a.Inspect()
		require.NoError(s.t, err)
		require.NotNil(s.t, inspection.Log.Loss)

		for _, shutDown := range []shutdown{(*scenario).stopNodes, (*scenario).killNodes, (*scenario).cutPower} {
			s.startNodes(s.a)
			s.requireNever(3*time.Second, "a seal", s.watchForSeal())
			require.Contains(s.t, strings.Join(s.listAlarms(), "\n"), node.AcceptFile)
			shutDown(s, s.a)
			require.NoError(s.t, s.a.ExitErr)
		}

		// A restore makes every sector readable, and keeps its content.
		s.a.Disk.Restore(s.a.Disk.Snapshot())
		after := s.readTree(s.a)
		s.a.Disk.Restore(damaged)
		require.True(s.t, maps.EqualFunc(after, s.readTree(s.a).replaceSubtree("identity", after), slices.Equal), "a file has changed")
		s.writeTree(s.a, intact.replaceSubtree("identity", after))
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.requireSealAt(recovery.RuleVerifiedTail, write)
		s.startNodes(s.b, s.c)
		s.verifyLosslessRecovery()
	})
}

func TestReadOnlyRunVerifiesNoTail(t *testing.T) {
	runVariants(t, withoutRemoteMarks, logFileDamages, func(s *scenario, damage func(*scenario, *sim.Call)) {
		write := s.writeUntilReclamation()
		s.cutPowerWithLostWrite(s.a)
		short := s.readTree(s.a)
		damage(s, write)
		s.startNodes(s.a)
		s.stopNodes(s.a)
		short["identity"] = s.readFile(s.a, "identity")
		s.writeTree(s.a, short)
		s.startNodes(s.a)
		s.requireRecoveryOnlyWith(s.b, s.c)
	})
}

func TestReadOnlyRunDonatesBlocksAndRejoinsAfterAnAcceptedLoss(t *testing.T) {
	runVariants(t, sim.Options{}, logFileDamages, func(s *scenario, damage func(*scenario, *sim.Call)) {
		s.writeUntilReclamation()
		writes, last := s.writeTable(8), s.fillActiveSegment()
		s.killNodes(s.Nodes...)
		damage(s, last)
		for _, other := range []*sim.Node{s.b, s.c} {
			for _, sector := range s.listSectors(other, "tables/") {
				s.damageSector(other, sector, fault.ModeZero)
			}
		}
		s.startNodes(s.Nodes...)
		s.waitForWriteSet(s.b, s.c)
		s.requireValues(writes...)

		s.stopNodes(s.a)
		require.NoError(s.t, vfs.WriteAtomic(s.a.Disk.FS(), node.AcceptFile, nil))
		s.startNodes(s.a)
		s.verifyLosslessRecovery()
	})
}

func TestOlderSegmentWithABadSectorIsRefused(t *testing.T) {
	modes := map[string]string{}
	for _, mode := range fault.Modes {
		modes[mode] = mode
	}
	runVariants(t, withoutRemoteMarks, modes, func(s *scenario, mode string) {
		// The first write to each segment is followed by a copy of the files.
		var names []string
		var trees []fileTree
		for len(names) < 4 {
			write := s.writeKey()
			s.waitForIdleDisks()
			if name := s.findLogSectors(s.a, write.Key)[0].File; !slices.Contains(names, name) {
				names, trees = append(names, name), append(trees, s.readTree(s.a))
			}
		}
		s.killNodes(s.Nodes...)
		final := s.readTree(s.a)
		s.restoreFiles(s.a, names[1], trees[1])
		s.damageSector(s.a, fault.Sector{File: names[1]}, mode)
		s.a.Start()
		require.ErrorContains(s.t, s.a.ExitErr, names[1]+" is an older version")

		s.writeTree(s.a, final)
		s.startNodes(s.a)
		s.waitForReader(s.a)
	})
}

func TestStalledDiskOfAnIdlePrimaryCausesAFailover(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		writes := s.writeTable(8)
		s.Run(fileCheckPeriod)
		s.a.StallDisk(time.Minute)
		s.waitForWriteSet(s.b, s.c)
		s.requireValues(writes...)
		require.Contains(s.t, strings.Join(s.listAlarms(), "\n"), "stalled")
		s.Run(time.Minute)
		s.verifyLosslessRecovery()
	})
}

func TestFullDisksServeReadsAfterAPowerCut(t *testing.T) {
	options := sim.Options{Configure: func(settings *config.Settings) {
		disableMarks(settings)
		smallDiskOptions.Configure(settings)
	}}
	runScript(t, options, func(s *scenario) {
		writes := s.writeKeys(3)
		s.Run(fileCheckPeriod)
		for _, target := range s.Nodes {
			target.Disk.SetFreeBytes(new(int64))
		}
		s.SetValueSize(3 << 10)
		s.sendWrites(s.a, 100)
		s.Run(2 * fileCheckPeriod)
		for range 3 {
			s.cutPower(s.Nodes...)
			s.startNodes(s.Nodes...)
			s.Run(fileCheckPeriod)
			s.requireValues(writes...)
		}
		for _, target := range s.Nodes {
			target.Disk.SetFreeBytes(nil)
		}
		s.verifyLosslessRecovery()
		require.NotEmpty(s.t, s.readFile(s.a, "reserve"))
	})
}

func TestOlderLogIsRefusedAfterAReadOnlyRun(t *testing.T) {
	runVariants(t, withoutRemoteMarks, logFileDamages, func(s *scenario, damage func(*scenario, *sim.Call)) {
		s.stopNodes(s.a)
		older := s.readTree(s.a)
		s.startNodes(s.a)
		s.waitUntilHealthy()
		write := s.writeUntilReclamation()
		s.killNodes(s.Nodes...)
		damage(s, write)
		s.runUnregistered(s.a, (*scenario).killNodes)
		s.writeTree(s.a, older.replaceSubtree("identity", fileTree{"identity": s.readFile(s.a, "identity")}))
		s.a.Start()
		require.ErrorContains(s.t, s.a.ExitErr, "older than the identity file")
	})
}

func TestNodeWithADeniedLogStopsAtOnceWithItsMarker(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		write := s.writeKey()
		s.cutPower(s.b, s.c)
		s.a.Disk.SetDenial(fault.Denial{Paths: []string{"log"}})
		s.a.Stop()
		require.True(s.t, s.RunUntil(time.Second, func() bool { return !s.a.IsRunning() }))
		require.NoError(s.t, s.a.ExitErr)
		s.a.Disk.SetDenial(fault.Denial{})
		s.a.Reboot()
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.requireSealAt(recovery.RuleVerifiedTail, write)
	})
}
