package incident

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// startWithoutSpace starts nodes on disks that take no write, as full ones whose blocks are shared.
func (s *scenario) startWithoutSpace(nodes ...*sim.Node) {
	s.t.Helper()
	for _, node := range nodes {
		node.Disk.SetDenial(fault.Denial{Space: true})
	}
	s.startNodes(nodes...)
}

func (s *scenario) provideSpace() {
	for _, node := range s.Nodes {
		node.Disk.SetDenial(fault.Denial{})
	}
}

func TestStartWhoseOverwriteFindsNoSpaceLosesNoWitness(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.buildHistories((*scenario).stopNodes)
		s.a.Disk.FailFileSync(1, fault.SyncFailure{Files: "log", NoSpace: true})
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.startNodes(s.b, s.c)
		s.verifyRecovery(0)
	})
}

func TestUnstoredRunsServeReadsAndKeepTheirGeneration(t *testing.T) {
	runVariants(t, sim.Options{}, verifiedShutdowns, func(s *scenario, shutDown shutdown) {
		_, writes := s.buildHistories(shutDown)
		generation := s.getGeneration(s.a)
		for index := range 3 {
			s.startWithoutSpace(s.a)
			s.waitForReader(s.a)
			s.requireValues(writes...)
			if index < 2 {
				shutDown(s, s.a)
				require.NoError(s.t, s.a.ExitErr)
			}
		}
		s.provideSpace()
		s.startNodes(s.b, s.c)
		s.verifyRecovery(0)
		s.cutPower(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.verifyRecovery(0)
		require.Equal(s.t, generation, s.getGeneration(s.a))
	})
}

func TestUnstoredRunsProveAndServeAfterAPowerCut(t *testing.T) {
	runWithAndWithoutMarks(t, func(s *scenario, _ bool) {
		writes := s.writeKeys(5)
		s.cutPower(s.Nodes...)
		s.startWithoutSpace(s.a, s.b)
		s.waitUntil("a lone reader", func() bool { return s.GetPartitionState(0) == wire.StateReadOnly })
		s.Run(3 * fileCheckPeriod)
		s.requireValues(writes...)
		s.provideSpace()
		s.startNodes(s.c)
		s.verifyRecovery(0)
	})
}

func TestUnstoredRunDonatesTheOnlyCopy(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		_, writes := s.buildHistories((*scenario).stopNodes)
		s.b.Wipe()
		s.c.Wipe()
		s.startWithoutSpace(s.a)
		s.startNodes(s.b, s.c)
		s.waitForWriteSet(s.b, s.c)
		s.requireValues(writes...)
	})
}

func TestDiskOfAnUnstoredRunResumesAfterAnEmptyMountPoint(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.buildHistories((*scenario).stopNodes)
		s.startWithoutSpace(s.a)
		s.killNodes(s.a)
		s.provideSpace()
		disk := s.a.Disk.Snapshot()
		s.a.Wipe()
		s.startNodes(s.a)
		s.killNodes(s.a)
		s.a.Restore(disk)
		s.startNodes(s.a)
		s.waitForReader(s.a)
	})
}

func TestImageFromBeforeAnUnstoredRunIsNoWitnessOfItsWrites(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.stopNodes(s.a)
		s.waitForWriteSet(s.b, s.c)
		image, generation := s.a.Disk.Snapshot(), s.getGeneration(s.a)
		s.startWithoutSpace(s.a)
		confirmations := interceptMessages[*wire.Register](s, s.a.Address(), sim.Meta, sim.Drop, nil)
		s.provideSpace()
		s.requireNever(fileCheckPeriod, "a joins before its confirmation", s.IsHealthy)
		confirmations.fate = sim.Deliver
		s.waitUntilHealthy()
		s.writeKey()
		s.cutPower(s.Nodes...)
		s.a.Restore(image)
		s.startNodes(s.a)
		require.Greater(s.t, s.getGeneration(s.a), generation)
		s.requireUnproven(s.b, s.c)
	})
}

func TestMetadataRebuildKeepsAnUnstoredRun(t *testing.T) {
	variants := map[string]string{"unchanged disk": "", "shorter image": "before", "image that lacks later writes": "after"}
	runVariants(t, withoutRemoteMarks, variants, func(s *scenario, lostWrite string) {
		s.Run(fileCheckPeriod)
		image, generation := s.a.Disk.Snapshot(), s.getGeneration(s.a)
		s.writeKey()
		s.stopNodes(s.a)
		if lostWrite != "before" {
			image = s.a.Disk.Snapshot()
		}
		s.startWithoutSpace(s.a)
		s.Run(fileCheckPeriod)
		s.RollBack(0)
		s.ElectLeader()
		s.Run(fileCheckPeriod)
		s.rebuildMetadata()
		s.Run(fileCheckPeriod)
		if lostWrite == "after" {
			s.provideSpace()
			s.Run(fileCheckPeriod)
			require.True(s.t, s.rebuildMetadata().Proven) // The full disk could not sync the epoch of the first rebuild.
			s.waitUntilHealthy()
			s.writeKey()
		}
		s.cutPower(s.a)
		s.provideSpace()
		if lostWrite != "" {
			s.a.Restore(image)
		}
		s.startNodes(s.a)
		require.Equal(s.t, lostWrite == "", generation == s.getGeneration(s.a))
	})
}

// runReadOnlyAfterUnstoredRun runs the stopped node a first without space, and then, after change, with write's segment unreadable.
// It returns the files of a from before the damage, with the identity of that last run.
func (s *scenario) runReadOnlyAfterUnstoredRun(write *sim.Call, change func()) fileTree {
	s.startWithoutSpace(s.a)
	s.stopNodes(s.a)
	s.provideSpace()
	change()
	intact := s.readTree(s.a)
	logFileDamages["unreadable segment"](s, write)
	s.startNodes(s.a)
	s.requireNever(3*time.Second, "a seal", s.watchForSeal())
	s.stopNodes(s.a)
	intact["identity"] = s.readFile(s.a, "identity")
	return intact
}

func TestReadOnlyRunAfterAnUnstoredRun(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		write, generation := s.writeUntilReclamation(), s.getGeneration(s.a)
		s.stopNodes(s.Nodes...)
		s.writeTree(s.a, s.runReadOnlyAfterUnstoredRun(write, func() {}))
		s.startNodes(s.a)
		require.Equal(s.t, generation, s.getGeneration(s.a))
		s.waitForReader(s.a)
		s.requireValues(write)
		s.startNodes(s.b, s.c)
		s.verifyLosslessRecovery()
	})
}

func TestReadOnlyRunAfterAPowerCutAndAnUnstoredRun(t *testing.T) {
	variants := map[string]func(*scenario){
		"one read-only run":  func(*scenario) {},
		"two read-only runs": func(s *scenario) { s.registerAndCutPower(s.a, time.Second) },
	}
	runVariants(t, withoutRemoteMarks, variants, func(s *scenario, restart func(*scenario)) {
		write, generation := s.writeUntilReclamation(), s.getGeneration(s.a)
		s.cutPower(s.Nodes...)
		intact := s.runReadOnlyAfterUnstoredRun(write, func() {})
		restart(s)
		require.Equal(s.t, generation, s.getGeneration(s.a))
		intact["identity"] = s.readFile(s.a, "identity")
		s.writeTree(s.a, intact)
		s.startNodes(s.a, s.b)
		require.Equal(s.t, generation, s.getGeneration(s.a))
		s.waitForWriteSet(s.a, s.b)
		s.requireValues(write)
	})
}

func TestReadOnlyRunLetsNoShorterLogContinueAnUnstoredRun(t *testing.T) {
	runVariants(t, withoutRemoteMarks, map[string]bool{"restored before it": true, "restored after it": false}, func(s *scenario, isRestoredBefore bool) {
		write, generation := s.writeUntilReclamation(), s.getGeneration(s.a)
		s.waitForIdleDisks()
		shorter := s.readTree(s.a)
		s.writeKey()
		s.stopNodes(s.Nodes...)
		files := s.runReadOnlyAfterUnstoredRun(write, func() {
			if s.cutPower(s.a); isRestoredBefore {
				s.writeTree(s.a, shorter)
			}
		})
		s.writeTree(s.a, shorter.replaceSubtree("identity", files))
		s.a.Start()
		s.Run(3 * time.Second)
		require.True(s.t, s.a.ExitErr != nil || s.getGeneration(s.a) > generation, "the shorter log continues its generation")
	})
}

func TestShorterImageContinuesNoUnstoredRun(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.Run(fileCheckPeriod)
		image, generation := s.a.Disk.Snapshot(), s.getGeneration(s.a)
		s.writeKey()
		s.cutPower(s.Nodes...)
		s.startWithoutSpace(s.a)
		s.cutPower(s.a)
		s.provideSpace()
		s.a.Restore(image)
		s.startNodes(s.a)
		require.Greater(s.t, s.getGeneration(s.a), generation)
	})
}

func TestFullLogsServeReadsAfterAPowerCutWithoutTheReserve(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		writes := s.writeKeys(3)
		s.Run(fileCheckPeriod)
		for _, target := range s.Nodes {
			s.keepDiskFull(target) // Another program takes the space that a start frees.
		}
		s.SetValueSize(3 << 10)
		s.sendWrites(s.a, 100)
		s.Run(fileCheckPeriod)
		for range 3 {
			s.cutPower(s.Nodes...)
			s.startNodes(s.Nodes...)
			s.Run(fileCheckPeriod)
			s.requireValues(writes...)
		}
	})
}

func TestQuarantineItemDoesNotKeepADiskFull(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.Run(fileCheckPeriod)
		s.writeKeys(24)
		s.waitForIdleDisks()
		s.a.Disk.SetFreeBytes(new(int64))
		s.Isolate(s.a.Address())
		write := s.sendWrite(s.a)
		s.killNodes(s.b, s.c)
		s.startNodes(s.b, s.c)
		s.waitForWriteSet(s.b, s.c)
		s.BreakStalledLinks()
		s.Heal()
		s.Run(fileCheckPeriod)
		s.writeKeys(8)
		s.Run(fileCheckPeriod)
		s.waitUntilHealthy()
		require.Len(s.t, s.listFiles(s.a, "quarantine"), 1)
		s.requireQuarantine(s.a, write)
	})
}

func TestStartOnAFullDiskStoresItsRecordsInTheReserve(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.Run(fileCheckPeriod)
		for _, target := range s.Nodes {
			target.Disk.SetFreeBytes(new(int64))
		}
		s.SetValueSize(3 << 10)
		s.sendWrites(s.a, 100)
		s.Run(fileCheckPeriod)
		s.cutPower(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.Run(fileCheckPeriod)
		run := s.GetState().GetNode(s.a.ID).Address.Run
		data, _, err := vfs.ReadMirrored(s.a.Disk.FS(), "identity")
		var stored model.Identity
		require.NoError(s.t, errors.Join(err, model.Decode(data, &stored)))
		require.Equal(s.t, run, stored.LoggedRun)
	})
}
