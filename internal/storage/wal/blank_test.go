package wal

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// replaceBlanksWithZeros gives the log the unused sectors of an earlier release.
func replaceBlanksWithZeros(t *testing.T, fs vfs.FS) {
	names, err := listFiles(fs)
	require.NoError(t, err)
	for _, name := range names {
		for index := range name.sectorCount {
			if address := (sectorAddress{name, index}); vfs.IsBlank(readSector(t, fs, address)) {
				writeSector(t, fs, address, make([]byte, vfs.SectorSize))
			}
		}
	}
}

// The frames reach the active segment, the spares and a free file of the earlier release.
func TestTornFrameIsNoDamageInFilesThatWerePreallocatedWithZeros(t *testing.T) {
	disk := newDisk()
	log, _, _ := openLog(t, disk.FS(), smallOptions)
	for range 4 {
		commitRecord(t, log, 1)
		log.Rotate()
	}
	require.NoError(t, log.Preallocate())
	require.NoError(t, log.Reclaim(log.Rotate(), nil))
	inherited := commitRecord(t, log, 1)
	require.NotEmpty(t, listTestFiles(t, disk.FS(), kindFree))
	replaceBlanksWithZeros(t, disk.FS())
	image := disk.Snapshot()

	const frameCount, seedsPerFrame, payloadLength = 12, 16, 9000
	for seed := range uint64(frameCount * seedsPerFrame) {
		disk.Restore(image)
		log, _, _ := openLog(t, disk.FS(), smallOptions)
		expected := []Record{inherited}
		for range seed % frameCount {
			expected = append(expected, commitRecord(t, log, payloadLength))
		}
		require.NoError(t, log.Preallocate())
		expected = append(expected, appendRecord(log, 60, payloadLength))
		disk.FailFromMutation(3) // The sync follows the writes of the frame and of its copy.
		_, err := log.Sync()
		require.ErrorIs(t, err, syscall.EIO)
		require.NoError(t, disk.CutPower(fault.PowerCut{Torn: true, Seed: seed}))

		_, records, replay := openLog(t, disk.FS(), smallOptions)
		require.False(t, replay.DamageFound, "seed %d", seed)
		requireRecords(t, expected[:max(len(records), len(expected)-1)], records)
	}
}

func TestOnlyIntactEarlierContentMakesTheLastFrameTorn(t *testing.T) {
	for name, test := range map[string]struct {
		fileOffset    uint64
		indexOffset   int
		flippedBit    byte
		expectedCount int
	}{
		"own blank":               {0, 0, 0, 0},
		"blank of a later file":   {1, 0, 0, 1},
		"blank of another sector": {0, 1, 0, 1},
		"blank with a bad bit":    {0, 0, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMemory()
			log, _, _ := openLog(t, fs, Options{})
			record := commitRecord(t, log, 100)
			source, sector := log.active.name, make([]byte, vfs.SectorSize)
			source.number += test.fileOffset
			encodeBlank(sector, source, test.indexOffset)
			sector[100] ^= test.flippedBit
			writeSector(t, fs, sectorAddress{log.active.name, 0}, sector)

			_, records, _ := openLog(t, fs, Options{})
			record.Payload, record.Damaged = nil, true
			requireRecords(t, slices.Repeat([]Record{record}, test.expectedCount), records)
		})
	}
}

func TestUnwrittenSectorOfAProvenFrameIsDamage(t *testing.T) {
	fs := vfs.NewMemory()
	log, _, _ := openLog(t, fs, Options{})
	expected := []Record{commitRecord(t, log, 100), commitRecord(t, log, 100)}
	require.NoError(t, writeBlanks(log.active.file, log.active.name, 0, 1))
	expected[0].Payload, expected[0].Damaged = nil, true
	_, records, _ := openLog(t, fs, Options{})
	requireRecords(t, expected, records)

	require.NoError(t, writeBlanks(log.active.file, log.active.name, 1, 2))
	expected[1].Payload, expected[1].Damaged = nil, true
	_, records, _ = openLog(t, fs, Options{Expected: Expectation{MinLastLSN: 2, IsEndKnown: true}})
	requireRecords(t, expected, records)
}
