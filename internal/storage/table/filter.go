package table

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// The Bloom filter of format 2 is cut into segments. A key has all of its bits in one segment, and each segment has its
// own checksum, so a lookup in a file that lacks the key reads one sector and neither a digest page nor the sstable.
const (
	filterSegmentSize  = 512
	filterChecksumSize = 8
	filterBitsSize     = filterSegmentSize - filterChecksumSize
	// These give about one false positive in 1,400 lookups.
	filterBitsPerKey, filterProbeCount = 16, 8

	// filterMagic ends the payload. The size of the sstable precedes it, for a file whose manifest is lost.
	filterMagic       = "salvor2\n"
	filterTrailerSize = 8 + int64(len(filterMagic))
)

// getFilterExtent returns the byte offset of the first segment of file, and the number of segments.
func getFilterExtent(file *model.TableFile) (offset, segmentCount int64) {
	offset = divideRoundingUp(file.SSTableSize, filterSegmentSize) * filterSegmentSize
	return offset, (file.PayloadSize - filterTrailerSize - offset) / filterSegmentSize
}

func getSegmentIndex(keyHash uint64, segmentCount int64) int64 {
	index, _ := bits.Mul64(keyHash, uint64(segmentCount))
	return int64(index)
}

// iterateProbes yields the byte index and the mask of each bit that a key sets in its segment.
func iterateProbes(keyHash uint64) iter.Seq2[uint64, byte] {
	return func(yield func(uint64, byte) bool) {
		for range filterProbeCount {
			keyHash *= 0x9e3779b97f4a7c15
			if bit, _ := bits.Mul64(keyHash, 8*filterBitsSize); !yield(bit/8, 1<<(bit%8)) {
				return
			}
		}
	}
}

func computeSegmentChecksum(segment []byte, seed uint64, index int64) uint64 {
	var input [24]byte
	for position, field := range [...]uint64{xxh3.Hash(segment[:filterBitsSize]), seed, uint64(index)} {
		binary.LittleEndian.PutUint64(input[8*position:], field)
	}
	return xxh3.Hash(input[:])
}

func isSegmentValid(file *model.TableFile, index int64, segment []byte) bool {
	return binary.LittleEndian.Uint64(segment[filterBitsSize:]) == computeSegmentChecksum(segment, file.FilterSeed, index)
}

// appendFilter appends the filter of keyHashes to payload, which ends with the sstable of file, and updates file.
func appendFilter(payload []byte, file *model.TableFile, keyHashes []uint64) []byte {
	file.SSTableSize, file.RecordCount = file.PayloadSize, int64(len(keyHashes))
	offset, _ := getFilterExtent(file)
	segmentCount := divideRoundingUp(file.RecordCount*filterBitsPerKey, 8*filterBitsSize)
	filter := make([]byte, segmentCount*filterSegmentSize)
	for _, keyHash := range keyHashes {
		segment := filter[getSegmentIndex(keyHash, segmentCount)*filterSegmentSize:]
		for index, mask := range iterateProbes(keyHash) {
			segment[index] |= mask
		}
	}
	file.FilterSeed, file.PayloadSize = xxh3.Hash(filter), offset+int64(len(filter))+filterTrailerSize
	for index := range segmentCount {
		segment := filter[index*filterSegmentSize:]
		binary.LittleEndian.PutUint64(segment[filterBitsSize:], computeSegmentChecksum(segment, file.FilterSeed, index))
	}
	trailer := append(binary.LittleEndian.AppendUint64(nil, uint64(file.SSTableSize)), filterMagic...)
	return append(payload, slices.Concat(make([]byte, offset-file.SSTableSize), filter, trailer)...)
}

// parseFilterTrailer returns the size of the sstable, if payloadEnd is the end of a payload of format 2.
func parseFilterTrailer(payloadEnd []byte) (sstableSize int64, ok bool) {
	start := int64(len(payloadEnd)) - filterTrailerSize
	if start < 0 || !bytes.HasSuffix(payloadEnd, []byte(filterMagic)) {
		return 0, false
	}
	return int64(binary.LittleEndian.Uint64(payloadEnd[start:])), true
}

func testSegment(segment []byte, keyHash uint64) bool {
	for index, mask := range iterateProbes(keyHash) {
		if segment[index]&mask == 0 {
			return false
		}
	}
	return true
}
