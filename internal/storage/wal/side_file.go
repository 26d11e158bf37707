package wal

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// sideFrameLength is the length at which a frame of a side file ends. It limits the memory for
// encoding, and the records that the loss of both copies of a table sector affects.
const sideFrameLength = 256 << 10

// sideFile is a side file that is being written.
type sideFile struct {
	logFile
	id       uint64
	format   sectorFormat
	prepared LSN
	frames   [][]Record
}

// planSideFile validates the arguments of Reclaim, divides live into frames and names the file.
func (l *Log) planSideFile(cut LSN, live []Record) (*sideFile, error) {
	l.mutex.Lock()
	side := &sideFile{id: l.id, format: l.nextFormat}
	l.mutex.Unlock()
	name := fileName{kind: kindSide, sectorCount: regionGap, cut: cut, recordCount: len(live)}
	start, tableLength, length := 0, 0, 0
	for i, record := range live {
		if err := checkRecordLength(record.Header, record.Payload); err != nil {
			return nil, err
		}
		tableLength += entryPrefixLength + len(record.Header)
		length += entryPrefixLength + len(record.Header)
		if !record.Damaged {
			length += len(record.Payload)
		}
		if length >= sideFrameLength || i == len(live)-1 {
			side.frames = append(side.frames, live[start:i+1])
			name.sectorCount += side.format.countSectors(length) + side.format.countSectors(tableLength)
			start, tableLength, length = i+1, 0, 0
		}
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return nil, l.failure
	}
	if cut < l.getCut() || cut > l.prepared+1 {
		return nil, fmt.Errorf("reclaim log: cut %d is outside the range from the previous cut %d to the first unprepared LSN %d",
			cut, l.getCut(), l.prepared+1)
	}
	name.number = l.takeFileNumber()
	side.name, side.prepared = name, l.prepared
	return side, nil
}

func (s *sideFile) writeFrames(file vfs.File) error {
	s.logFile = newLogFile(s.name)
	writer := sectorWriter{id: s.id}
	var encoded batch
	next := LSN(1)
	for _, records := range s.frames {
		encoded.clearRecords()
		for _, record := range records {
			encoded.addRecord(record)
		}
		header := sectorHeader{fileNumber: s.name.number, prepared: s.prepared, frame: s.gap.allocateFrame(next, encoded, s.format)}
		header.index = header.frame.dataStart
		if err := writer.writeSectors(file, header, encoded.table, encoded.payloads); err != nil {
			return err
		}
		header.index = header.frame.copyStart
		if err := writer.writeSectors(file, header, encoded.table, nil); err != nil {
			return err
		}
		next += LSN(len(records))
	}
	// Without holes, the file can be reused on a full disk.
	return writeBlanks(file, s.name, s.gap.start, s.gap.start+regionGap)
}
