package wal

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// A device may write only atomicBlockSize bytes atomically, so a power cut can leave a sector that mixes earlier and new blocks.
// Its checksum then fails as after damage. Each block therefore ends with a stamp that names its file: a block with the stamp of
// an earlier one proves that the write never finished, and no damage produces that (journal/torn-sectors.md).

const (
	atomicBlockSize = 512
	blockCount      = vfs.SectorSize / atomicBlockSize
	stampLength     = 8
)

// sectorFormat is the layout of a sector's body. A file can mix layouts.
type sectorFormat uint8

const (
	// formatPlain is that of version 2, and of version 1, which has no ID.
	formatPlain sectorFormat = iota
	// formatStamped stores the bytes that the stamps replace between the header and the body.
	formatStamped
)

// plainVersion is the format version of formatPlain. Those of later layouts follow it.
const plainVersion = 2

func (f sectorFormat) getVersion() uint8 { return plainVersion + uint8(f) }

func (f sectorFormat) getBodyLength() int {
	if f == formatPlain {
		return sectorBodyLength
	}
	return sectorBodyLength - blockCount*stampLength
}

// countSectors returns the number of sectors that store length bytes of a frame or a copy.
func (f sectorFormat) countSectors(length int) int {
	return (length + f.getBodyLength() - 1) / f.getBodyLength()
}

// EnableStamps makes later frames use formatStamped, which the programs of cluster version 5 cannot read.
func (l *Log) EnableStamps() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.nextFormat != formatStamped {
		l.nextFormat, l.lastUnstampedNumber = formatStamped, l.lastFileNumber
	}
}

// computeStamp returns the low half of fileNumber, and a hash that binds it to the block. fileNumber is 0 for a blank.
func computeStamp(fileNumber uint32, sectorIndex, blockIndex int) uint64 {
	const goldenRatio = 0x9E3779B97F4A7C15
	hash := (uint64(fileNumber)<<32 | uint64(uint32(sectorIndex*blockCount+blockIndex+1))) * goldenRatio
	hash = (hash ^ hash>>32) * goldenRatio
	return hash>>32<<32 | 1<<63 | uint64(fileNumber)
}

func getStampBytes(sector []byte, blockIndex int) []byte {
	return sector[(blockIndex+1)*atomicBlockSize-stampLength:][:stampLength]
}

func getDisplacedBytes(sector []byte, blockIndex int) []byte {
	return sector[sectorHeaderLength+blockIndex*stampLength:][:stampLength]
}

func writeStamps(sector []byte, fileNumber uint64, sectorIndex int) {
	for blockIndex := range blockCount {
		binary.LittleEndian.PutUint64(getStampBytes(sector, blockIndex), computeStamp(uint32(fileNumber), sectorIndex, blockIndex))
	}
}

// stampBody precedes the checksum of a sector of formatStamped.
func stampBody(sector []byte, fileNumber uint64, sectorIndex int) {
	for blockIndex := range blockCount {
		copy(getDisplacedBytes(sector, blockIndex), getStampBytes(sector, blockIndex))
	}
	writeStamps(sector, fileNumber, sectorIndex)
}

// extractBody returns the body of a valid sector, which it changes.
func (f sectorFormat) extractBody(sector []byte) []byte {
	if f == formatStamped {
		for blockIndex := range blockCount {
			copy(getStampBytes(sector, blockIndex), getDisplacedBytes(sector, blockIndex))
		}
	}
	return sector[vfs.SectorSize-f.getBodyLength():]
}

// countBlocksBefore counts the blocks of the sector with index that have the stamp of a blank, or of a file before limitNumber.
func countBlocksBefore(limitNumber uint64, sector []byte, index int) (count int) {
	for blockIndex := range blockCount {
		stamp := binary.LittleEndian.Uint64(getStampBytes(sector, blockIndex))
		if fileNumber := uint32(stamp); fileNumber < uint32(limitNumber) && stamp == computeStamp(fileNumber, index, blockIndex) {
			count++
		}
	}
	return count
}

// isTorn reports whether a write to the sector with index of the file name has reached some of its blocks, and not all.
func isTorn(sector []byte, name fileName, index int) bool {
	count := countBlocksBefore(name.number, sector, index)
	return 0 < count && count < blockCount
}

// RemoveStamps puts the displaced bytes back in each whole sector of data that has formatStamped, so that a search finds the
// records' bytes at their offsets. It leaves the content of any other file unchanged, and returns data.
func RemoveStamps(data []byte) []byte {
	for sector := range slices.Chunk(data, vfs.SectorSize) {
		if len(sector) == vfs.SectorSize && sector[8] == formatStamped.getVersion() && binary.LittleEndian.Uint64(sector) == xxh3.Hash(sector[8:]) {
			formatStamped.extractBody(sector)
		}
	}
	return data
}
