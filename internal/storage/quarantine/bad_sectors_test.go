package quarantine

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestItemSurvivesWhileEachSectorIsIntactInOneCopy(t *testing.T) {
	item, intact := newItem(), vfs.NewMemory()
	item.Entries[0].Value = bytes.Repeat([]byte("0123456"), 5000)
	name := GetName(5, &item.Truncation)
	require.NoError(t, Write(intact, name, item))
	sectors, err := fault.ListSectors(intact)
	require.NoError(t, err)
	copyLength := len(sectors) / 2
	propertytest.Check(t, func(t *rapid.T) {
		fileSystem := fault.NewDisk(func() time.Duration { return 0 }).FS()
		require.NoError(t, Write(fileSystem, name, item))
		indexes := rapid.SliceOfNDistinct(rapid.IntRange(0, copyLength-1), 2, 8, rapid.ID).Draw(t, "indexes")
		for _, index := range indexes {
			mode := rapid.SampledFrom([]string{fault.ModeFlip, fault.ModeZero, fault.ModeEIO}).Draw(t, "mode")
			require.NoError(t, fault.DamageSector(fileSystem, sectors[index+copyLength*rapid.IntRange(0, 1).Draw(t, "copy")], mode, 0))
		}
		for _, isDegraded := range []bool{true, false} {
			data, degraded, err := Read(fileSystem, name)
			require.NoError(t, err)
			require.Equal(t, isDegraded, degraded)
			require.Equal(t, model.Append(nil, item), model.Append(nil, data))
			isRepaired, err := Repair(fileSystem, name)
			require.NoError(t, err)
			require.Equal(t, isDegraded, isRepaired)
		}

		for copyIndex := range 2 {
			require.NoError(t, fault.DamageSector(fileSystem, sectors[indexes[0]+copyIndex*copyLength], fault.ModeZero, 0))
		}
		_, _, err := Read(fileSystem, name)
		require.ErrorIs(t, err, vfs.ErrCorrupt)
	})
}
