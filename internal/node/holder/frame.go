package holder

import (
	"crypto/subtle"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	sectorHeaderSize = 24
	sectorDataSize   = vfs.SectorSize - sectorHeaderSize
)

// frameHeader is what every sector of a frame repeats.
type frameHeader struct {
	firstSector, length uint32
	checksum            uint64
}

// countSectors includes the parity sector.
func (h frameHeader) countSectors() int { return (int(h.length)+sectorDataSize-1)/sectorDataSize + 1 }

func getFrameSize(payloadLength int) int64 {
	return int64(frameHeader{length: uint32(payloadLength)}.countSectors()) * vfs.SectorSize
}

// encodeFrame returns the frame of payload, which is not empty, for the given offset of a segment.
func encodeFrame(salt uint64, offset int64, payload []byte) []byte {
	header := frameHeader{uint32(offset / vfs.SectorSize), uint32(len(payload)), xxh3.Hash(payload)}
	count := header.countSectors()
	frame := vfs.NewAlignedBuffer(count * vfs.SectorSize)
	parity := frame[(count-1)*vfs.SectorSize+sectorHeaderSize:]
	for index := range count {
		sector := frame[index*vfs.SectorSize:][:vfs.SectorSize]
		if index < count-1 {
			copy(sector[sectorHeaderSize:], payload[index*sectorDataSize:])
			subtle.XORBytes(parity, parity, sector[sectorHeaderSize:])
		}
		binary.LittleEndian.PutUint32(sector[8:], header.firstSector)
		binary.LittleEndian.PutUint32(sector[12:], header.length)
		binary.LittleEndian.PutUint64(sector[16:], header.checksum)
		binary.LittleEndian.PutUint64(sector, xxh3.HashSeed(sector[8:], salt+uint64(header.firstSector)+uint64(index)))
	}
	return frame
}

// sectorRange is consecutive sectors of one segment, from the one with index firstSector.
type sectorRange struct {
	salt        uint64
	firstSector int
	data        []byte
}

func (r sectorRange) getEnd() int { return r.firstSector + len(r.data)/vfs.SectorSize }

// decodeSector returns nil data for a sector that is invalid or beyond the range.
func (r sectorRange) decodeSector(index int) (header frameHeader, data []byte) {
	if index >= r.getEnd() {
		return frameHeader{}, nil
	}
	sector := r.data[(index-r.firstSector)*vfs.SectorSize:][:vfs.SectorSize]
	if binary.LittleEndian.Uint64(sector) != xxh3.HashSeed(sector[8:], r.salt+uint64(index)) {
		return frameHeader{}, nil
	}
	return frameHeader{binary.LittleEndian.Uint32(sector[8:]), binary.LittleEndian.Uint32(sector[12:]), binary.LittleEndian.Uint64(sector[16:])},
		sector[sectorHeaderSize:]
}

// decodeFrame returns the payload of the frame that starts at the sector first, or nil. isRepaired tells that one of its
// sectors is invalid.
func (r sectorRange) decodeFrame(first int) (payload []byte, isRepaired bool) {
	for _, index := range []int{first, first + 1} {
		if header, data := r.decodeSector(index); data != nil && int(header.firstSector) == first && first+header.countSectors() <= r.getEnd()+1 {
			if payload, isRepaired = r.collectPayload(header); payload != nil {
				return payload, isRepaired
			}
		}
	}
	return nil, false
}

func (r sectorRange) collectPayload(header frameHeader) (payload []byte, isRepaired bool) {
	payload = make([]byte, header.countSectors()*sectorDataSize)
	sum, missingIndex := make([]byte, sectorDataSize), -1
	for index := range header.countSectors() {
		switch found, data := r.decodeSector(int(header.firstSector) + index); {
		case data != nil && found == header:
			copy(payload[index*sectorDataSize:], data)
			subtle.XORBytes(sum, sum, data)
		case missingIndex >= 0:
			return nil, false
		default:
			missingIndex = index
		}
	}
	if missingIndex >= 0 {
		copy(payload[missingIndex*sectorDataSize:], sum)
	}
	if payload = payload[:header.length]; xxh3.Hash(payload) != header.checksum {
		return nil, false
	}
	return payload, missingIndex >= 0
}

// hasFrameAfter reports whether a sector belongs to a frame that starts after the sector first.
func (r sectorRange) hasFrameAfter(first int) bool {
	for index := first + 1; index < r.getEnd(); index++ {
		if header, _ := r.decodeSector(index); int(header.firstSector) > first {
			return true
		}
	}
	return false
}
