package wal

import (
	iofs "io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// requireUnknownEnd requires that each Open after a power cut visits expected and reports a loss, until a Reclaim.
func (h *logHistory) requireUnknownEnd(t *testing.T, fs vfs.FS, expected []Record) {
	options := Options{MaxSize: 2 << 20, Expected: h.getExpectations()["power_cut"]}
	_, _, first := openLog(t, fs, options)
	log, records, second := openLog(t, fs, options)
	requireRecords(t, expected, records)
	require.True(t, first.UnidentifiedLoss && second.UnidentifiedLoss && second.DamageFound)
	require.NoError(t, log.Reclaim(log.Rotate(), records))
	checkLogIsUsable(t, fs, log, options, records)
}

func TestIncident62OnlyAKnownEndReplacesAnUnreadableCatalog(t *testing.T) {
	history := buildHistory(t, 1)
	image := history.getLastImage()
	image[catalogPath] = make([]byte, len(image[catalogPath]))
	history.requireUnknownEnd(t, image.writeFiles(t, vfs.NewMemory()), history.records)
	require.False(t, history.checkMistake(t, image, history.getExpectations()["clean_stop"], ""))
}

func TestUnreadableTailIsStillALossAfterItsErasure(t *testing.T) {
	fs, _, frames, copies := buildSingleRecordFrames(t, 2)
	corruptSectors(t, fs, fault.ModeEIO, frames[1], copies[1])
	for range 2 {
		_, _, replay := openLog(t, fs, Options{})
		require.True(t, replay.UnidentifiedLoss)
	}
}

func TestUnreadableFileMayBeNewerThanTheCatalog(t *testing.T) {
	history, disk := buildHistory(t, 1), newDisk()
	image, newer := history.getLastImage(), fileName{kind: kindSegment, number: 1000, sectorCount: 16}.getPath()
	image[newer] = nil
	image.writeFiles(t, disk.FS())
	disk.SetDenial(fault.Denial{Paths: []string{newer}})
	_, _, err := Open(disk.FS(), Options{}, ignoreRecord)
	require.ErrorIs(t, err, iofs.ErrPermission)
}

func TestSeparatedCatalogSurvivesARunOfBadSectors(t *testing.T) {
	const runLength = 16 * vfs.SectorSize
	history := buildHistory(t, 1)
	expected, fs := history.getExpectations()["power_cut"], history.getLastImage().writeFiles(t, vfs.NewMemory())
	log, _, _ := openLog(t, fs, Options{Expected: expected})
	require.Len(t, readDirectory(t, fs)[catalogPath], 2*vfs.SectorSize, "cluster version 2 reads only adjacent copies")
	require.NoError(t, log.SeparateCatalogCopies())
	for _, offset := range []int{0, vfs.SectorSize} {
		image := readDirectory(t, fs)
		clear(image[catalogPath][offset:][:runLength])
		require.False(t, history.checkMistake(t, image, expected, ""))
	}
	image := readDirectory(t, fs)
	image[catalogPath] = image[catalogPath][:runLength]
	require.True(t, history.checkMistake(t, image, expected, catalogPath+" is truncated"))
}
