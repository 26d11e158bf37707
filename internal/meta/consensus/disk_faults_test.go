package consensus

import (
	"fmt"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// loadValidStorage returns the storage of a member that has joined, and requires that it has lost nothing.
func loadValidStorage(t *testing.T, disk *fault.Disk) storage {
	s, _, err := loadStorage(disk.FS())
	require.NoError(t, err)
	require.Contains(t, []diskStatus{diskEmpty, diskValid}, s.state.getSaved().Disk)
	require.Zero(t, s.state.getSaved().Floor)
	require.NoError(t, s.state.update(func(state *memberState) { state.Disk = diskValid }))
	return s
}

func appendCommand(s storage) error {
	return s.log.StoreLog(&raft.Log{Term: 1, Index: s.log.getLast().Index + 1, Data: getSnapshotData(1)})
}

// createFiles stores a snapshot at index 2, and the entries through 5.
func createFiles(t *testing.T) *fault.Disk {
	disk := newDisk()
	s := loadValidStorage(t, disk)
	require.NoError(t, appendCommand(s))
	require.NoError(t, s.snapshots.write(snapshot{position: s.log.getLast(), data: getSnapshotData(2)}))
	require.NoError(t, s.log.DeleteRange(1, 2))
	for range 3 {
		require.NoError(t, appendCommand(s))
	}
	require.NoError(t, s.log.file.Sync())
	return disk
}

func TestIncident37OneBadSectorOfAFolioLosesNoFrame(t *testing.T) {
	for _, name := range fileNames {
		content, err := vfs.ReadFile(createFiles(t).FS(), name)
		require.NoError(t, err)
		for sector := range int64(len(content)) / vfs.SectorSize {
			disk := createFiles(t)
			destroySectors(t, disk.FS(), name, sector, 1)
			require.NoError(t, disk.CutPower(fault.PowerCut{}))
			for lastIndex := uint64(5); lastIndex < 8; lastIndex++ { // the appends rewrite both headers
				s := loadValidStorage(t, disk)
				require.Equal(t, lastIndex, s.log.getLast().Index, "sector %d of %s", sector, name)
				require.NoError(t, appendCommand(s))
			}
		}
	}
}

func TestIncident38EntriesAfterAFailedSyncAndARestartAreDurable(t *testing.T) {
	for seed := range uint64(32) {
		disk := createFiles(t)
		s := loadValidStorage(t, disk)
		disk.FailFileSync(1, fault.SyncFailure{NoSpace: seed&1 != 0, Unreadable: seed&2 != 0, Partial: seed&4 != 0, Seed: seed})
		require.Error(t, appendCommand(s))
		disk.Crash()
		s = loadValidStorage(t, disk)
		require.NoError(t, appendCommand(s))
		acknowledged := s.log.getLast()
		require.NoError(t, disk.CutPower(fault.PowerCut{}))
		require.Equal(t, acknowledged, loadValidStorage(t, disk).log.getLast(), "seed %d", seed)
	}
}

func TestIncident39ScrubReplacesCachedRaftFilesWithBadSectors(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testIncident39ScrubReplacesCachedRaftFilesWithBadSectors)
}

func testIncident39ScrubReplacesCachedRaftFilesWithBadSectors(t *testing.T) {
	g := startGroup(t, 1)
	g.commitAndCompact("second")
	process, fileSystem := g.getProcess("m0"), g.disks["m0"].FS()
	// The second round takes the other copy of the same data.
	for copyIndex := range int64(copyCount) {
		g.commit(fmt.Sprint("round ", copyIndex))
		for _, name := range fileNames {
			sector := fault.Sector{File: name, Offset: copyIndex * vfs.SectorSize}
			if name != stateFileName {
				sector.Offset += firstFrameOffset
			}
			require.NoError(t, fault.DamageCachedSector(fileSystem, sector, fault.ModeEIO, 0))
		}
		require.NoError(t, process.scrubFiles())
		require.True(t, process.snapshots.needsReplacement.Load())
		waitUntil(t, "the snapshot is replaced", func() bool {
			return !process.snapshots.needsReplacement.Load() && process.log.getFileSize() == firstFrameOffset
		})
	}
	g.cutPower(1, "m0")
	g.start("m0")
	g.commit("after the power cut")
	g.waitForConvergence()
}

func TestIncident39ScrubRewritesALogWithOneBadCopy(t *testing.T) {
	disk := createFiles(t)
	s := loadValidStorage(t, disk)
	for _, offset := range []int64{firstFrameOffset, firstFrameOffset + getFrameSize(5000+entryHeaderSize)} {
		isRewritten, err := s.log.scrubFile()
		require.NoError(t, err)
		require.False(t, isRewritten)
		require.NoError(t, fault.DamageCachedSector(disk.FS(), fault.Sector{File: logFileName, Offset: offset}, fault.ModeFlip, 0))
		isRewritten, err = s.log.scrubFile()
		require.NoError(t, err)
		require.True(t, isRewritten)
	}
	require.NoError(t, disk.CutPower(fault.PowerCut{}))
	require.EqualValues(t, 5, loadValidStorage(t, disk).log.getLast().Index)
}

// requireFullMember requires that name has not stopped, and that its disk and that of one other member hold every command.
func (g *testGroup) requireFullMember(name string) {
	g.waitForConvergence()
	require.NoError(g.t, g.getProcess(name).Err())
	g.kill(g.getOthers(name)[0])
	g.commit("with the acknowledgement of " + name)
	g.cutPower(1, name, g.getOthers(name)[1])
	g.start(name, g.getOthers(name)[0])
	require.Equal(g.t, name, g.commit("after the power cut"))
	g.waitForConvergence()
}

func TestIncident41MemberContinuesAfterASyncWithoutSpace(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testIncident41MemberContinuesAfterASyncWithoutSpace)
}

func testIncident41MemberContinuesAfterASyncWithoutSpace(t *testing.T) {
	g := startGroup(t, 3)
	leader, term := g.waitForLeader()
	name := leader.config.Name
	waitUntil(t, "the state file is idle", func() bool { return leader.state.getSaved().LogEnd == leader.log.getLast() })
	g.disks[name].FailFileSync(1, fault.SyncFailure{NoSpace: true, Unreadable: true})
	leader.Propose(term, []byte("not synced"))
	waitUntil(t, "the write has failed", func() bool { return g.hasLogged(name, "no space left") })
	require.NotEqual(t, name, g.commit("second"))
	g.requireFullMember(name)
}

func TestIncident43MemberWithoutDescriptorsWaitsAndIsNotDamaged(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testIncident43MemberWithoutDescriptorsWaitsAndIsNotDamaged)
}

func testIncident43MemberWithoutDescriptorsWaitsAndIsNotDamaged(t *testing.T) {
	g := startGroup(t, 3)
	g.kill("m0")
	g.disks["m0"].SetDenial(fault.Denial{Descriptors: true})
	_, err := Start(g.createConfig("m0"), nil)
	require.ErrorContains(t, err, "too many open files")
	g.disks["m0"].SetDenial(fault.Denial{})
	g.start("m0")
	g.commit("second")
	g.waitForConvergence()
	g.waitForRecordedRuns()

	process := g.getProcess("m0")
	g.disks["m0"].SetDenial(fault.Denial{Descriptors: true})
	require.ErrorContains(t, process.instance.Load().raft.Snapshot().Error(), "too many open files")
	require.ErrorContains(t, process.scrubFiles(), "too many open files")
	g.disks["m0"].SetDenial(fault.Denial{})
	require.False(t, g.hasLogged("m0", "damaged|lost|bad sector|incomplete"))
	g.requireFullMember("m0")
}
