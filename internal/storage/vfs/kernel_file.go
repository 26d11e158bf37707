package vfs

import (
	"errors"
	"io"
	"io/fs"
)

// KernelFile is an open file as Linux presents it. The operating system implements it, and so does the
// page cache model of package fault. NewFile builds a File on either.
type KernelFile interface {
	// ReadAt reads through the page cache. A bad sector fails every read of its folio.
	io.ReaderAt
	// WriteAt writes to the page cache. It may have to read a bad sector first, and then fails.
	io.WriterAt
	io.Closer
	// ReadDirectAt and WriteDirectAt use O_DIRECT. The offset and the length are multiples of SectorSize.
	ReadDirectAt(sectors []byte, offset int64) (int, error)
	WriteDirectAt(sectors []byte, offset int64) error
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
	WriteBack() error
	ReleaseCache()
}

// NewFile returns a File on which one bad sector costs one sector.
func NewFile(kernel KernelFile) File { return SectorFile{kernel} }

// SectorFile is the File that NewFile returns.
type SectorFile struct{ KernelFile }

// alignRange returns the smallest range of whole sectors that contains length bytes at offset.
func alignRange(offset int64, length int) (start, end int64) {
	return offset / SectorSize * SectorSize, (offset + int64(length) + SectorSize - 1) / SectorSize * SectorSize
}

func (f SectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.KernelFile.ReadAt(buffer, offset)
	if IsBadSector(err) {
		return f.ReadDeviceAt(buffer, offset)
	}
	return count, err
}

func (f SectorFile) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	start, end := alignRange(offset, len(buffer))
	switch {
	case offset < 0:
		return 0, fs.ErrInvalid
	case len(buffer) == 0:
		return 0, nil
	case end-start == int64(len(buffer)):
		return f.ReadDirectAt(buffer, offset)
	}
	sectors := NewAlignedBuffer(int(end - start))
	count, err := f.ReadDirectAt(sectors, start)
	if count = copy(buffer, sectors[min(int(offset-start), count):count]); count == len(buffer) {
		err = nil
	}
	return count, err
}

func (f SectorFile) WriteAt(data []byte, offset int64) (int, error) {
	if kernel, isOS := f.KernelFile.(osFile); isOS && offset >= 0 && len(data) > 0 && kernel.hasUnwrittenExtent(alignRange(offset, len(data))) {
		if err := f.writeWholeSectors(f.ReadAt, data, offset); err != nil {
			return 0, err
		}
		return len(data), nil
	}
	count, err := f.KernelFile.WriteAt(data, offset)
	if !IsBadSector(err) {
		return count, err
	}
	// An EIO with another cause, such as an aborted journal, stands.
	start, end := alignRange(offset, len(data))
	if _, readErr := f.KernelFile.ReadAt(make([]byte, end-start), start); !IsBadSector(readErr) {
		return count, err
	}
	if err := f.writeWholeSectors(f.ReadDirectAt, data, offset); err != nil {
		return count, err
	}
	return len(data), nil
}

// writeWholeSectors completes data to whole sectors through read, and writes them past the page cache.
func (f SectorFile) writeWholeSectors(read func([]byte, int64) (int, error), data []byte, offset int64) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	start, end := alignRange(offset, len(data))
	sectors := NewAlignedBuffer(int(end - start))
	if _, _, err := ReadAroundBadSectors(read, sectors, start); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	copy(sectors[offset-start:], data)
	if err := f.WriteDirectAt(sectors, start); err != nil {
		return err
	}
	if size = max(size, offset+int64(len(data))); size < end {
		return f.Truncate(size)
	}
	return nil
}

// SyncInheritedFile makes durable what ReadDeviceAt then returns of a file that another process wrote. Writes that a
// failed writeback has lost are no error. On the device their range holds its old content. If they had grown the file,
// it holds zeros or bad sectors, and the file may be shorter after the next mount. ReadAt may still return them.
func SyncInheritedFile(file File) error {
	// The first sync may report the failed writeback of the other process.
	if file.Sync() == nil {
		return nil
	}
	return file.Sync()
}

// retriedRangeSize is the size of the parts in which a large read is repeated after a bad sector. Only a part that fails is read sector
// by sector. A bisection would need fewer reads, but more that fail, and each of those can take a device seconds.
const retriedRangeSize = 8 * SectorSize

// ReadAroundBadSectors fills buffer through read, which is a File's ReadAt or ReadDeviceAt. It returns
// the file offset of each bad sector, whose bytes it sets to zero. The count includes those bytes, and
// err is io.EOF or an error other than a bad sector.
func ReadAroundBadSectors(
	read func(buffer []byte, offset int64) (int, error), buffer []byte, offset int64,
) (count int, badOffsets []int64, err error) {
	if count, err = read(buffer, offset); !IsBadSector(err) {
		return count, nil, err
	}
	partSize := int64(SectorSize)
	if len(buffer) > 2*retriedRangeSize {
		partSize = retriedRangeSize
	}
	for count = 0; count < len(buffer); {
		position := offset + int64(count)
		start := position - position%partSize
		part := buffer[count:min(int64(len(buffer)), start+partSize-offset)]
		var length int
		if partSize > SectorSize {
			var partOffsets []int64
			length, partOffsets, err = ReadAroundBadSectors(read, part, position)
			badOffsets = append(badOffsets, partOffsets...)
		} else if length, err = read(part, position); IsBadSector(err) {
			clear(part)
			badOffsets, length, err = append(badOffsets, start), len(part), nil
		}
		if count += length; err != nil {
			return count, badOffsets, err
		}
	}
	return count, badOffsets, nil
}
