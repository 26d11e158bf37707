package quarantine

import (
	"bytes"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func newItem() *model.Quarantined {
	manifest := &model.Manifest{Position: model.Position{Decree: 7}, Files: []model.TableFile{{Size: 4096}, {Size: 8192}}}
	item := &model.Quarantined{Truncation: model.Truncation{Partition: 3, Committed: 8, Time: 100, Manifest: manifest}}
	for decree := model.Decree(8); decree <= 9; decree++ {
		item.Entries = append(item.Entries, model.Entry{
			Decree: decree, Kind: model.EntrySet, Key: []byte("key"), Value: bytes.Repeat([]byte("v"), 3000),
		})
	}
	return item
}

func TestItemSurvivesAnyOneBadSector(t *testing.T) {
	item, intact := newItem(), vfs.NewMemory()
	name := GetName(5, &item.Truncation)
	require.NoError(t, Write(intact, name, item))
	sectors, err := fault.ListSectors(intact)
	require.NoError(t, err)
	require.Len(t, sectors, 4)
	for _, sector := range sectors {
		fileSystem := intact.Clone()
		require.NoError(t, fault.DamageSector(fileSystem, sector, fault.ModeFlip, 0))
		data, degraded, err := Read(fileSystem, name)
		require.NoError(t, err)
		require.True(t, degraded)
		require.Equal(t, model.Append(nil, item), model.Append(nil, data))
	}
}

func TestListSkipsAnUnfinishedItem(t *testing.T) {
	fileSystem := vfs.NewMemory()
	require.NoError(t, Write(fileSystem, "p3-100-5", newItem()))
	require.NoError(t, vfs.WriteAtomic(fileSystem, "quarantine/p3-100-6.tmp", []byte("partial")))
	names, err := List(fileSystem)
	require.NoError(t, err)
	require.Equal(t, []string{"p3-100-5"}, names)
}

func TestReadRefusesOtherFilesAndVersions(t *testing.T) {
	fileSystem := vfs.NewMemory()
	require.NoError(t, fileSystem.MakeDirectory(directory))
	require.NoError(t, vfs.WriteMirrored(fileSystem, "identity", model.Append([]byte{formatVersion}, newItem())))
	_, _, err := Read(fileSystem, "../identity")
	require.ErrorContains(t, err, "is invalid")

	require.NoError(t, vfs.WriteMirrored(fileSystem, path.Join(directory, "next"), model.Append([]byte{formatVersion + 1}, newItem())))
	_, _, err = Read(fileSystem, "next")
	require.ErrorContains(t, err, "format version")
}

func TestSummaryOfADiscardedCheckpointStartsAtTheFirstDecree(t *testing.T) {
	item := newItem()
	name := GetName(5, &item.Truncation)
	require.True(t, HasTables(name))
	expected := wire.QuarantineItem{
		Name: name, Partition: 3, Time: 100, FirstDecree: 1, LastDecree: 9, Committed: 8, EntryCount: 2, TableBytes: 12288,
	}
	expected.CheckpointDecree = 7
	require.Equal(t, expected, Summarize(name, item))

	item.Truncation.Manifest, expected.FirstDecree, expected.TableBytes, expected.CheckpointDecree = nil, 8, 0, 0
	require.Equal(t, expected, Summarize(name, item))
}
