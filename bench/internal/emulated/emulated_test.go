package emulated

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/bench/internal/generated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const testPartition, testPartitionSize, testDiskSize = 3, 2_000_000, 1 << 40

type fixture struct {
	template               *Template
	directory, scratchPath string
	// table and realContent are what the table writer produces for testPartition.
	table       model.TableFile
	realContent []byte
}

func newFixture(t *testing.T) *fixture {
	templateDirectory, realDirectory := t.TempDir(), t.TempDir()
	GenerateTemplate(templateDirectory, testPartitionSize)
	f := &fixture{template: OpenTemplate(templateDirectory), directory: t.TempDir(), scratchPath: filepath.Join(t.TempDir(), "scratch")}
	require.NoError(t, os.WriteFile(f.scratchPath, make([]byte, 3*vfs.SectorSize), 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(f.directory, "tables"), 0o700))

	runs, keyCount := generated.PlanMergedRun(testPartitionSize)
	keyIndexes := make([][]uint32, testPartition+1)
	for index := range uint32(keyCount) {
		keyIndexes[testPartition] = append(keyIndexes[testPartition], index)
	}
	tables := (&generated.Dataset{KeyCount: uint32(keyCount), Runs: runs}).WriteTables(realDirectory, keyIndexes)[testPartition]
	require.Equal(t, tables, f.template.ListTables(testPartition))
	f.table, f.realContent = tables[0], must.Get(os.ReadFile(generated.GetTablePath(realDirectory, testPartition, &tables[0])))
	return f
}

func (f *fixture) openDisk() vfs.FS {
	return NewDisk(must.Get(vfs.NewOS(f.directory)), f.template, f.scratchPath, testDiskSize)
}

func (f *fixture) getName(isComplete bool) string {
	return table.GetKey(testPartition, &f.table).GetPath(isComplete)
}

func readFile(t *testing.T, disk vfs.FS, name string) []byte {
	file := must.Get(disk.Open(name))
	defer file.Close()
	// The buffer is not aligned, so reads start and end within sectors and within the digest tree.
	content, buffer := []byte{}, make([]byte, 5000)
	for {
		count, err := file.ReadAt(buffer, int64(len(content)))
		if content = append(content, buffer[:count]...); err != nil {
			require.ErrorIs(t, err, io.EOF)
			return content
		}
	}
}

func TestInstalledTablesEqualThoseOfTheTableWriter(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, InstallEmulatedTable(f.directory, testPartition, &f.table))
	disk := f.openDisk()
	require.Equal(t, f.realContent, readFile(t, disk, f.getName(true)))
	require.Equal(t, testDiskSize-f.table.Size, must.Get(disk.GetFreeBytes()))
	require.NoError(t, disk.Remove(f.getName(true)))
	require.EqualValues(t, testDiskSize, must.Get(disk.GetFreeBytes()))

	require.NoError(t, f.template.InstallRealTable(f.directory, testPartition, &f.table))
	require.Equal(t, f.realContent, must.Get(os.ReadFile(filepath.Join(f.directory, f.getName(true)))))
}

func TestCopyHasOnlyTheSectorsThatItReceived(t *testing.T) {
	f := newFixture(t)
	disk := f.openDisk()
	file := must.Get(disk.Create(f.getName(false)))
	defer file.Close()
	writeSector := func(index int) {
		must.Get(file.WriteAt(f.realContent[index*vfs.SectorSize:][:vfs.SectorSize], int64(index*vfs.SectorSize)))
	}
	writeSector(1)
	writeSector(1)
	require.Equal(t, append(make([]byte, vfs.SectorSize), f.realContent[vfs.SectorSize:2*vfs.SectorSize]...), readFile(t, disk, f.getName(false)))
	require.EqualValues(t, testDiskSize-vfs.SectorSize, must.Get(disk.GetFreeBytes()))
	require.ErrorContains(t, disk.Rename(f.getName(false), f.getName(true)), "has received 4096 bytes")
	_, err := file.WriteAt(f.realContent[:vfs.SectorSize], vfs.SectorSize)
	require.ErrorContains(t, err, "differs from the template")

	for index := range len(f.realContent) / vfs.SectorSize {
		writeSector(index)
	}
	require.NoError(t, file.Sync())
	require.NoError(t, disk.Rename(f.getName(false), f.getName(true)))
	for _, disk := range []vfs.FS{disk, f.openDisk()} {
		require.Equal(t, f.realContent, readFile(t, disk, f.getName(true)))
		require.Equal(t, testDiskSize-f.table.Size, must.Get(disk.GetFreeBytes()))
	}
	require.EqualValues(t, 3*vfs.SectorSize, must.Get(os.Stat(f.scratchPath)).Size())
}
