package vfs

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneBadSectorOfALargeReadCostsFewReads(t *testing.T) {
	const sectorCount, offset, badOffset = 128, 100, 77 * SectorSize
	content := bytes.Repeat([]byte{1}, (sectorCount+1)*SectorSize)
	readCount, failureCount := 0, 0
	read := func(buffer []byte, position int64) (int, error) {
		if readCount++; position < badOffset+SectorSize && position+int64(len(buffer)) > badOffset {
			failureCount++
			return 0, syscall.EIO
		}
		return bytes.NewReader(content).ReadAt(buffer, position)
	}
	buffer := make([]byte, sectorCount*SectorSize)
	count, badOffsets, err := ReadAroundBadSectors(read, buffer, offset)
	require.NoError(t, err)
	require.Equal(t, len(buffer), count)
	require.Equal(t, []int64{badOffset}, badOffsets)
	clear(content[badOffset:][:SectorSize])
	require.Equal(t, content[offset:][:len(buffer)], buffer)
	require.LessOrEqual(t, readCount, sectorCount/4)
	require.LessOrEqual(t, failureCount, 3)
}
