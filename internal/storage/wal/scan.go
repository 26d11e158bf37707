package wal

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	// readSectorCount is the size of a read. The buffer stays in the CPU cache while it is validated.
	readSectorCount = 32
	// deviceReadSectorCount is larger, because the device does not read ahead.
	deviceReadSectorCount = 256
)

// sectorReader reads and validates sectors through a reused buffer.
type sectorReader struct {
	// id is the log's ID. If it is 0, the first valid sector that has one supplies it.
	id     uint64
	buffer []byte
}

// newDeviceReader returns a reader for the device that reads at most sectorCount sectors in each call.
func newDeviceReader(id uint64, sectorCount int) *sectorReader {
	return &sectorReader{id: id, buffer: vfs.NewAlignedBuffer(min(sectorCount, deviceReadSectorCount) * vfs.SectorSize)}
}

// readSectors calls visit for each sector in [start, end), which it reads with a file's ReadAt or
// ReadDeviceAt. The sector is nil if it is unreadable, and zeros if it is beyond the end of the file.
func (r *sectorReader) readSectors(
	read func([]byte, int64) (int, error), start, end int, visit func(index int, sector []byte) error,
) error {
	if r.buffer == nil {
		r.buffer = vfs.NewAlignedBuffer(readSectorCount * vfs.SectorSize)
	}
	for index := start; index < end; {
		chunk := r.buffer[:min(convertToBytes(end-index), int64(len(r.buffer)))]
		count, badOffsets, err := vfs.ReadAroundBadSectors(read, chunk, convertToBytes(index))
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		clear(chunk[count:])
		for sector := range slices.Chunk(chunk, vfs.SectorSize) {
			if slices.Contains(badOffsets, convertToBytes(index)) {
				sector = nil
			}
			if err := visit(index, sector); err != nil {
				return err
			}
			index++
		}
	}
	return nil
}

// scannedFrame is what the valid sectors of a file hold of one frame.
type scannedFrame struct {
	frame
	file *scannedFile
	// content is the table followed by the payloads. The table is merged from both of its copies. The bytes of a sector that
	// neither supplies are undefined.
	content []byte
	// dataValid and copyValid have one element per sector.
	dataValid, copyValid []bool
}

// getReadableTableLength returns the length of the table's prefix that either copy supplies.
func (f *scannedFrame) getReadableTableLength() int {
	for i, valid := range f.copyValid {
		if !valid && !f.dataValid[i] {
			return i * f.format.getBodyLength()
		}
	}
	return f.tableLength
}

// hasUnwrittenSector reports whether a sector of the frame still has its earlier content, or part of it.
func (f *scannedFrame) hasUnwrittenSector() bool {
	return countIndexes(f.file.unwritten, f.dataStart, f.getDataEnd())+countIndexes(f.file.torn, f.dataStart, f.getDataEnd()) > 0
}

func (f *scannedFrame) addSector(index int, body []byte) {
	if index < f.copyStart {
		f.dataValid[index-f.dataStart] = true
		copy(f.content[(index-f.dataStart)*len(body):], body)
		return
	}
	index -= f.copyStart
	f.copyValid[index] = true
	if !f.dataValid[index] {
		copy(f.content[index*len(body):f.tableLength], body)
	}
}

// scannedFile is the state of a file after a scan, and after the replay of its frames.
type scannedFile struct {
	logFile
	// prepared is the highest prepared LSN that a valid sector records.
	prepared LSN
	size     int64
	// These are sector indexes in ascending order. Foreign and torn sectors are invalid.
	valid, unwritten, zeroed, invalid, torn, unreadable []int
	foreignCount                                        int
	// lacksLastCopy means that the last retained frame is intact, and that a sector of its copy is unused.
	lacksLastCopy bool
	// hasID means that a valid sector has the log's ID.
	hasID bool
	// buffer holds the content of the frames, until they have all been visited.
	buffer []byte
}

func (f *scannedFile) hasBadSector() bool { return len(f.invalid)+len(f.unreadable) > 0 }

// countBadSectors counts the corrupt and the unreadable sectors in [start, end).
func (f *scannedFile) countBadSectors(start, end int) int {
	return countIndexes(f.invalid, start, end) + countIndexes(f.unreadable, start, end)
}

// countIndexes counts the ascending indexes that are in [start, end).
func countIndexes(indexes []int, start, end int) int {
	first, _ := slices.BinarySearch(indexes, start)
	last, _ := slices.BinarySearch(indexes, end)
	return last - first
}

// hasUnusedSector reports whether one of the sectors from start on, which isValid describes, is neither valid nor bad.
func (f *scannedFile) hasUnusedSector(start int, isValid []bool) bool {
	for offset := range isValid {
		if !isValid[offset] && f.countBadSectors(start+offset, start+offset+1) == 0 {
			return true
		}
	}
	return false
}

// isMostlyUnreadable suggests that the device has failed as a whole.
func (f *scannedFile) isMostlyUnreadable() bool { return len(f.unreadable) > f.name.sectorCount/2 }

// scanFile reads every sector of a file, so that no run of bad sectors can pass for the end of the
// log. It returns the frames in the order of their records. The file exists as storedName.
func (r *sectorReader) scanFile(fs vfs.FS, name, storedName fileName, buffers *bufferPool) (*scannedFile, []*scannedFrame, error) {
	file, err := fs.Open(storedName.getPath())
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, nil, err
	}
	sectorCount := int(min(int64(name.sectorCount), size/vfs.SectorSize))
	collector := frameCollector{
		reader:          r,
		buffers:         buffers,
		file:            &scannedFile{logFile: newLogFile(name), size: size},
		byDescription:   map[frame]*scannedFrame{},
		unclaimedLength: min(name.sectorCount, sectorCount+formatStamped.countSectors(maxFrameLength)) * sectorBodyLength,
	}
	if err := r.readSectors(file.ReadAt, 0, sectorCount, collector.addSector); err != nil {
		return nil, nil, err
	}
	slices.SortStableFunc(collector.frames, func(a, b *scannedFrame) int { return cmp.Compare(a.first, b.first) })
	return collector.file, collector.frames, nil
}

// frameCollector groups a file's valid sectors by frame.
type frameCollector struct {
	reader        *sectorReader
	buffers       *bufferPool
	file          *scannedFile
	frames        []*scannedFrame
	byDescription map[frame]*scannedFrame
	current       *scannedFrame
	// unclaimedLength bounds allocation: the frames of a file are not longer than the file.
	unclaimedLength int
}

func (c *frameCollector) addSector(index int, sector []byte) error {
	header, kind, err := c.reader.classifySector(sector, c.file.name, index)
	switch kind {
	case sectorUnwritten:
		c.file.unwritten = append(c.file.unwritten, index)
	case sectorZeroed:
		c.file.zeroed = append(c.file.zeroed, index)
	case sectorUnreadable:
		c.file.unreadable = append(c.file.unreadable, index)
	case sectorForeign:
		c.file.foreignCount++
		fallthrough
	case sectorCorrupt:
		c.file.invalid = append(c.file.invalid, index)
	}
	if kind == sectorCorrupt && isTorn(sector, c.file.name, index) {
		c.file.torn = append(c.file.torn, index)
	}
	if kind != sectorValid {
		return err
	}
	c.file.valid, c.file.hasID = append(c.file.valid, index), c.file.hasID || getSectorID(sector) != 0
	c.file.prepared = max(c.file.prepared, header.prepared)
	if c.current == nil || c.current.frame != header.frame {
		c.current = c.findOrAddFrame(header.frame)
	}
	if c.current != nil {
		c.current.addSector(index, header.frame.format.extractBody(sector))
	}
	return nil
}

// findOrAddFrame returns nil for a new frame that exceeds the allocation bound.
func (c *frameCollector) findOrAddFrame(description frame) *scannedFrame {
	length := description.tableLength + description.payloadLength
	if found := c.byDescription[description]; found != nil || length > c.unclaimedLength {
		return found
	}
	if c.file.buffer == nil {
		c.file.buffer = c.buffers.takeBuffer(c.unclaimedLength)
	}
	start, dataSectorCount := len(c.file.buffer), description.format.countSectors(length)
	c.file.buffer, c.unclaimedLength = c.file.buffer[:start+length], c.unclaimedLength-length
	isValid := make([]bool, dataSectorCount+description.format.countSectors(description.tableLength))
	added := &scannedFrame{
		frame:     description,
		file:      c.file,
		content:   c.file.buffer[start : start+length : start+length],
		dataValid: isValid[:dataSectorCount:dataSectorCount],
		copyValid: isValid[dataSectorCount:],
	}
	c.byDescription[description] = added
	c.frames = append(c.frames, added)
	return added
}
