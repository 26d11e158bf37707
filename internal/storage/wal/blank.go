package wal

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// A frame and its copy share one sync, so a valid copy does not show that its frame was complete. The frame's own sectors do:
// each has checksummed content before its write, either a blank or a sector of the file's earlier use. A torn write leaves
// that content, and damage does not (journal/one-sync-commit.md).

// encodeBlank completes a sector whose other bytes are zeros, or replaces another blank. Its file number is 0, which every release takes for an earlier use.
func encodeBlank(sector []byte, name fileName, index int) {
	order := binary.LittleEndian
	order.PutUint32(sector[8:], plainVersion)
	order.PutUint32(sector[12:], uint32(index))
	order.PutUint64(sector[24:], name.number)
	writeStamps(sector, 0, index)
	order.PutUint64(sector, xxh3.Hash(sector[8:]))
}

// isLaterBlank reports whether an intact sector is the blank of a later file than name. Its misdirected write can follow name's frames.
func isLaterBlank(sector []byte, name fileName) bool {
	return binary.LittleEndian.Uint64(sector[16:]) == 0 && binary.LittleEndian.Uint64(sector[24:]) > name.number
}

// blankBufferPool holds buffers of zeros and blanks. A new one for each write would cost a page fault for each sector of a growing log.
var blankBufferPool = sync.Pool{New: func() any { return new(vfs.NewAlignedBuffer(backgroundWriteSize)) }}

// writeBlanks overwrites the sectors [start, end) of the file name.
func writeBlanks(file vfs.File, name fileName, start, end int) error {
	pooled := blankBufferPool.Get().(*[]byte)
	defer blankBufferPool.Put(pooled)
	buffer := *pooled
	for index := start; index < end; {
		chunk, offset := buffer[:min(convertToBytes(end-index), int64(len(buffer)))], convertToBytes(index)
		for sector := range slices.Chunk(chunk, vfs.SectorSize) {
			encodeBlank(sector, name, index)
			index++
		}
		if _, err := file.WriteAt(chunk, offset); err != nil {
			return err
		}
	}
	return nil
}

// writeBlanksAt overwrites the sectors with the ascending indexes.
func writeBlanksAt(file vfs.File, name fileName, indexes []int) error {
	for len(indexes) > 0 {
		count := 1
		for count < len(indexes) && indexes[count] == indexes[0]+count {
			count++
		}
		if err := writeBlanks(file, name, indexes[0], indexes[0]+count); err != nil {
			return err
		}
		indexes = indexes[count:]
	}
	return nil
}

// prepareForFrames durably writes a blank to each sector of the spare or free file name that could not show a torn write: one of
// zeros, with which earlier releases preallocated, and if needsStamps is set one without stamps.
func (l *Log) prepareForFrames(name fileName, needsStamps bool) error {
	file, err := l.fs.Open(name.getPath())
	if err != nil {
		return err
	}
	var replaced []int
	reader := sectorReader{id: l.id}
	err = reader.readSectors(file.ReadAt, 0, name.sectorCount, func(index int, sector []byte) error {
		_, kind, _ := reader.classifySector(sector, name, index)
		isOwn := kind != sectorUnreadable && kind != sectorForeign
		if kind == sectorZeroed || needsStamps && isOwn && countBlocksBefore(name.number+1, sector, index) < blockCount {
			replaced = append(replaced, index)
		}
		return nil
	})
	if err == nil && len(replaced) > 0 {
		file = vfs.UseDirectWrites(file)
		if err = writeBlanksAt(backgroundFile{file}, name, replaced); err == nil {
			err = file.Sync()
		}
	}
	return errors.Join(err, file.Close())
}
