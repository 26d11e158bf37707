package consensus

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"path"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	formatVersion    = 2
	checksumSize     = 8
	frameHeaderSize  = 48
	copyCount        = 2
	firstFrameOffset = copyCount * vfs.SectorSize
	// maxUnsyncedSize bounds what a new file leaves to one sync, during which the log's syncs may wait.
	maxUnsyncedSize = 16 << 20
)

// commonHeader is the whole file header of format version 1.
type commonHeader struct {
	Version uint64
	// Salt keeps the frames of another file, and bytes inside a payload, from being valid frames.
	Salt uint64
	// Base is the position of a snapshot, or the position that precedes the first entry of a log.
	Base position
	// FrameCount frames were durable before this header was written, and the log then ended at Last.
	FrameCount uint64
	Last       position
}

type fileHeader struct {
	commonHeader
	// DiskID is that of the state file that this file belongs to. It is 0 in format version 1.
	DiskID uint64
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

// frameWriter atomically replaces a frame file. It holds one frame in memory.
type frameWriter struct {
	frameFile
	fileSystem vfs.FS
	file       vfs.File
	buffer     []byte
	syncedSize int64
}

// createFrameFile starts a replacement of the file name. The caller ends it with commit or abort.
func createFrameFile(fileSystem vfs.FS, name string, diskID uint64, base, last position) (*frameWriter, error) {
	w := &frameWriter{fileSystem: fileSystem, frameFile: frameFile{name: name, size: firstFrameOffset, header: fileHeader{
		commonHeader{Version: formatVersion, Salt: rand.Uint64(), Base: base, Last: last}, diskID,
	}}}
	var err error
	w.file, err = fileSystem.Create(w.getTemporaryName())
	return w, err
}

func (w *frameWriter) getTemporaryName() string { return w.name + ".tmp" }

func (w *frameWriter) writeFrame(payload []byte) error {
	offset := w.size
	w.buffer = w.encodeFrame(w.buffer[:0], w.header.Last, payload)
	if _, err := w.file.WriteAt(w.buffer, offset); err != nil || w.size-w.syncedSize < maxUnsyncedSize {
		return err
	}
	w.syncedSize = w.size
	return w.file.Sync()
}

// commit makes the new file durable under its name.
func (w *frameWriter) commit() error {
	_, err := w.file.WriteAt(append(w.encodeHeader(0), w.encodeHeader(vfs.SectorSize)...), 0)
	if err == nil {
		err = w.file.Sync()
	}
	if err == nil {
		err = w.fileSystem.Rename(w.getTemporaryName(), w.name)
	}
	if err != nil {
		w.abort()
		return err
	}
	return errors.Join(w.file.Close(), w.fileSystem.SyncDirectory(path.Dir(w.name)))
}

// abort frees the new file's disk space. The next replacement truncates a file that it cannot remove.
func (w *frameWriter) abort() {
	_ = w.file.Close()
	_ = w.fileSystem.Remove(w.getTemporaryName())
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
	encodeChecked(sector, getHeaderSeed(f.name, offset), f.header)
	return sector
}

func getHeaderSeed(name string, offset int64) uint64 { return xxh3.HashString(name) + uint64(offset) }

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

// encodeChecked stores a checksum and the fixed-size struct value at the start of target.
func encodeChecked(target []byte, seed uint64, value any) {
	length, _ := binary.Encode(target[checksumSize:], binary.LittleEndian, value) // target has at least one sector
	binary.LittleEndian.PutUint64(target, xxh3.HashSeed(target[checksumSize:][:length], seed))
}

// decodeChecked reports whether sector starts with what encodeChecked stored for a value of this type.
func decodeChecked(sector []byte, seed uint64, value any) bool {
	length, err := binary.Decode(sector[checksumSize:], binary.LittleEndian, value)
	return err == nil && binary.LittleEndian.Uint64(sector) == xxh3.HashSeed(sector[checksumSize:][:length], seed)
}
