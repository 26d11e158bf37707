package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// withoutRemoteMarks is the product's default. A remote mark would reveal a short log by itself.
var withoutRemoteMarks = sim.Options{Configure: disableMarks}

// runUnregistered starts target, and ends its process before the metadata service has heard of it.
func (s *scenario) runUnregistered(target *sim.Node, shutDown shutdown) {
	s.t.Helper()
	registrations := interceptMessages(s, target.Address(), sim.Meta, sim.Drop, func(request *wire.Register) bool { return !request.Stored })
	target.Start()
	require.NoError(s.t, target.ExitErr)
	s.waitUntil("the node tries to register", registrations.hasMatched)
	shutDown(s, target)
	s.restoreNetwork()
}

// restoreFiles gives the stopped target the file or directory name as source has it.
func (s *scenario) restoreFiles(target *sim.Node, name string, source fileTree) {
	s.t.Helper()
	target.HasLostSyncedWrites = true
	s.writeTree(target, s.readTree(target).replaceSubtree(name, source))
}

// requireRecoveryOnlyWith requires that the partition stays dead until the stopped nodes start, and then loses nothing.
func (s *scenario) requireRecoveryOnlyWith(stopped ...*sim.Node) {
	s.t.Helper()
	s.requireNever(5*time.Second, "a seal without a complete copy", s.watchForSeal())
	s.startNodes(stopped...)
	s.verifyLosslessRecovery()
}

func TestCleanStopDoesNotRestoreAShortLog(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.Run(observationPeriod)
		short := s.readTree(s.a)
		s.writeKey()
		s.killNodes(s.a, s.b, s.c)
		s.restoreFiles(s.a, "log", short)
		for range 4 {
			s.runUnregistered(s.a, (*scenario).stopNodes)
		}
		s.startNodes(s.a)
		s.requireRecoveryOnlyWith(s.b, s.c)
	})
}

// restoreImagesTwice starts a and b on images that lack a write, calls between, and starts them on those images again.
func (s *scenario) restoreImagesTwice(between func(*sim.Node)) {
	s.waitForIdleDisks()
	pair, images := []*sim.Node{s.a, s.b}, []fault.Image{s.a.Disk.Snapshot(), s.b.Disk.Snapshot()}
	s.writeKey()
	s.killNodes(s.a, s.b, s.c)
	for index, target := range pair {
		target.Restore(images[index])
		between(target)
		target.Restore(images[index])
	}
	s.a.Start()
	s.b.Start()
}

func TestShortImageIsNoWitnessAfterASecondRestore(t *testing.T) {
	variants := map[string]func(*scenario, *sim.Node){
		"registered":   func(s *scenario, target *sim.Node) { s.startNodes(target) },
		"unregistered": func(s *scenario, target *sim.Node) { s.runUnregistered(target, (*scenario).killNodes) },
		"registered and rebooted": func(s *scenario, target *sim.Node) {
			s.startNodes(target)
			s.cutPower(target)
		},
	}
	runVariants(t, withoutRemoteMarks, variants, func(s *scenario, runOnImage func(*scenario, *sim.Node)) {
		s.restoreImagesTwice(func(target *sim.Node) { runOnImage(s, target) })
		s.requireRecoveryOnlyWith(s.c)
	})
}

func TestStartOnAnImageKeepsTheMarkOfTheDisk(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.waitForIdleDisks()
		image := s.a.Disk.Snapshot()
		write := s.writeKey()
		s.killNodes(s.a, s.b, s.c)
		disk := s.a.Disk.Snapshot()
		s.a.Restore(image)
		s.startNodes(s.a)
		s.a.Restore(disk)
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.requireSealAt(recovery.RuleVerifiedTail, write)
	})
}

func TestSecondShortStartDoesNotLowerTheKnownEnd(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		var backups []fileTree
		for range 2 {
			s.waitForIdleDisks()
			backups = append(backups, s.readTree(s.a))
			s.writeKeys(3)
		}
		s.killNodes(s.a, s.b, s.c)
		older, newer := backups[0], backups[1]
		for _, backup := range []fileTree{newer, older} {
			s.restoreFiles(s.a, "log", backup)
			s.runUnregistered(s.a, (*scenario).killNodes)
		}
		s.restoreFiles(s.a, "log", newer)
		s.startNodes(s.a)
		s.requireRecoveryOnlyWith(s.b, s.c)
	})
}

// The log of the first generation is longer than that of the second, whose records it lacks.
func TestLongerLogWithoutTheLastRunIsRefused(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.waitForIdleDisks()
		older := s.readTree(s.a)
		s.writeKeys(40)
		s.waitForIdleDisks()
		newer := s.readTree(s.a)
		s.writeKey()
		s.killNodes(s.a, s.b, s.c)
		s.restoreFiles(s.a, ".", older)
		s.startNodes(s.a)
		s.stopNodes(s.a)
		generation := s.getGeneration(s.a)

		s.restoreFiles(s.a, "log", newer)
		s.a.Start()
		require.ErrorContains(s.t, s.a.ExitErr, "older than the identity file")
		require.NoError(s.t, vfs.WriteAtomic(s.a.Disk.FS(), node.AcceptFile, nil))
		s.startNodes(s.a)
		require.Greater(s.t, s.getGeneration(s.a), generation)
		s.requireRecoveryOnlyWith(s.b, s.c)
	})
}

func TestShortLogIsUnheardInARebuildAfterAnyRestart(t *testing.T) {
	runVariants(t, withoutRemoteMarks, allShutdowns, func(s *scenario, shutDown shutdown) {
		s.waitForIdleDisks()
		generation := s.getGeneration(s.a)
		images := []fault.Image{s.a.Disk.Snapshot(), s.b.Disk.Snapshot()}
		s.dropReplica(s.c)
		s.writeKey()
		s.RollBack(0)
		s.a.Restore(images[0])
		s.b.Restore(images[1])
		s.ElectLeader()
		for startIndex := range 3 {
			if startIndex > 0 {
				shutDown(s, s.a, s.b)
			}
			for _, target := range s.Nodes {
				target.Start()
			}
			s.Run(time.Second)
		}
		result := s.rebuildMetadata()
		require.ElementsMatch(s.t, getNames(s.a, s.b), result.Unheard)
		require.Greater(s.t, s.getGeneration(s.a), generation, "the short log continues its generation")
		s.requireNeedsApproval(result)
	})
}

func TestMarkerOfAnOlderIdentityExcusesNoMissingSegment(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.stopNodes(s.Nodes...)
		backup := s.readTree(s.a)
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		writeToSegment := func() string {
			write := s.writeKey()
			s.waitForIdleDisks()
			return s.findLogSectors(s.a, write.Key)[0].File
		}
		var beforeRotation fileTree
		first := writeToSegment()
		newest := first
		for newest == first {
			beforeRotation = s.readTree(s.a)
			newest = writeToSegment()
		}
		s.cutPower(s.Nodes...)
		s.restoreFiles(s.a, newest, nil)
		s.restoreFiles(s.a, "log/catalog", beforeRotation)
		s.restoreFiles(s.a, "identity", backup)
		s.a.Start()
		require.ErrorContains(s.t, s.a.ExitErr, newest+" is missing")
	})
}
