package consensus

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

var (
	errNoHeader    = errors.New("no valid file header")
	errForeignFile = errors.New("the file belongs to another data directory than " + stateFileName)
)

// isFileLost reports whether err shows that a frame file holds nothing that its member could use.
func isFileLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errNoHeader) || errors.Is(err, errForeignFile)
}

// scanWindowSize is the minimum size of a read, because the device does not read ahead.
const scanWindowSize = 1 << 20

// readMode tells a scan how far it may trust the page cache.
type readMode uint8

const (
	// readCached is for a file that was synced before it got its name.
	readCached readMode = iota
	// readDurable is readDevice after a sync, so it ignores what a failed sync has left only in the page cache.
	readDurable
	// readDevice checks both copies of every frame on the device.
	readDevice
)

// scanResult describes a frame file on disk. Its header covers the newest frame known to have existed.
type scanResult struct {
	frameFile
	// readableCount counts the frames before the first that has no valid copy.
	readableCount uint64
	// validCopyCount counts the valid copies of frames that the scan examined.
	validCopyCount uint64
	// hasInvalidCopy is set if a header, or a copy of a frame that the scan examined, is invalid.
	hasInvalidCopy bool
	// isEndUncertain is set if an invalid header may have counted frames that are invalid or cut off.
	isEndUncertain bool
}

func (r scanResult) isDamaged() bool { return r.readableCount < r.header.FrameCount }

// frameScanner reads one frame file.
type frameScanner struct {
	scanResult
	mode     readMode
	file     vfs.File
	fileSize int64
	// window holds the file's content from windowOffset on, and badOffsets the bad sectors in it.
	window       []byte
	windowOffset int64
	badOffsets   []int64
}

// openFrameFile reads the header of the file name, which must belong to diskID. The caller closes the file.
// With errForeignFile, the result has the header.
func openFrameFile(fileSystem vfs.FS, name string, diskID uint64, mode readMode) (s *frameScanner, err error) {
	s = &frameScanner{scanResult: scanResult{frameFile: frameFile{name: name, size: firstFrameOffset}}, mode: mode}
	if s.file, err = fileSystem.Open(name); err != nil {
		return s, err
	}
	if mode == readDurable {
		err = vfs.SyncInheritedFile(s.file)
	}
	if err == nil {
		s.fileSize, err = s.file.Size()
	}
	if err == nil {
		err = s.readHeader()
	}
	if err == nil && s.header.DiskID != 0 && s.header.DiskID != diskID {
		err = errForeignFile
	}
	if err != nil {
		s.file.Close()
		return s, fmt.Errorf("read %s: %w", name, err)
	}
	return s, nil
}

// readRange returns length bytes at offset, which are valid until the next call. They are nil if the range has a
// bad sector or exceeds the file.
func (s *frameScanner) readRange(offset, length int64) ([]byte, error) {
	end := offset + length
	if end > s.fileSize {
		return nil, nil
	}
	if offset < s.windowOffset || end > s.getWindowEnd() {
		if err := s.readWindow(offset, min(max(length, scanWindowSize), s.fileSize-offset)); err != nil {
			return nil, err
		}
	}
	if end > s.getWindowEnd() || slices.ContainsFunc(s.badOffsets, func(bad int64) bool { return offset <= bad && bad < end }) {
		return nil, nil
	}
	return s.window[offset-s.windowOffset:][:length], nil
}

func (s *frameScanner) getWindowEnd() int64 { return s.windowOffset + int64(len(s.window)) }

func (s *frameScanner) readWindow(offset, length int64) error {
	read := s.file.ReadAt
	if s.mode != readCached {
		read = s.file.ReadDeviceAt
	}
	if int64(cap(s.window)) < length {
		s.window = vfs.NewAlignedBuffer(int(length))
	}
	count, badOffsets, err := vfs.ReadAroundBadSectors(read, s.window[:length], offset)
	s.window, s.windowOffset, s.badOffsets = s.window[:count], offset, badOffsets
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// readHeader keeps the valid header that counts more frames.
func (s *frameScanner) readHeader() error {
	for offset := int64(0); offset < firstFrameOffset; offset += vfs.SectorSize {
		sector, err := s.readRange(offset, vfs.SectorSize)
		if err != nil {
			return err
		}
		var header fileHeader
		seed := getHeaderSeed(s.name, offset)
		// Every version starts with commonHeader, and the bytes after a header of version 1 are zeros.
		if sector == nil || !decodeChecked(sector, seed, &header) && !decodeChecked(sector, seed, &header.commonHeader) {
			s.hasInvalidCopy = true
		} else if s.header.Version == 0 || header.FrameCount > s.header.FrameCount {
			s.header = header
		}
	}
	switch {
	case s.header.Version == 0:
		return errNoHeader
	case s.header.Version > formatVersion:
		return fmt.Errorf("format version is %d, expected 1 to %d", s.header.Version, formatVersion)
	}
	return nil
}

// scanFrames calls visit with the payload of each frame before the first that has no valid copy. A payload is
// valid only during that call.
func (s *frameScanner) scanFrames(visit func(payload []byte) error) error {
	hasInvalidHeader, countedEnd := s.hasInvalidCopy, s.size
	for offset := s.size; offset < s.fileSize; {
		sector, err := s.readRange(offset, vfs.SectorSize)
		if err != nil {
			return fmt.Errorf("read %s: %w", s.name, err)
		}
		var frame frameHeader
		if sector == nil || !decodeChecked(sector, s.header.Salt+uint64(offset), &frame) || frame.Length > uint64(s.fileSize-offset) {
			offset, s.hasInvalidCopy = offset+vfs.SectorSize, true
			continue
		}
		if frame.Sequence > s.readableCount || s.mode != readCached {
			if err := s.scanPayload(offset, frame, visit); err != nil {
				return fmt.Errorf("read frame %d of %s: %w", frame.Sequence, s.name, err)
			}
		}
		offset += getFrameSize(frame.Length)
		if frame.Sequence <= s.readableCount {
			s.size = offset
		}
		if frame.Sequence <= s.header.FrameCount {
			countedEnd = offset
		}
	}
	s.isEndUncertain = hasInvalidHeader && (countedEnd < s.fileSize || s.fileSize < firstFrameOffset)
	return nil
}

func (s *frameScanner) scanPayload(offset int64, frame frameHeader, visit func([]byte) error) error {
	content, err := s.readRange(offset, getFrameSize(frame.Length))
	if err != nil {
		return err
	}
	if content == nil || xxh3.Hash(content[frameHeaderSize:][:frame.Length]) != frame.PayloadChecksum {
		s.hasInvalidCopy = true
		return nil
	}
	s.validCopyCount++
	if frame.Sequence > s.header.FrameCount {
		s.header.FrameCount, s.header.Last = frame.Sequence, frame.Last
	}
	if frame.Sequence != s.readableCount+1 {
		return nil
	}
	s.readableCount++
	return visit(content[frameHeaderSize:][:frame.Length])
}

// verifyFrameFile reports whether the device holds both copies of everything in the file name.
func verifyFrameFile(fileSystem vfs.FS, name string, diskID uint64) (bool, error) {
	scanner, err := openFrameFile(fileSystem, name, diskID, readDevice)
	if isFileLost(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer scanner.file.Close()
	err = scanner.scanFrames(func([]byte) error { return nil })
	// A start removes an invalid second copy of the last frame with the torn tail, so only the count shows its absence.
	return !scanner.hasInvalidCopy && !scanner.isDamaged() && scanner.validCopyCount == 2*scanner.readableCount, err
}
