package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestScrubRestoresTheSecondCopyOfTheLastFrame(t *testing.T) {
	disk := createFiles(t)
	for range 2 {
		destroySectors(t, disk.FS(), logFileName, -1, 1)
		require.NoError(t, disk.CutPower(fault.PowerCut{}))
		s := loadValidStorage(t, disk)
		require.EqualValues(t, 5, s.log.getLast().Index)
		for _, expected := range []bool{true, false} {
			isRewritten, err := s.log.scrubFile()
			require.NoError(t, err)
			require.Equal(t, expected, isRewritten)
		}
	}
}

func TestAppendFollowsTheNameOfTheLog(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		disk := createFiles(t)
		s := loadValidStorage(t, disk)
		content, err := vfs.ReadFile(disk.FS(), logFileName)
		require.NoError(t, err)
		if require.NoError(t, disk.FS().Remove(logFileName)); !isDeleted {
			require.NoError(t, vfs.WriteAtomic(disk.FS(), logFileName, append(content, make([]byte, 1<<20)...)))
		}
		require.NoError(t, appendCommand(s))
		require.NoError(t, disk.CutPower(fault.PowerCut{}))
		require.EqualValues(t, 6, loadValidStorage(t, disk).log.getLast().Index)
	}
}

func TestHeaderWithAnyFlippedByteIsInvalid(t *testing.T) {
	sector := make([]byte, frameHeaderSize)
	encodeChecked(sector, 1, frameHeader{Sequence: 2, Length: 3})
	require.True(t, decodeChecked(sector, 1, &frameHeader{}))
	for index := range sector {
		sector[index] ^= 1
		require.False(t, decodeChecked(sector, 1, &frameHeader{}), "byte %d", index)
		sector[index] ^= 1
	}
}
