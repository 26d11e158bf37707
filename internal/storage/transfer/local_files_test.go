package transfer_test

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestIncident38And41FetchAfterAFailedSyncIsDurable(t *testing.T) {
	for variant := range 16 {
		failure := fault.SyncFailure{Files: "table", NoSpace: variant&1 != 0, Partial: variant&2 != 0, Unreadable: variant&4 != 0, Seed: 1}
		restarts := variant&8 != 0
		if !restarts && !failure.NoSpace {
			continue // EIO takes the store out of service.
		}
		t.Run(fmt.Sprintf("%+v/restarts=%t", failure, restarts), func(t *testing.T) {
			c, disks, manifest, _ := enginetest.NewDiskCluster(t, 2)
			n := c.Nodes[1]
			disks[1].FailFileSync(1, failure)
			require.Error(t, n.FetchManifest(manifest, 0, transfer.Checkpoint))
			if restarts {
				disks[1].Crash()
				n = c.StartNode(1, disks[1].FS())
			}
			require.ErrorIs(t, n.Store.CompleteFile(enginetest.Partition, &manifest.Files[0]), table.ErrLostWrites)
			require.NoError(t, n.FetchManifest(manifest, 0, transfer.Checkpoint))
			n.RequireIntactDevice(disks[1], manifest)
		})
	}
}

func TestIncident41BuildSucceedsAfterASyncWithoutSpace(t *testing.T) {
	c, disks, _, _ := enginetest.NewDiskCluster(t, 1)
	n, entries := c.Nodes[0], enginetest.GenerateEntries(1000, 200, 2)
	disks[0].FailFileSync(1, fault.SyncFailure{Files: "table", NoSpace: true})
	_, err := n.TryBuild(nil, entries)
	require.ErrorIs(t, err, syscall.ENOSPC)
	c.RunFor(2 * transfer.AccessCheckInterval)
	require.NoError(t, n.GetLocalError())
	n.RequireIntactDevice(disks[0], n.BuildManifest(nil, entries))
}

func TestIncident43And51LocalErrorIsNeitherDamageNorSuccess(t *testing.T) {
	for _, name := range []string{"descriptors", "directory", "file"} {
		c, disks, manifest, content := enginetest.NewDiskCluster(t, 2)
		n, expected := c.Nodes[0].Restart(), syscall.EACCES
		denial := fault.Denial{Paths: []string{map[string]string{"directory": "tables", "file": enginetest.GetPath(manifest.Files[0])}[name]}}
		if name == "descriptors" {
			denial, expected = fault.Denial{Descriptors: true}, syscall.EMFILE
		}
		disks[0].SetDenial(denial)
		c.RunFor(2 * transfer.AccessCheckInterval)
		if name == "descriptors" {
			require.NoError(t, n.GetLocalError())
		} else {
			require.ErrorContains(t, n.GetLocalError(), denial.Paths[0])
		}

		_, _, err := n.GetValue(manifest, "key00000001")
		require.ErrorIs(t, err, expected)
		require.NotErrorIs(t, err, table.ErrDamaged)
		var pass *scrub.Pass
		c.RunCall(func(finish func()) {
			pass = n.Scrub(func(model.PartitionID) *model.Manifest { return manifest }, []model.PartitionID{enginetest.Partition}, false, finish)
		})
		require.ErrorIs(t, pass.GetError(), expected)
		require.Equal(t, wire.ScrubCounts{Total: enginetest.GetLayout(manifest.Files[0]).BlockCount}, pass.GetCounts())
		startFetch(c.Nodes[1], manifest, transfer.Recovery)
		c.RunFor(10 * time.Second)
		require.False(t, c.Nodes[1].HasFiles(enginetest.Partition, manifest))
		require.Empty(t, append(n.GetLostBlocks(enginetest.Partition, manifest), c.Nodes[1].GetLostBlocks(enginetest.Partition, manifest)...))

		disks[0].SetDenial(fault.Denial{})
		c.RunUntil(func() bool { return n.GetLocalError() == nil && c.Nodes[1].HasFiles(enginetest.Partition, manifest) })
		c.Nodes[1].RequireContent(manifest, content)
		require.Len(t, n.ListFiles(), 1)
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
	c := enginetest.NewCluster(t, 0, vfs.NewMemory(), counting)
	defer c.Close()
	var runs [][]model.Entry
	for index := range 3 * budget {
		runs = append(runs, enginetest.GenerateEntries(100*(3*budget-index), 200, byte(index)))
	}
	manifest, n := c.Nodes[0].BuildRuns(runs...), c.Nodes[1]
	store, err := table.Open(counting, table.Options{MaxOpenFileCount: budget})
	require.NoError(t, errors.Join(err, n.Store.Close()))
	n.Engine = engine.New(n, store)

	require.NoError(t, n.FetchManifest(manifest, 0, transfer.Recovery))
	require.Empty(t, n.RequireValuesOrDamage(manifest, enginetest.ComputeContent(runs...)))
	_, err = n.ScanPairs(manifest, "", 1000)
	require.ErrorIs(t, err, syscall.EMFILE, "a scan opens every run")
	require.Zero(t, n.ScrubManifest(manifest, false).Repaired)
	require.NoError(t, n.GetLocalError())
	require.LessOrEqual(t, counting.peakCount, budget)
}

// applyMistake deletes a table, or gives its name to a new file with content.
func applyMistake(n *enginetest.Node, file model.TableFile, content []byte) {
	if content == nil {
		require.NoError(n.Cluster.T, n.FS.Remove(enginetest.GetPath(file)))
	} else {
		require.NoError(n.Cluster.T, vfs.WriteAtomic(n.FS, enginetest.GetPath(file), content))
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
				c, disks, manifest, content := enginetest.NewDiskCluster(t, 2)
				c.Replicate(manifest)
				file := manifest.Files[0]
				original := c.Nodes[0].ReadFile(file)
				changeFile := func(index int) *enginetest.Node {
					applyMistake(c.Nodes[index], file, change(original))
					if restarts {
						return c.Nodes[index].Restart()
					}
					return c.Nodes[index]
				}
				c.Nodes[0].RequireContent(manifest, content)
				n := changeFile(0)
				require.Positive(t, n.ScrubManifest(manifest, false).Repaired)
				c.RunUntil(func() bool { return n.HasFiles(enginetest.Partition, manifest) })
				n.RequireIntactDevice(disks[0], manifest)

				// The mistake on both copies is undone on the other one, without a restart.
				n, other := changeFile(0), changeFile(1)
				other.Isolated = true
				require.Positive(t, other.ScrubManifest(manifest, false).Unrepairable)
				other.Isolated = false
				require.Positive(t, n.ScrubManifest(manifest, false).Unrepairable)
				applyMistake(other, file, original)
				c.RunUntil(func() bool { return len(n.GetLostBlocks(enginetest.Partition, manifest)) == 0 })
				n.RequireContent(manifest, content)
			})
		}
	}
}

func TestIncident45DeletedOrTruncatedTableIsRepairedWithoutARead(t *testing.T) {
	for _, content := range [][]byte{nil, {}} {
		for _, restarts := range []bool{false, true} {
			c, disks, manifest, _ := enginetest.NewDiskCluster(t, 2)
			c.Replicate(manifest)
			n := c.Nodes[0]
			n.RepairChangedFiles(enginetest.Partition, manifest)
			if applyMistake(n, manifest.Files[0], content); restarts {
				n = n.Restart()
			}
			for range 3 * transfer.AccessCheckInterval / enginetest.TickInterval {
				n.RepairChangedFiles(enginetest.Partition, manifest)
				c.RunFor(enginetest.TickInterval)
			}
			require.True(t, n.HasFiles(enginetest.Partition, manifest))
			n.RequireIntactDevice(disks[0], manifest)
		}
	}
}

func TestIncident45FetchFindsARestoredTable(t *testing.T) {
	c, _, manifest, content := enginetest.NewDiskCluster(t, 2)
	original, n := c.Nodes[0].ReadFile(manifest.Files[0]), c.Nodes[1]
	c.Nodes[0].Stop()
	startFetch(n, manifest, transfer.Recovery)
	c.RunFor(5 * time.Second)
	require.NoError(t, n.FS.MakeDirectory("tables"))
	applyMistake(n, manifest.Files[0], original)
	c.RunUntil(func() bool { return n.CountFileFetches() == 0 })
	n.RequireContent(manifest, content)
}

func TestIncident45UnrelatedFilesBesideTablesAreKept(t *testing.T) {
	c, _, manifest, content := enginetest.NewDiskCluster(t, 1)
	n, file := c.Nodes[0], manifest.Files[0]
	for _, path := range []string{"tables/notes.txt", enginetest.GetPath(file) + ".bak", table.GetKey(enginetest.Partition+1, &file).GetPath(true)} {
		require.NoError(t, vfs.WriteAtomic(n.FS, path, []byte("unrelated")))
	}
	require.NoError(t, n.FS.MakeDirectory(table.GetKey(enginetest.Partition+2, &file).GetPath(true)))
	n = n.Restart()
	n.Retain(enginetest.Partition, []*model.Manifest{manifest})
	c.RunFor(2 * transfer.AccessCheckInterval)
	require.NoError(t, n.GetLocalError())
	require.Len(t, n.ListFiles(), 5)
	n.RequireContent(manifest, content)
}

// The copy that an operator puts back may have lost its writeback, and then only the page cache has it.
func TestIncident64RestoredTableCountsOnlyOnceTheDeviceHasIt(t *testing.T) {
	c, disks, manifest, _ := enginetest.NewDiskCluster(t, 2)
	n, file := c.Nodes[1], manifest.Files[0]
	require.NoError(t, n.FS.MakeDirectory("tables"))
	applyMistake(n, file, c.Nodes[0].ReadFile(file))
	require.NoError(t, fault.DamageCachedSector(n.FS, enginetest.GetSector(file, 10), fault.ModeZero, 0))
	n.HandleMessage(0, &wire.BlockRequest{Partition: enginetest.Partition, File: file})
	c.RunUntil(func() bool { return n.HasFiles(enginetest.Partition, manifest) && len(c.Events) == 0 })
	require.False(t, n.IsFetched(enginetest.Partition, manifest))
	require.NoError(t, n.FetchManifest(manifest, 0, transfer.CatchUp))
	n.RequireIntactDevice(disks[1], manifest)
}

func TestIncident38FetchAfterAFailedWriteBackIsDurable(t *testing.T) {
	c, disks, _, _ := enginetest.NewDiskCluster(t, 2)
	n, manifest := c.Nodes[1], c.Nodes[0].BuildManifest(nil, enginetest.GenerateEntries(1000, 1000, 2))
	disks[1].FailFileSync(1, fault.SyncFailure{Files: "table", NoSpace: true})
	require.ErrorIs(t, n.FetchManifest(manifest, 0, transfer.Checkpoint), syscall.ENOSPC)
	require.ErrorIs(t, n.Store.CompleteFile(enginetest.Partition, &manifest.Files[0]), table.ErrLostWrites)
	require.NoError(t, n.FetchManifest(manifest, 0, transfer.Checkpoint))
	n.RequireIntactDevice(disks[1], manifest)
}

// The first process is killed before a sync has reported its failed writeback.
func TestIncident38FetchResumesAfterAnInheritedWriteBackError(t *testing.T) {
	c, disks, manifest, _ := enginetest.NewDiskCluster(t, 2)
	failure := fault.SyncFailure{Files: "table"}
	disks[1].FailFileSync(1, failure)
	require.Error(t, c.Nodes[1].FetchManifest(manifest, 0, transfer.Checkpoint))
	disks[1].Crash()
	n := c.StartNode(1, disks[1].FS())
	disks[1].FailFileSync(1, failure)
	require.NoError(t, n.FetchManifest(manifest, 0, transfer.Checkpoint))
	n.RequireIntactDevice(disks[1], manifest)
}
