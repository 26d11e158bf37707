package incident

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// fileCheckPeriod is the simulated time in which a running node checks and rewrites its files.
const fileCheckPeriod = 5 * time.Second

// fileChange is what another program does to the file name, which earlier had the content older.
type fileChange func(fileSystem vfs.FS, name string, older []byte) error

func deleteFile(fileSystem vfs.FS, name string, _ []byte) error { return fileSystem.Remove(name) }

func replaceWithCopy(fileSystem vfs.FS, name string, _ []byte) error {
	content, err := vfs.ReadFile(fileSystem, name)
	if err != nil {
		return err
	}
	return vfs.WriteAtomic(fileSystem, name, content)
}

// changeActiveSegments applies change to the active segment of each node. The older content lacks an acknowledged write.
func (s *scenario) changeActiveSegments(change fileChange) {
	s.waitForIdleDisks()
	older := map[*sim.Node]fileTree{}
	for _, target := range s.Nodes {
		older[target] = s.readTree(target)
	}
	write := s.writeKey()
	s.waitForIdleDisks()
	for _, target := range s.Nodes {
		name := s.findLogSectors(target, write.Key)[0].File
		require.NoError(s.t, change(target.Disk.FS(), name, older[target][name]))
		require.NoError(s.t, target.Disk.FS().SyncDirectory("log"))
	}
}

func (s *scenario) verifyRecoveryFromPowerCut() {
	s.t.Helper()
	s.cutPower(s.Nodes...)
	s.startNodes(s.Nodes...)
	s.verifyLosslessRecovery()
}

func TestWriteAfterAReplacedActiveSegmentIsDurable(t *testing.T) {
	changes := map[string]fileChange{"identical copy": replaceWithCopy, "older copy": vfs.WriteAtomic, "deleted": deleteFile}
	runVariants(t, withoutRemoteMarks, changes, func(s *scenario, change fileChange) {
		s.changeActiveSegments(change)
		s.writeKey()
		s.verifyRecoveryFromPowerCut()
	})
}

func TestOlderCopyOfAnIdleSegmentIsRewritten(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.Run(fileCheckPeriod)
		s.changeActiveSegments(vfs.WriteAtomic)
		s.Run(fileCheckPeriod)
		s.verifyRecoveryFromPowerCut()
	})
}

func TestLostCatalogOrSpareIsRewritten(t *testing.T) {
	suffixes := map[string]string{"catalog": "catalog", "spare": ".segment"}
	runVariants(t, sim.Options{}, suffixes, func(s *scenario, suffix string) {
		s.Run(fileCheckPeriod)
		for index, change := range []fileChange{deleteFile, vfs.WriteAtomic} {
			target := s.Nodes[index]
			names := slices.DeleteFunc(s.listFiles(target, "log"), func(name string) bool { return !strings.HasSuffix(name, suffix) })
			require.NoError(s.t, change(target.Disk.FS(), "log/"+names[len(names)-1], nil))
			require.NoError(s.t, target.Disk.FS().SyncDirectory("log"))
		}
		s.requireNever(fileCheckPeriod, "a node without its role", func() bool { return !s.IsHealthy() })
		s.verifyRecoveryFromPowerCut()
	})
}

func TestNewDefinitionEndsNoNodeWithALocalError(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.a.Disk.SetDenial(fault.Denial{Paths: []string{"."}})
		s.waitForWriteSet(s.b, s.c)
		require.NoError(s.t, s.SetSettings("replace_after=30m"))
		s.requireNever(fileCheckPeriod, "an exit", func() bool { return !s.a.IsRunning() })
		s.a.Disk.SetDenial(fault.Denial{})
		s.verifyLosslessRecovery()
		s.cutPower(s.a)
		inspection, err := s.a.Inspect()
		require.NoError(s.t, err)
		require.Equal(s.t, 30*time.Minute, inspection.Identity.Definition.Settings.ReplaceAfter)
	})
}

// The directory log is a mount point of its own, whose disk is unmounted until the next boot.
func TestLogFromBeforeARewriteIsNoWitness(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.Run(fileCheckPeriod)
		pair, unmounted := []*sim.Node{s.a, s.b}, []fileTree{s.readTree(s.a), s.readTree(s.b)}
		for _, target := range pair {
			for _, name := range s.listFiles(target, "log") {
				require.NoError(s.t, target.Disk.FS().Remove("log/"+name))
			}
		}
		s.Run(2 * fileCheckPeriod)
		s.waitUntilHealthy()
		s.writeKey()
		s.cutPower(s.Nodes...)
		for index, target := range pair {
			generation := s.getGeneration(target)
			s.restoreFiles(target, "log", unmounted[index])
			s.startNodes(target)
			require.Greater(s.t, s.getGeneration(target), generation)
		}
	})
}

// overwriteInPlace keeps the file's inode, as cp does.
func overwriteInPlace(fileSystem vfs.FS, name string, older []byte) error {
	file, err := fileSystem.Open(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(older, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

func TestSegmentThatIsOverwrittenInPlaceIsRewritten(t *testing.T) {
	laterWriteCounts := map[string]int{"idle": 0, "later writes": 2, "later segments": 30}
	runVariants(t, withoutRemoteMarks, laterWriteCounts, func(s *scenario, laterWriteCount int) {
		s.Run(fileCheckPeriod)
		s.changeActiveSegments(overwriteInPlace)
		s.writeKeys(laterWriteCount)
		s.Run(fileCheckPeriod)
		s.verifyRecoveryFromPowerCut()
	})
}

func TestLogThatIsOverwrittenAfterItsCheckIsRewritten(t *testing.T) {
	suffixes := map[string]string{"catalog": "catalog", "segments": ".segment"}
	runVariants(t, withoutRemoteMarks, suffixes, func(s *scenario, suffix string) {
		s.Run(fileCheckPeriod)
		older := []fileTree{s.readTree(s.Nodes[0]), s.readTree(s.Nodes[1]), s.readTree(s.Nodes[2])}
		s.writeKeys(20)
		s.Run(fileCheckPeriod)
		for index, target := range s.Nodes {
			for _, name := range s.listFiles(target, "log") {
				if content := older[index]["log/"+name]; content != nil && strings.HasSuffix(name, suffix) {
					require.NoError(s.t, overwriteInPlace(target.Disk.FS(), "log/"+name, content))
				}
			}
		}
		s.Run(fileCheckPeriod)
		s.verifyRecoveryFromPowerCut()
	})
}

func TestInterruptedOverwriteOfASegmentIsRewritten(t *testing.T) {
	type variant struct {
		delay           time.Duration
		laterWriteCount int
	}
	variants := map[string]variant{"before the check": {0, 0}, "between the check and a write": {fileCheckPeriod, 1}}
	runVariants(t, withoutRemoteMarks, variants, func(s *scenario, variant variant) {
		s.Run(fileCheckPeriod)
		older := []fileTree{s.readTree(s.Nodes[0]), s.readTree(s.Nodes[1]), s.readTree(s.Nodes[2])}
		write := s.writeKey()
		s.waitForIdleDisks()
		s.Run(variant.delay)
		s.overwriteFrames(older, write.Key)
		s.writeKeys(variant.laterWriteCount)
		s.Run(fileCheckPeriod)
		s.verifyRecoveryFromPowerCut()
	})
}

func TestUnsyncedCopyOfAnIdleSegmentIsRewritten(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.Run(fileCheckPeriod)
		s.changeActiveSegments(func(fileSystem vfs.FS, name string, _ []byte) error {
			content, err := vfs.ReadFile(fileSystem, name)
			require.NoError(s.t, err)
			file, err := fileSystem.Create(name + ".copy")
			require.NoError(s.t, err)
			_, err = file.WriteAt(content, 0)
			return errors.Join(err, file.Close(), fileSystem.Rename(name+".copy", name))
		})
		s.Run(fileCheckPeriod)
		s.verifyRecoveryFromPowerCut()
	})
}

// overwriteFrames puts back, on each node, the older frames of the segment that has key, and leaves the header copies.
func (s *scenario) overwriteFrames(older []fileTree, key string) {
	for index, target := range s.Nodes {
		sector := s.findLogSectors(target, key)[0]
		current, end := s.readFile(target, sector.File), 0
		for end < len(current) && !vfs.IsBlank(current[end:end+vfs.SectorSize]) { // The copies follow the unused sectors.
			end += vfs.SectorSize
		}
		require.NoError(s.t, overwriteInPlace(target.Disk.FS(), sector.File, older[index][sector.File][:end]))
	}
}

func TestInterruptedOverwriteBetweenTwoWritesIsReported(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.Run(fileCheckPeriod)
		older := []fileTree{s.readTree(s.Nodes[0]), s.readTree(s.Nodes[1]), s.readTree(s.Nodes[2])}
		write := s.writeKey()
		s.waitForIdleDisks()
		s.overwriteFrames(older, write.Key)
		s.writeKey()
		s.Run(fileCheckPeriod)
		s.cutPower(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.Run(time.Second)
		loss := s.diagnosePartition(0).Loss
		require.NotNil(s.t, loss, "every copy has lost the write")
		require.LessOrEqual(s.t, loss.FirstDecree, write.Response.Decree)
		require.GreaterOrEqual(s.t, loss.LastDecree, write.Response.Decree)
	})
}
