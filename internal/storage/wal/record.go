package wal

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// LSN is a log sequence number. Appended records are numbered consecutively from 1.
type LSN uint64

// Record is the unit of the log.
type Record struct {
	LSN LSN
	// Header identifies the record. It is stored twice.
	Header []byte
	// Payload is stored once. It is nil when it is empty or Damaged is set.
	Payload []byte
	// Damaged means that the header is known and the payload is lost.
	Damaged bool
}

// MaxRecordLength is the limit of len(Header) + len(Payload).
const MaxRecordLength = maxFrameLength - entryPrefixLength

const (
	entryPrefixLength    = 16
	damagedPayloadLength = math.MaxUint32
)

func checkRecordLength(header, payload []byte) error {
	if len(header)+len(payload) > MaxRecordLength {
		return fmt.Errorf("log record with a header of %d bytes and a payload of %d bytes exceeds the limit of %d bytes",
			len(header), len(payload), MaxRecordLength)
	}
	return nil
}

// entry is a decoded element of a header table.
type entry struct {
	lsn           LSN
	header        []byte
	payloadLength int
	damaged       bool
}

func (e entry) getLength() int { return entryPrefixLength + len(e.header) }

// decodeEntry decodes the first entry of table. It returns false if the entry is incomplete.
func decodeEntry(table []byte) (entry, bool) {
	if len(table) < entryPrefixLength {
		return entry{}, false
	}
	end := entryPrefixLength + int(binary.LittleEndian.Uint32(table[8:]))
	if end > len(table) {
		return entry{}, false
	}
	decoded := entry{lsn: LSN(binary.LittleEndian.Uint64(table)), header: table[entryPrefixLength:end:end]}
	if length := binary.LittleEndian.Uint32(table[12:]); length == damagedPayloadLength {
		decoded.damaged = true
	} else {
		decoded.payloadLength = int(length)
	}
	return decoded, true
}

// batch is a sequence of records in the encoding of a frame.
type batch struct {
	table       []byte
	payloads    []byte
	recordCount int
}

func (b *batch) addRecord(record Record) {
	payloadLength := uint32(damagedPayloadLength)
	if !record.Damaged {
		payloadLength = uint32(len(record.Payload))
		b.payloads = append(growBuffer(b.payloads, len(record.Payload)), record.Payload...)
	}
	table := binary.LittleEndian.AppendUint64(growBuffer(b.table, entryPrefixLength+len(record.Header)), uint64(record.LSN))
	table = binary.LittleEndian.AppendUint32(table, uint32(len(record.Header)))
	table = binary.LittleEndian.AppendUint32(table, payloadLength)
	b.table = append(table, record.Header...)
	b.recordCount++
}

// addRecords appends the records of other, which may be a suffix of b's former content.
func (b *batch) addRecords(other batch) {
	b.table, b.payloads = append(b.table, other.table...), append(b.payloads, other.payloads...)
	b.recordCount += other.recordCount
}

// growBuffer makes room for count more bytes by doubling. append grows a large buffer by a quarter, and so
// copies it five times as often.
func growBuffer(buffer []byte, count int) []byte {
	if cap(buffer)-len(buffer) >= count {
		return buffer
	}
	return slices.Grow(buffer, max(count, len(buffer)))
}

func (b *batch) getLength() int { return len(b.table) + len(b.payloads) }

// countRequiredSectors returns the sector count of the batch's frame and its copy.
func (b *batch) countRequiredSectors(format sectorFormat) int {
	return format.countSectors(b.getLength()) + format.countSectors(len(b.table))
}

// getPrefix returns the longest prefix that is a valid frame of at most recordLimit records and,
// with its copy, at most sectorLimit sectors.
func (b *batch) getPrefix(recordLimit, sectorLimit int, format sectorFormat) batch {
	isWithinLimits := func(prefix *batch) bool {
		return prefix.recordCount <= recordLimit && prefix.getLength() <= maxFrameLength &&
			prefix.countRequiredSectors(format) <= sectorLimit
	}
	if isWithinLimits(b) {
		return *b
	}
	var prefix batch
	for {
		next, _ := decodeEntry(b.table[len(prefix.table):])
		longer := batch{
			table:       b.table[:len(prefix.table)+next.getLength()],
			payloads:    b.payloads[:len(prefix.payloads)+next.payloadLength],
			recordCount: prefix.recordCount + 1,
		}
		if !isWithinLimits(&longer) {
			return prefix
		}
		prefix = longer
	}
}

func (b *batch) removePrefix(prefix batch) {
	b.table = b.table[len(prefix.table):]
	b.payloads = b.payloads[len(prefix.payloads):]
	b.recordCount -= prefix.recordCount
}

// clearRecords empties the batch. It keeps the buffers, unless a burst made them larger than two frames.
func (b *batch) clearRecords() {
	if cap(b.table)+cap(b.payloads) > 4*maxFrameLength {
		*b = batch{}
		return
	}
	*b = batch{table: b.table[:0], payloads: b.payloads[:0]}
}
