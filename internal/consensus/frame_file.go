package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/vfs"
)

const (
	formatVersion    = 1
	checksumSize     = 8
	frameHeaderSize  = 48
	copyCount        = 2
	firstFrameOffset = copyCount * vfs.SectorSize
)

var errNoHeader = errors.New("no valid file header")

type fileHeader struct {
	Version uint64
	// Salt keeps the frames of another file, and bytes inside a payload, from being valid frames.
	Salt uint64
	// Base is the position of a snapshot, or the position that precedes the first entry of a log.
	Base position
	// FrameCount frames were durable before this header was written, and the log then ended at Last.
	FrameCount uint64
	Last       position
}

type frameHeader struct {
	Sequence        uint64
	Last            position
	Length          uint64
	PayloadChecksum uint64
}

// frameFile is the state of a frame file that its writer needs.
type frameFile struct {
	name   string
	header fileHeader
	// size is the offset of the next frame.
	size int64
}

// scanResult describes a frame file on disk. Its header covers the newest frame known to have existed.
type scanResult struct {
	frameFile
	// payloads holds the frames from the first up to the first that has no valid copy.
	payloads [][]byte
	// isEndUncertain is set if the file ends with invalid data that an invalid header may have counted.
	isEndUncertain bool
}

func (r scanResult) isDamaged() bool { return uint64(len(r.payloads)) < r.header.FrameCount }

// writeFrameFile atomically replaces a file with one frame for each payload.
func writeFrameFile(fileSystem vfs.FS, name string, base, last position, payloads [][]byte) (frameFile, error) {
	f := frameFile{
		name: name, header: fileHeader{Version: formatVersion, Salt: rand.Uint64(), Base: base, Last: last}, size: firstFrameOffset,
	}
	capacity := f.size
	for _, payload := range payloads {
		capacity += copyCount * getFrameSize(uint64(len(payload)))
	}
	content := make([]byte, firstFrameOffset, capacity)
	for _, payload := range payloads {
		content = f.encodeFrame(content, last, payload)
	}
	for offset := int64(0); offset < firstFrameOffset; offset += vfs.SectorSize {
		copy(content[offset:], f.encodeHeader(offset))
	}
	return f, vfs.WriteAtomic(fileSystem, name, content)
}

// appendFrame makes payload durable with one sync.
func (f *frameFile) appendFrame(file vfs.File, last position, payload []byte) error {
	offset := f.size
	if _, err := file.WriteAt(f.encodeFrame(nil, last, payload), offset); err != nil {
		return err
	}
	return f.syncAndRecordEnd(file)
}

// syncAndRecordEnd syncs the frames, then counts them in a header. The headers are written alternately,
// so the one that is not being written is durable.
func (f *frameFile) syncAndRecordEnd(file vfs.File) error {
	if err := file.Sync(); err != nil {
		return err
	}
	offset := int64(f.header.FrameCount%copyCount) * vfs.SectorSize
	_, err := file.WriteAt(f.encodeHeader(offset), offset)
	return err
}

func (f *frameFile) encodeHeader(offset int64) []byte {
	sector := make([]byte, vfs.SectorSize)
	encodeChecked(sector, xxh3.HashString(f.name)+uint64(offset), f.header)
	return sector
}

// encodeFrame appends both copies of the next frame to buffer.
func (f *frameFile) encodeFrame(buffer []byte, last position, payload []byte) []byte {
	f.header.FrameCount++
	f.header.Last = last
	header := frameHeader{Sequence: f.header.FrameCount, Last: last, Length: uint64(len(payload)), PayloadChecksum: xxh3.Hash(payload)}
	frameSize := getFrameSize(header.Length)
	start := int64(len(buffer))
	buffer = append(buffer, make([]byte, copyCount*frameSize)...)
	for ; start < int64(len(buffer)); start += frameSize {
		encodeChecked(buffer[start:], f.header.Salt+uint64(f.size), header)
		copy(buffer[start+frameHeaderSize:], payload)
		f.size += frameSize
	}
	return buffer
}

func getFrameSize(payloadLength uint64) int64 {
	return int64(frameHeaderSize+payloadLength+vfs.SectorSize-1) / vfs.SectorSize * vfs.SectorSize
}

// scanFrameFile reads a frame file. A sector that cannot be read counts as invalid. The error matches
// fs.ErrNotExist or errNoHeader if the file's extent is unknown.
func scanFrameFile(fileSystem vfs.FS, name string) (scanResult, error) {
	file, err := fileSystem.Open(name)
	if err != nil {
		return scanResult{}, err
	}
	defer file.Close()
	fileSize, err := file.Size()
	if err != nil {
		return scanResult{}, err
	}
	result := scanResult{frameFile: frameFile{name: name, size: firstFrameOffset}}
	var hasInvalidHeader bool
	if result.header, hasInvalidHeader, err = readFileHeader(file, name); err != nil {
		return scanResult{}, fmt.Errorf("read %s: %w", name, err)
	}
	countedEnd := result.size
	for offset := result.size; offset < fileSize; {
		var frame frameHeader
		if !readChecked(file, offset, result.header.Salt+uint64(offset), &frame) || frame.Length > uint64(fileSize-offset) {
			offset += vfs.SectorSize
			continue
		}
		expectedSequence := uint64(len(result.payloads)) + 1
		if frame.Sequence >= expectedSequence {
			payload := make([]byte, frame.Length)
			_, err := io.ReadFull(io.NewSectionReader(file, offset+frameHeaderSize, fileSize), payload)
			isValid := err == nil && xxh3.Hash(payload) == frame.PayloadChecksum
			if isValid && frame.Sequence == expectedSequence {
				result.payloads = append(result.payloads, payload)
			}
			if isValid && frame.Sequence > result.header.FrameCount {
				result.header.FrameCount, result.header.Last = frame.Sequence, frame.Last
			}
		}
		offset += getFrameSize(frame.Length)
		if frame.Sequence <= uint64(len(result.payloads)) {
			result.size = offset
		}
		if frame.Sequence <= result.header.FrameCount {
			countedEnd = offset
		}
	}
	result.isEndUncertain = hasInvalidHeader && countedEnd < fileSize
	return result, nil
}

func readFileHeader(file io.ReaderAt, name string) (newest fileHeader, hasInvalid bool, err error) {
	for offset := int64(0); offset < firstFrameOffset; offset += vfs.SectorSize {
		var header fileHeader
		if !readChecked(file, offset, xxh3.HashString(name)+uint64(offset), &header) {
			hasInvalid = true
		} else if header.FrameCount >= newest.FrameCount {
			newest = header
		}
	}
	switch newest.Version {
	case 0:
		return fileHeader{}, true, errNoHeader
	case formatVersion:
		return newest, hasInvalid, nil
	}
	return fileHeader{}, hasInvalid, fmt.Errorf("format version is %d, expected %d", newest.Version, formatVersion)
}

// encodeChecked stores a checksum and the fixed-size struct value at the start of target.
func encodeChecked(target []byte, seed uint64, value any) {
	length, _ := binary.Encode(target[checksumSize:], binary.LittleEndian, value) // target has at least one sector
	binary.LittleEndian.PutUint64(target, xxh3.HashSeed(target[checksumSize:][:length], seed))
}

// readChecked reports whether it could read into value what encodeChecked stored.
func readChecked(file io.ReaderAt, offset int64, seed uint64, value any) bool {
	encoded := make([]byte, checksumSize+binary.Size(value))
	if length, _ := file.ReadAt(encoded, offset); length < len(encoded) {
		return false
	}
	_, err := binary.Decode(encoded[checksumSize:], binary.LittleEndian, value)
	return err == nil && binary.LittleEndian.Uint64(encoded) == xxh3.HashSeed(encoded[checksumSize:], seed)
}
