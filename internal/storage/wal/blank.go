package wal

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// A frame and its copy share one sync, so a valid copy does not show that its frame was complete. The frame's own sectors do:
// each has checksummed content before its write, either a blank or a sector of the file's earlier use. A torn write leaves
// that content, and damage does not (journal/one-sync-commit.md).

// encodeBlank completes a sector whose other bytes are zeros. Its file number is 0, which every release takes for an earlier use.
func encodeBlank(sector []byte, name fileName, index int) {
	order := binary.LittleEndian
	order.PutUint32(sector[8:], formatVersion)
	order.PutUint32(sector[12:], uint32(index))
	order.PutUint64(sector[24:], name.number)
	order.PutUint64(sector, xxh3.Hash(sector[8:]))
}

// isLaterBlank reports whether an intact sector is the blank of a later file than name. Its misdirected write can follow name's frames.
func isLaterBlank(sector []byte, name fileName) bool {
	return binary.LittleEndian.Uint64(sector[16:]) == 0 && binary.LittleEndian.Uint64(sector[24:]) > name.number
}

// writeBlanks overwrites the sectors [start, end) of the file name.
func writeBlanks(file vfs.File, name fileName, start, end int) error {
	buffer := vfs.NewAlignedBuffer(int(min(convertToBytes(end-start), backgroundWriteSize)))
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

// replaceZeros durably writes a blank to each sector of zeros in the spare or free file name. Earlier releases preallocated with zeros.
func (l *Log) replaceZeros(name fileName) error {
	file, err := l.fs.Open(name.getPath())
	if err != nil {
		return err
	}
	var zeroed []int
	reader := sectorReader{id: l.id}
	err = reader.readSectors(file.ReadAt, 0, name.sectorCount, func(index int, sector []byte) error {
		if _, kind, _ := reader.classifySector(sector, name, index); kind == sectorZeroed {
			zeroed = append(zeroed, index)
		}
		return nil
	})
	if err == nil && len(zeroed) > 0 {
		file = vfs.UseDirectWrites(file)
		if err = writeBlanksAt(file, name, zeroed); err == nil {
			err = file.Sync()
		}
	}
	return errors.Join(err, file.Close())
}
