package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

type sectorAddress struct {
	name  fileName
	index int
}

func openFile(t require.TestingT, fs vfs.FS, name fileName) vfs.File {
	file, err := fs.Open(name.getPath())
	require.NoError(t, err)
	return file
}

func readSector(t require.TestingT, fs vfs.FS, address sectorAddress) []byte {
	sector := make([]byte, vfs.SectorSize)
	if _, err := openFile(t, fs, address.name).ReadAt(sector, convertToBytes(address.index)); !errors.Is(err, io.EOF) {
		require.NoError(t, err)
	}
	return sector
}

func writeSector(t require.TestingT, fs vfs.FS, address sectorAddress, sector []byte) {
	_, err := openFile(t, fs, address.name).WriteAt(sector, convertToBytes(address.index))
	require.NoError(t, err)
}

// buildSampleLog returns a log with a side file, recycled segments, and tables and payloads of several
// sectors, and the records that it replays.
func buildSampleLog(t require.TestingT, fs vfs.FS) []Record {
	log, _, _ := openLog(t, fs, smallOptions)
	for range 20 {
		commitRecord(t, log, 100)
	}
	records := []Record{newRecord(5000, 0), newRecord(60, 6000), {Header: []byte("lost"), Damaged: true}, newRecord(60, 10)}
	require.NoError(t, log.Reclaim(log.Rotate(), records))
	for _, frameLengths := range [][][2]int{
		{{60, 300}},
		{{60, 0}, {60, 5000}, {60, 0}, {60, 3000}, {60, 1}},
		{{6000, 10}, {60, 4000}},
		{{60, 0}},
		{{60, 20000}, {60, 20000}},
		{{3000, 1}, {3000, 9000}},
	} {
		for _, lengths := range frameLengths {
			records = append(records, appendRecord(log, lengths[0], lengths[1]))
		}
		syncStep(t, log)
	}
	syncAll(t, log)
	require.NoError(t, log.Preallocate())
	return records
}

// findAffectedRecords returns the indexes in records of those with payload bytes in the sector.
func findAffectedRecords(records []Record, header sectorHeader, kind fileKind) (indexes []int) {
	first := int(header.frame.first) - 1
	if kind == kindSegment {
		first = slices.IndexFunc(records, func(record Record) bool { return record.LSN == header.frame.first })
	}
	sectorStart, offset := (header.index-header.frame.dataStart)*header.frame.format.getBodyLength(), header.frame.tableLength
	for i := first; i < first+header.frame.recordCount; i++ {
		end := offset + len(records[i].Payload)
		if max(offset, sectorStart) < min(end, sectorStart+header.frame.format.getBodyLength()) {
			indexes = append(indexes, i)
		}
		offset = end
	}
	return indexes
}

// modeOtherFile replaces a sector with the one at the same index of a later file.
const modeOtherFile = "other_file"

func corruptSectors(t *testing.T, fs vfs.FS, mode string, addresses ...sectorAddress) {
	for _, address := range addresses {
		sector := readSector(t, fs, address)
		if mode == modeOtherFile || vfs.IsBlank(sector) {
			// fault.DamageSector accepts only sectors that hold data.
			binary.LittleEndian.PutUint64(sector[16:], address.name.number+1000)
			binary.LittleEndian.PutUint64(sector, xxh3.Hash(sector[8:]))
			writeSector(t, fs, address, sector)
		}
		if mode != modeOtherFile {
			target := fault.Sector{File: address.name.getPath(), Offset: convertToBytes(address.index)}
			require.NoError(t, fault.DamageSector(fs, target, mode, uint64(address.index)))
		}
	}
}

func restoreImage(image fault.Image) vfs.FS {
	disk := newDisk()
	disk.Restore(image)
	return disk.FS()
}

func TestOneBadSectorDamagesOnlyItsPayloads(t *testing.T) {
	disk := newDisk()
	original := disk.FS()
	records := buildSampleLog(t, original)
	image := disk.Snapshot()
	lastLSN := records[len(records)-1].LSN
	for _, name := range append(listTestFiles(t, original, kindSide), listTestFiles(t, original, kindSegment)...) {
		for index := range name.sectorCount {
			address := sectorAddress{name, index}
			header, kind, err := new(sectorReader).classifySector(readSector(t, original, address), name, index)
			require.NoError(t, err)
			isUsed := kind == sectorValid
			expected := slices.Clone(records)
			if isUsed {
				for _, i := range findAffectedRecords(records, header, name.kind) {
					expected[i].Payload, expected[i].Damaged = nil, true
				}
			}
			// A missing copy of the last frame is also what a torn write leaves, and Open rewrites it.
			isLastCopy := header.frame.getLast() == lastLSN && index >= header.frame.copyStart
			for _, mode := range append([]string{modeOtherFile}, fault.Modes...) {
				t.Run(fmt.Sprintf("file=%d/sector=%d/%s", name.number, index, mode), func(t *testing.T) {
					checkBadSector(t, restoreImage(image), mode, address, expected, isUsed && !isLastCopy)
				})
			}
		}
	}
}

func checkBadSector(t *testing.T, fs vfs.FS, mode string, address sectorAddress, expected []Record, isDamage bool) {
	corruptSectors(t, fs, mode, address)
	log, records, replay := openLog(t, fs, smallOptions)
	requireRecords(t, expected, records)
	requireReplay(t, Replay{LastLSN: expected[len(expected)-1].LSN, DamageFound: isDamage}, replay)
	_, damagedCount, err := log.Verify()
	require.NoError(t, err)
	require.Equal(t, isDamage, damagedCount == 1)

	require.NoError(t, log.Reclaim(log.Rotate(), records))
	expected = append(slices.Clone(expected), commitRecord(t, log, 5000))
	checkedCount, damagedCount, err := log.Verify()
	require.NoError(t, err)
	require.Positive(t, checkedCount)
	require.Zero(t, damagedCount)
	_, records, replay = openLog(t, fs, smallOptions)
	requireRecords(t, expected, records)
	require.False(t, replay.DamageFound)
}

// buildSingleRecordFrames returns a log of one segment in which frame i is sector i, and its copy is
// sector i from the end. It has the tail of a release that wrote each copy with the next frame: the last frame has no copy, and
// no sector proves the last two.
func buildSingleRecordFrames(t *testing.T, frameCount int) (fs vfs.FS, records []Record, frames, copies []sectorAddress) {
	fs = newDisk().FS()
	log, _, _ := openLog(t, fs, Options{})
	for i := range frameCount {
		records = append(records, appendRecord(log, 60, 100))
		syncStep(t, log)
		name := log.active.name
		frames, copies = append(frames, sectorAddress{name, i}), append(copies, sectorAddress{name, name.sectorCount - 1 - i})
	}
	for i := 1; i < frameCount; i++ {
		sector := readSector(t, fs, frames[i])
		binary.LittleEndian.PutUint64(sector[24:], uint64(i-1))
		binary.LittleEndian.PutUint64(sector, xxh3.Hash(sector[8:]))
		writeSector(t, fs, frames[i], sector)
	}
	lastCopy := copies[frameCount-1]
	require.NoError(t, writeBlanks(openFile(t, fs, lastCopy.name), lastCopy.name, lastCopy.index, lastCopy.index+1))
	return fs, records, frames, copies
}

func TestRecoveryDecisionTable(t *testing.T) {
	// Records 1 to 3 are prepared. The step that wrote frame 4 and copy 3 may have been torn.
	for _, test := range []struct {
		name                 string
		badFrames, badCopies []int
		visited, damaged     []LSN
		expected             Replay
	}{
		{"frame_without_copy_is_intact", nil, nil, []LSN{1, 2, 3, 4}, nil, Replay{LastLSN: 4}},
		{"torn_copy_is_rewritten", nil, []int{3}, []LSN{1, 2, 3, 4}, nil, Replay{LastLSN: 4}},
		{"torn_frame_is_dropped", []int{4}, nil, []LSN{1, 2, 3}, nil, Replay{LastLSN: 3}},
		{"last_frame_with_copy_is_damage", []int{3, 4}, nil, []LSN{1, 2, 3}, []LSN{3}, Replay{LastLSN: 3, DamageFound: true}},
		{"unprepared_frame_is_dropped_with_its_successor", []int{3}, []int{3}, []LSN{1, 2}, nil, Replay{LastLSN: 2}},
		{"prepared_frame_without_copy_is_a_loss", []int{2}, []int{2}, []LSN{1, 3, 4}, nil, Replay{LastLSN: 4, UnidentifiedLoss: true, DamageFound: true}},
		{"leading_frames_without_copies_are_a_loss", []int{1, 2}, []int{1, 2}, []LSN{3, 4}, nil, Replay{LastLSN: 4, UnidentifiedLoss: true, DamageFound: true}},
	} {
		t.Run(test.name, func(t *testing.T) {
			fs, original, frames, copies := buildSingleRecordFrames(t, 4)
			for _, number := range test.badFrames {
				corruptSectors(t, fs, fault.ModeZero, frames[number-1])
			}
			for _, number := range test.badCopies {
				corruptSectors(t, fs, fault.ModeFlip, copies[number-1])
			}
			var expected []Record
			for _, lsn := range test.visited {
				record := original[lsn-1]
				if slices.Contains(test.damaged, lsn) {
					record.Payload, record.Damaged = nil, true
				}
				expected = append(expected, record)
			}
			for range 2 {
				log, records, replay := openLog(t, fs, Options{})
				requireRecords(t, expected, records)
				requireReplay(t, test.expected, replay)
				expected = append(expected, commitRecord(t, log, 1))
				test.expected.LastLSN++
			}
		})
	}
}

func TestOpenStoresTheMissingCopy(t *testing.T) {
	fs, records, frames, _ := buildSingleRecordFrames(t, 2)
	openLog(t, fs, Options{})
	corruptSectors(t, fs, fault.ModeZero, frames[1])
	_, visited, _ := openLog(t, fs, Options{})
	requireRecords(t, []Record{records[0], {LSN: 2, Header: records[1].Header, Damaged: true}}, visited)
}

// An image of a running node lacks the last copy, which the node's mark proves to have been synced since.
func TestOpenStoresTheMissingCopyOfAFrameThatIsKnownToBePrepared(t *testing.T) {
	fs, _, _, _ := buildSingleRecordFrames(t, 2)
	log, _, replay := openLog(t, fs, Options{Expected: Expectation{MinLastLSN: 2, IsEndKnown: true}})
	requireReplay(t, Replay{LastLSN: 2}, replay)
	_, damagedCount, err := log.Verify()
	require.NoError(t, err)
	require.Zero(t, damagedCount)
}

func TestUnreadableTailAndCopyAreALoss(t *testing.T) {
	fs, records, frames, copies := buildSingleRecordFrames(t, 2)
	corruptSectors(t, fs, fault.ModeEIO, frames[1], copies[1])
	_, visited, replay := openLog(t, fs, Options{})
	requireRecords(t, records[:1], visited)
	require.True(t, replay.UnidentifiedLoss)
}

// unreadableFS fails every read with EIO and accepts every write.
type unreadableFS struct{ vfs.FS }

type unreadableFile struct{ vfs.File }

func (u unreadableFS) Open(path string) (vfs.File, error) {
	file, err := u.FS.Open(path)
	return unreadableFile{file}, err
}

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestUnreadableDiskFailsOpenAndErasesNothing(t *testing.T) {
	fs, records, _, _ := buildSingleRecordFrames(t, 3)
	_, _, err := Open(unreadableFS{fs}, Options{}, ignoreRecord)
	require.ErrorContains(t, err, "unreadable sectors")
	_, visited, _ := openLog(t, fs, Options{})
	requireRecords(t, records, visited)
}

func TestUnknownFormatVersionFailsOpen(t *testing.T) {
	fs, _, frames, _ := buildSingleRecordFrames(t, 1)
	sector := readSector(t, fs, frames[0])
	sector[8] = formatStamped.getVersion() + 1
	binary.LittleEndian.PutUint64(sector, xxh3.Hash(sector[8:]))
	writeSector(t, fs, frames[0], sector)
	_, _, err := Open(fs, Options{}, ignoreRecord)
	require.ErrorContains(t, err, "format version 4, expected at most 3")
}
