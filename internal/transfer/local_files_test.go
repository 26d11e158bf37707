package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/fault"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

// newDiskCluster returns nodes on disks with a page cache, of which node 0 has one table of about 50 sectors.
func newDiskCluster(t *testing.T, nodeCount int) (c *testCluster, disks []*fault.Disk, manifest *proto.Manifest, content map[string]string) {
	var fileSystems []vfs.FS
	for range nodeCount {
		disks = append(disks, newDisk())
		fileSystems = append(fileSystems, disks[len(disks)-1].FS())
	}
	c = newCluster(t, 0, fileSystems...)
	t.Cleanup(c.close)
	entries := generateEntries(1000, 200, 1)
	return c, disks, c.nodes[0].buildManifest(nil, entries), computeContent(entries)
}

func getSector(file proto.TableFile, index int) fault.Sector {
	return fault.Sector{File: getPath(file), Offset: int64(index) * vfs.SectorSize}
}

// requireIntactDevice cuts the node's power, and reads its table without any peer.
func (n *testNode) requireIntactDevice(disk *fault.Disk, manifest *proto.Manifest) {
	bad, degraded, err := n.cutPower(disk, fault.PowerCut{}).store.FindBadBlocks(testPartition, &manifest.Files[0])
	require.NoError(n.cluster.t, err)
	require.Empty(n.cluster.t, append(bad, degraded...))
}

func TestIncident37OneBadSectorCostsOneBlock(t *testing.T) {
	c, disks, manifest, _ := newDiskCluster(t, 3)
	c.replicate(manifest)
	for index, n := range c.nodes {
		require.NoError(t, fault.DamageSector(n.fs, getSector(manifest.Files[0], 10*index), fault.ModeEIO, 0))
		n.cutPower(disks[index], fault.PowerCut{})
	}
	counts := c.nodes[0].scrubManifest(manifest, false)
	require.Equal(t, []int64{1, 0}, []int64{counts.Repaired, counts.Unrepairable})
	c.nodes[0].requireIntactDevice(disks[0], manifest)
}

func TestIncident38And41FetchAfterAFailedSyncIsDurable(t *testing.T) {
	for variant := range 16 {
		failure := fault.SyncFailure{Files: "table", NoSpace: variant&1 != 0, Partial: variant&2 != 0, Unreadable: variant&4 != 0, Seed: 1}
		restarts := variant&8 != 0
		if !restarts && !failure.NoSpace {
			continue // EIO takes the store out of service.
		}
		t.Run(fmt.Sprintf("%+v/restarts=%t", failure, restarts), func(t *testing.T) {
			c, disks, manifest, _ := newDiskCluster(t, 2)
			n := c.nodes[1]
			disks[1].FailFileSync(1, failure)
			require.Error(t, n.fetchManifest(manifest, 0, Checkpoint))
			if restarts {
				disks[1].Crash()
				n = c.startNode(1, disks[1].FS())
			}
			require.ErrorIs(t, n.store.CompleteFile(testPartition, &manifest.Files[0]), table.ErrLostWrites)
			require.NoError(t, n.fetchManifest(manifest, 0, Checkpoint))
			n.requireIntactDevice(disks[1], manifest)
		})
	}
}

func TestIncident41BuildSucceedsAfterASyncWithoutSpace(t *testing.T) {
	c, disks, _, _ := newDiskCluster(t, 1)
	n, entries := c.nodes[0], generateEntries(1000, 200, 2)
	disks[0].FailFileSync(1, fault.SyncFailure{Files: "table", NoSpace: true})
	_, err := n.tryBuild(nil, entries)
	require.ErrorIs(t, err, syscall.ENOSPC)
	c.runFor(2 * accessCheckInterval)
	require.NoError(t, n.GetLocalError())
	n.requireIntactDevice(disks[0], n.buildManifest(nil, entries))
}

func TestIncident39ScrubReadsTheDevice(t *testing.T) {
	for _, mode := range fault.Modes {
		// The page cache has the only good copy.
		c, disks, manifest, _ := newDiskCluster(t, 1)
		n, file := c.nodes[0], manifest.Files[0]
		for _, index := range []int{3, int(file.Size/vfs.SectorSize) - 1} {
			require.NoError(t, fault.DamageCachedSector(n.fs, getSector(file, index), mode, 1))
		}
		counts := n.scrubManifest(manifest, false)
		require.Equal(t, []int64{2, 0}, []int64{counts.Repaired, counts.Unrepairable}, mode)
		n.requireIntactDevice(disks[0], manifest)
	}
}

func TestIncident43And51LocalErrorIsNeitherDamageNorSuccess(t *testing.T) {
	for _, name := range []string{"descriptors", "directory", "file"} {
		c, disks, manifest, content := newDiskCluster(t, 2)
		n, expected := c.nodes[0].restart(), syscall.EACCES
		denial := fault.Denial{Paths: []string{map[string]string{"directory": "tables", "file": getPath(manifest.Files[0])}[name]}}
		if name == "descriptors" {
			denial, expected = fault.Denial{Descriptors: true}, syscall.EMFILE
		}
		disks[0].SetDenial(denial)
		c.runFor(2 * accessCheckInterval)
		if name == "descriptors" {
			require.NoError(t, n.GetLocalError())
		} else {
			require.ErrorContains(t, n.GetLocalError(), denial.Paths[0])
		}

		_, _, err := n.getValue(manifest, "key00000001")
		require.ErrorIs(t, err, expected)
		require.NotErrorIs(t, err, ErrDamaged)
		var scrub *Scrub
		c.runCall(func(finish func()) {
			scrub = n.Scrub(func(proto.PartitionID) *proto.Manifest { return manifest }, []proto.PartitionID{testPartition}, false, finish)
		})
		require.ErrorIs(t, scrub.GetError(), expected)
		require.Equal(t, proto.ScrubCounts{Total: countBlocks(manifest.Files...)}, scrub.GetCounts())
		c.nodes[1].startFetch(manifest, Recovery)
		c.runFor(10 * time.Second)
		require.False(t, c.nodes[1].HasFiles(testPartition, manifest))
		require.Empty(t, append(n.GetLostBlocks(testPartition, manifest), c.nodes[1].GetLostBlocks(testPartition, manifest)...))

		disks[0].SetDenial(fault.Denial{})
		c.runUntil(func() bool { return n.GetLocalError() == nil && c.nodes[1].HasFiles(testPartition, manifest) })
		c.nodes[1].requireContent(manifest, content)
		require.Len(t, n.listFiles(), 1)
	}
}

// countingFS tracks the number of open files.
type countingFS struct {
	vfs.FS
	openCount, peakCount int
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (f *countingFS) countFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	f.openCount++
	f.peakCount = max(f.peakCount, f.openCount)
	return countedFile{file, f}, nil
}

func (f *countingFS) Open(name string) (vfs.File, error)   { return f.countFile(f.FS.Open(name)) }
func (f *countingFS) Create(name string) (vfs.File, error) { return f.countFile(f.FS.Create(name)) }

func (f countedFile) Close() error {
	f.fs.openCount--
	return f.File.Close()
}

func TestIncident43OpenTablesStayWithinTheirBudget(t *testing.T) {
	const budget = 4
	counting := &countingFS{FS: vfs.NewMemory()}
	c := newCluster(t, 0, vfs.NewMemory(), counting)
	defer c.close()
	var runs [][]proto.Entry
	for index := range 3 * budget {
		runs = append(runs, generateEntries(100*(3*budget-index), 200, byte(index)))
	}
	manifest, n := c.nodes[0].buildRuns(runs...), c.nodes[1]
	store, err := table.Open(counting, table.Options{MaxOpenFileCount: budget})
	require.NoError(t, errors.Join(err, n.store.Close()))
	n.Manager = NewManager(n, store)

	require.NoError(t, n.fetchManifest(manifest, 0, Recovery))
	require.Empty(t, n.requireValuesOrDamage(manifest, computeContent(runs...)))
	_, err = n.scanPairs(manifest, "", 1000)
	require.ErrorIs(t, err, syscall.EMFILE, "a scan opens every run")
	require.Zero(t, n.scrubManifest(manifest, false).Repaired)
	require.NoError(t, n.GetLocalError())
	require.LessOrEqual(t, counting.peakCount, budget)
}

// applyMistake deletes a table, or gives its name to a new file with content.
func (n *testNode) applyMistake(file proto.TableFile, content []byte) {
	if content == nil {
		require.NoError(n.cluster.t, n.fs.Remove(getPath(file)))
	} else {
		require.NoError(n.cluster.t, vfs.WriteAtomic(n.fs, getPath(file), content))
	}
}

func TestIncident45ChangedTableIsRepairedOrFoundAgain(t *testing.T) {
	for name, change := range map[string]func(content []byte) []byte{
		"deleted":   func([]byte) []byte { return nil },
		"truncated": func(content []byte) []byte { return content[:len(content)/2] },
		"replaced":  func(content []byte) []byte { return bytes.Repeat([]byte("x"), len(content)) },
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/restarts=%t", name, restarts), func(t *testing.T) {
				c, disks, manifest, content := newDiskCluster(t, 2)
				c.replicate(manifest)
				file := manifest.Files[0]
				original := c.nodes[0].readFile(file)
				applyMistake := func(index int) *testNode {
					c.nodes[index].applyMistake(file, change(original))
					if restarts {
						return c.nodes[index].restart()
					}
					return c.nodes[index]
				}
				c.nodes[0].requireContent(manifest, content)
				n := applyMistake(0)
				require.Positive(t, n.scrubManifest(manifest, false).Repaired)
				c.runUntil(func() bool { return n.HasFiles(testPartition, manifest) })
				n.requireIntactDevice(disks[0], manifest)

				// The mistake on both copies is undone on the other one, without a restart.
				n, other := applyMistake(0), applyMistake(1)
				other.isolated = true
				require.Positive(t, other.scrubManifest(manifest, false).Unrepairable)
				other.isolated = false
				require.Positive(t, n.scrubManifest(manifest, false).Unrepairable)
				other.applyMistake(file, original)
				c.runUntil(func() bool { return len(n.GetLostBlocks(testPartition, manifest)) == 0 })
				n.requireContent(manifest, content)
			})
		}
	}
}

func TestIncident45DeletedOrTruncatedTableIsRepairedWithoutARead(t *testing.T) {
	for _, content := range [][]byte{nil, {}} {
		for _, restarts := range []bool{false, true} {
			c, disks, manifest, _ := newDiskCluster(t, 2)
			c.replicate(manifest)
			n := c.nodes[0]
			n.RepairChangedFiles(testPartition, manifest)
			if n.applyMistake(manifest.Files[0], content); restarts {
				n = n.restart()
			}
			for range 3 * accessCheckInterval / tickInterval {
				n.RepairChangedFiles(testPartition, manifest)
				c.runFor(tickInterval)
			}
			require.True(t, n.HasFiles(testPartition, manifest))
			n.requireIntactDevice(disks[0], manifest)
		}
	}
}

func TestIncident45FetchFindsARestoredTable(t *testing.T) {
	c, _, manifest, content := newDiskCluster(t, 2)
	original, n := c.nodes[0].readFile(manifest.Files[0]), c.nodes[1]
	c.nodes[0].stop()
	n.startFetch(manifest, Recovery)
	c.runFor(5 * time.Second)
	require.NoError(t, n.fs.MakeDirectory("tables"))
	n.applyMistake(manifest.Files[0], original)
	c.runUntil(func() bool { return len(n.fileFetches) == 0 })
	n.requireContent(manifest, content)
}

func TestIncident45UnrelatedFilesBesideTablesAreKept(t *testing.T) {
	c, _, manifest, content := newDiskCluster(t, 1)
	n, file := c.nodes[0], manifest.Files[0]
	for _, path := range []string{"tables/notes.txt", getPath(file) + ".bak", table.GetKey(testPartition+1, &file).GetPath(true)} {
		require.NoError(t, vfs.WriteAtomic(n.fs, path, []byte("unrelated")))
	}
	require.NoError(t, n.fs.MakeDirectory(table.GetKey(testPartition+2, &file).GetPath(true)))
	n = n.restart()
	n.Retain(testPartition, []*proto.Manifest{manifest})
	c.runFor(2 * accessCheckInterval)
	require.NoError(t, n.GetLocalError())
	require.Len(t, n.listFiles(), 5)
	n.requireContent(manifest, content)
}
