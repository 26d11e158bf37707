package vfs

import (
	"bytes"
	"io"
	"io/fs"
	"slices"
	"sync"
)

var zeroSector [SectorSize]byte

// IsZero reports whether every byte of data is zero.
func IsZero(data []byte) bool {
	for chunk := range slices.Chunk(data, SectorSize) {
		if !bytes.Equal(chunk, zeroSector[:len(chunk)]) {
			return false
		}
	}
	return true
}

// A blank is zeros, except for a header and a stamp at the end of each block.
const blankHeaderLength, blankBlockSize, blankStampLength = 32, 512, 8

// IsBlank reports whether data has the shape of the sector with which a log file is preallocated. Its file number, at offset 16, is 0.
func IsBlank(data []byte) bool {
	if len(data) != SectorSize || !IsZero(data[16:24]) {
		return false
	}
	for start := 0; start < SectorSize; start += blankBlockSize {
		if !IsZero(data[max(start, blankHeaderLength) : start+blankBlockSize-blankStampLength]) {
			return false
		}
	}
	return true
}

// memorySector is one sector of a file. Bytes beyond len(data) are zero, so preallocation is cheap.
type memorySector struct {
	data   []byte
	shared bool // data may belong to a clone too, and is copied before a write
	// isBlank means that data has only the header and the stamps.
	isBlank bool
}

// getData returns a prefix of the sector, which may be a new buffer.
func (s *memorySector) getData() []byte {
	if !s.isBlank {
		return s.data
	}
	data := make([]byte, SectorSize)
	stamps := s.data[copy(data[:blankHeaderLength], s.data):]
	for end := blankBlockSize; end <= SectorSize; end += blankBlockSize {
		stamps = stamps[copy(data[end-blankStampLength:end], stamps):]
	}
	return data
}

func (s *memorySector) write(data []byte, offset int) {
	if !s.isBlank && offset >= len(s.data) && IsZero(data) {
		return
	}
	if IsBlank(data) {
		compact := append(make([]byte, 0, blankHeaderLength+SectorSize/blankBlockSize*blankStampLength), data[:blankHeaderLength]...)
		for block := range slices.Chunk(data, blankBlockSize) {
			compact = append(compact, block[blankBlockSize-blankStampLength:]...)
		}
		*s = memorySector{data: compact, isBlank: true}
		return
	}
	if s.isBlank {
		*s = memorySector{data: s.getData()}
	}
	if s.shared {
		*s = memorySector{data: slices.Clone(s.data)}
	}
	if missingBytes := offset + len(data) - len(s.data); missingBytes > 0 {
		s.data = append(s.data, zeroSector[:missingBytes]...)
	}
	copy(s.data[offset:], data)
}

// memoryInode is a file's content. Sectors beyond len(sectors) are zero.
type memoryInode struct {
	number  uint64
	size    int64
	sectors []memorySector
}

func (n *memoryInode) clone() *memoryInode {
	for index := range n.sectors {
		n.sectors[index].shared = true
	}
	return &memoryInode{number: n.number, size: n.size, sectors: slices.Clone(n.sectors)}
}

func (n *memoryInode) resize(size int64) {
	n.size = size
	if index := int(size / SectorSize); index < len(n.sectors) {
		clear(n.sectors[index+1:])
		n.sectors = n.sectors[:index+1]
		last := &n.sectors[index]
		last.data, last.isBlank = last.getData(), false
		last.data = last.data[:min(len(last.data), int(size%SectorSize))]
	}
}

func (n *memoryInode) read(buffer []byte, offset int64) {
	for len(buffer) > 0 {
		index, start := int(offset/SectorSize), int(offset%SectorSize)
		length, copied := min(len(buffer), SectorSize-start), 0
		if index < len(n.sectors) {
			data := n.sectors[index].getData()
			copied = copy(buffer[:length], data[min(start, len(data)):])
		}
		clear(buffer[copied:length])
		buffer, offset = buffer[length:], offset+int64(length)
	}
}

func (n *memoryInode) write(data []byte, offset int64) {
	for len(data) > 0 {
		index, start := int(offset/SectorSize), int(offset%SectorSize)
		length := min(len(data), SectorSize-start)
		if index >= len(n.sectors) && !IsZero(data[:length]) {
			n.sectors = append(n.sectors, make([]memorySector, index+1-len(n.sectors))...)
		}
		if index < len(n.sectors) {
			n.sectors[index].write(data[:length], start)
		}
		data, offset = data[length:], offset+int64(length)
		n.size = max(n.size, offset)
	}
}

type memoryFile struct {
	mutex *sync.Mutex
	name  string
	inode *memoryInode // nil after Close
}

// runLocked calls action under the FS mutex, if the handle is open and offset is not negative.
func (f *memoryFile) runLocked(operation string, offset int64, action func()) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.inode == nil:
		return &fs.PathError{Op: operation, Path: f.name, Err: fs.ErrClosed}
	case offset < 0:
		return &fs.PathError{Op: operation, Path: f.name, Err: fs.ErrInvalid}
	}
	action()
	return nil
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runLocked("read", offset, func() {
		count = int(max(0, min(int64(len(buffer)), f.inode.size-offset)))
		f.inode.read(buffer[:count], offset)
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	return f.ReadAt(buffer, offset)
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.runLocked("write", offset, func() { f.inode.write(data, offset) }); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *memoryFile) Size() (size int64, err error) {
	err = f.runLocked("stat", 0, func() { size = f.inode.size })
	return size, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.runLocked("truncate", size, func() { f.inode.resize(size) })
}

func (f *memoryFile) Sync() error { return f.runLocked("sync", 0, func() {}) }

func (f *memoryFile) WriteBack() error { return f.Sync() }

func (*memoryFile) ReleaseCache() {}

func (f *memoryFile) Close() error { return f.runLocked("close", 0, func() { f.inode = nil }) }
