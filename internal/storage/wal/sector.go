package wal

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	sectorHeaderLength = 60
	// sectorBodyLength is that of formatPlain, and the greatest.
	sectorBodyLength = vfs.SectorSize - sectorHeaderLength
	// maxFrameLength limits the table and the payloads of one frame.
	maxFrameLength = 4 << 20
	// regionGap is the minimum number of unused sectors between the frames and the copies.
	regionGap = 4
	// maxOrdinal keeps arithmetic on decoded LSNs from overflowing.
	maxOrdinal = 1 << 62
)

func convertToBytes(sectorCount int) int64 { return int64(sectorCount) * vfs.SectorSize }

// frame describes a group commit. Every sector of the frame and of its copy stores this description.
type frame struct {
	// first is the ordinal of the first record: its LSN in a segment, its record number in a side file.
	first         LSN
	recordCount   int
	dataStart     int
	copyStart     int
	tableLength   int
	payloadLength int
	format        sectorFormat
}

func (f frame) getLast() LSN { return f.first + LSN(f.recordCount) - 1 }

func (f frame) getDataEnd() int {
	return f.dataStart + f.format.countSectors(f.tableLength+f.payloadLength)
}

func (f frame) getCopyEnd() int { return f.copyStart + f.format.countSectors(f.tableLength) }

// gap is the unused range of sectors [start, end) between the frames and the copies of a file.
type gap struct{ start, end int }

// getGapAfter returns the gap of a file whose last frame is f.
func (f frame) getGapAfter() gap { return gap{f.getDataEnd(), f.copyStart} }

func (g gap) countUsableSectors() int { return g.end - g.start - regionGap }

func (g gap) containsSector(index int) bool { return g.start <= index && index < g.end }

// allocateFrame takes the sectors for records from both ends of the gap.
func (g *gap) allocateFrame(first LSN, records batch, format sectorFormat) frame {
	allocated := frame{
		first:         first,
		recordCount:   records.recordCount,
		dataStart:     g.start,
		copyStart:     g.end - format.countSectors(len(records.table)),
		tableLength:   len(records.table),
		payloadLength: len(records.payloads),
		format:        format,
	}
	*g = allocated.getGapAfter()
	return allocated
}

type sectorHeader struct {
	fileNumber uint64
	index      int
	prepared   LSN
	frame      frame
}

// sectorWriter encodes and writes sectors through a reused buffer.
type sectorWriter struct {
	id     uint64
	buffer []byte
}

// writeSectors writes table followed by payloads to consecutive sectors from header.index.
func (w *sectorWriter) writeSectors(file vfs.File, header sectorHeader, table, payloads []byte) error {
	_, err := file.WriteAt(w.encodeSectors(header, table, payloads), convertToBytes(header.index))
	return err
}

// encodeSectors returns a buffer that is valid until the next call.
func (w *sectorWriter) encodeSectors(header sectorHeader, table, payloads []byte) []byte {
	format := header.frame.format
	length := format.countSectors(len(table)+len(payloads)) * vfs.SectorSize
	if cap(w.buffer) < length {
		w.buffer = vfs.NewAlignedBuffer(max(length, 2*cap(w.buffer)))
	}
	w.buffer = w.buffer[:length]
	for sector := range slices.Chunk(w.buffer, vfs.SectorSize) {
		body := sector[vfs.SectorSize-format.getBodyLength():]
		tableLength := copy(body, table)
		payloadLength := copy(body[tableLength:], payloads)
		clear(body[tableLength+payloadLength:])
		table, payloads = table[tableLength:], payloads[payloadLength:]
		if format == formatStamped {
			stampBody(sector, header.fileNumber, header.index)
		}
		encodeSectorHeader(sector, header, w.id)
		header.index++
	}
	return w.buffer
}

// encodeSectorHeader completes a sector whose body is already filled.
func encodeSectorHeader(sector []byte, header sectorHeader, id uint64) {
	order := binary.LittleEndian
	order.PutUint32(sector[8:], uint32(header.frame.format.getVersion())|uint32(id)<<8)
	order.PutUint32(sector[12:], uint32(header.index))
	order.PutUint64(sector[16:], header.fileNumber)
	order.PutUint64(sector[24:], uint64(header.prepared))
	order.PutUint64(sector[32:], uint64(header.frame.first))
	order.PutUint32(sector[40:], uint32(header.frame.recordCount))
	order.PutUint32(sector[44:], uint32(header.frame.dataStart))
	order.PutUint32(sector[48:], uint32(header.frame.copyStart))
	order.PutUint32(sector[52:], uint32(header.frame.tableLength))
	order.PutUint32(sector[56:], uint32(header.frame.payloadLength))
	order.PutUint64(sector, xxh3.Hash(sector[8:]))
}

type sectorKind uint8

const (
	sectorValid sectorKind = iota
	// sectorUnwritten holds a blank, or what an earlier use of the file left.
	sectorUnwritten
	// sectorZeroed holds zeros or a later file's blank. That is damage within a frame, and harmless elsewhere.
	sectorZeroed
	// sectorForeign is an intact sector of another log, or of a later file.
	sectorForeign
	sectorCorrupt
	sectorUnreadable
)

func getSectorID(sector []byte) uint64 { return uint64(binary.LittleEndian.Uint32(sector[8:]) >> 8) }

// classifySector validates the sector that was read from the given index of the named file. An intact
// sector of an unknown format version is an error, because recovery would otherwise erase it.
func (r *sectorReader) classifySector(sector []byte, name fileName, index int) (header sectorHeader, kind sectorKind, err error) {
	if sector == nil {
		return header, sectorUnreadable, nil
	}
	order := binary.LittleEndian
	version, id, number := sector[8], getSectorID(sector), order.Uint64(sector[16:])
	isOwn := id == 0 || r.id == 0 || id == r.id
	switch {
	case vfs.IsZero(sector[:sectorHeaderLength]):
		return header, sectorZeroed, nil
	case int(order.Uint32(sector[12:])) != index:
		return header, sectorCorrupt, nil
	case order.Uint64(sector) != xxh3.Hash(sector[8:]):
		return header, sectorCorrupt, nil
	case isLaterBlank(sector, name):
		return header, sectorZeroed, nil
	case isOwn && number < name.number:
		return header, sectorUnwritten, nil
	case !isOwn || number != name.number:
		return header, sectorForeign, nil
	case version == 0 || version > formatStamped.getVersion():
		return header, sectorCorrupt, fmt.Errorf("%s: sector %d has format version %d, expected at most %d",
			name.getPath(), index, version, formatStamped.getVersion())
	}
	r.id = cmp.Or(r.id, id)
	header = sectorHeader{
		fileNumber: name.number,
		index:      index,
		prepared:   LSN(order.Uint64(sector[24:])),
		frame: frame{
			first:         LSN(order.Uint64(sector[32:])),
			recordCount:   int(order.Uint32(sector[40:])),
			dataStart:     int(order.Uint32(sector[44:])),
			copyStart:     int(order.Uint32(sector[48:])),
			tableLength:   int(order.Uint32(sector[52:])),
			payloadLength: int(order.Uint32(sector[56:])),
			format:        sectorFormat(max(version, plainVersion) - plainVersion),
		},
	}
	if !header.isConsistent(name.sectorCount) {
		return header, sectorCorrupt, nil
	}
	return header, sectorValid, nil
}

func (h sectorHeader) isConsistent(fileSectorCount int) bool {
	f := h.frame
	return h.prepared < maxOrdinal && 0 < f.first && f.first < maxOrdinal &&
		0 < f.recordCount && f.recordCount*entryPrefixLength <= f.tableLength &&
		f.getGapAfter().countUsableSectors() >= 0 && f.getCopyEnd() <= fileSectorCount &&
		f.dataStart <= h.index && h.index < f.getCopyEnd() && !f.getGapAfter().containsSector(h.index)
}
