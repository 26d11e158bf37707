package vfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"
)

// ErrCorrupt means that neither copy in a mirrored file is valid.
var ErrCorrupt = errors.New("both copies are corrupt")

const (
	mirrorVersion    = 1
	mirrorHeaderSize = 24
)

// MirrorLayout is the length of the gap of zeros between the two copies in a mirrored file. A gap has an odd number
// of sectors, so the file's size shows its layout.
type MirrorLayout int64

// Mirror layouts.
const (
	MirrorAdjacent MirrorLayout = 0
	// MirrorSeparated survives a run of 16 bad sectors.
	MirrorSeparated MirrorLayout = 15 * SectorSize
)

// ParseMirrorSize returns the layout of a mirrored file of size bytes, and the length of each copy.
func ParseMirrorSize(size int64) (layout MirrorLayout, copyLength int64) {
	if size > int64(MirrorSeparated) && size%(2*SectorSize) == SectorSize {
		layout = MirrorSeparated
	}
	return layout, (size - int64(layout)) / 2
}

type mirrorCopy struct {
	layout   MirrorLayout
	sequence uint64
	data     []byte
	// damage is why the copy holds no value, or nil.
	damage error
}

// WriteMirrored durably stores a small value twice in one file, so that it survives any one bad
// sector. It has the cost and the crash behaviour of WriteAtomic.
func WriteMirrored(fileSystem FS, name string, data []byte) error {
	return replaceMirrored(fileSystem, name, data, MirrorAdjacent)
}

func replaceMirrored(fileSystem FS, name string, data []byte, layout MirrorLayout) error {
	previous, _, err := readNewestCopy(fileSystem, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrCorrupt) {
		return err
	}
	isNew := errors.Is(err, fs.ErrNotExist)
	encoded := encodeMirrorCopy(name, mirrorCopy{sequence: previous.sequence + 1, data: data})
	err = WriteAtomic(fileSystem, name, slices.Concat(encoded, make([]byte, layout), encoded))
	if !IsFull(err) || isNew {
		return err
	}
	overwriteErr := overwriteCopies(fileSystem, name, encoded)
	if overwriteErr == nil {
		return fileSystem.SyncDirectory(path.Dir(name))
	}
	return errors.Join(err, overwriteErr)
}

// OverwriteMirrored is WriteMirrored for a file whose name is durable. If the file is intact and keeps its
// size, it overwrites one copy after the other, which changes no metadata. On a full disk the file keeps its layout.
func OverwriteMirrored(fileSystem FS, name string, data []byte, layout MirrorLayout) error {
	previous, degraded, err := readNewestCopy(fileSystem, name)
	if err != nil || degraded || previous.layout != layout || countCopySectors(previous.data) != countCopySectors(data) {
		return replaceMirrored(fileSystem, name, data, layout)
	}
	return overwriteCopies(fileSystem, name, encodeMirrorCopy(name, mirrorCopy{sequence: previous.sequence + 1, data: data}))
}

// overwriteCopies stores encoded in both copies of a file of that size, which needs no disk space. It starts
// with the copy that does not hold the value, so a crash leaves the old or the new value.
func overwriteCopies(fileSystem FS, name string, encoded []byte) (err error) {
	file, err := fileSystem.Open(name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	length := int64(len(encoded))
	size, err := file.Size()
	if _, copyLength := ParseMirrorSize(size); err != nil || copyLength != length || size%SectorSize != 0 {
		return errors.Join(err, syscall.ENOSPC)
	}
	first, second, err := readMirrorCopies(file, name, size)
	if err != nil {
		return err
	}
	offsets := []int64{0, size - length}
	if second.sequence < first.sequence {
		slices.Reverse(offsets)
	}
	for _, offset := range offsets {
		if _, err := file.WriteAt(encoded, offset); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// ReadMirrored reads the value that WriteMirrored stored from the device, and writes nothing. If degraded is
// set, only one copy holds the value and the caller should write it again. The error matches fs.ErrNotExist if
// no value was stored, and ErrCorrupt if both copies are invalid or on bad sectors. Any other error, such as
// EACCES, EMFILE or a newer format, says nothing about the value.
func ReadMirrored(fileSystem FS, name string) (data []byte, degraded bool, err error) {
	newest, degraded, err := readNewestCopy(fileSystem, name)
	return newest.data, degraded, err
}

func readNewestCopy(fileSystem FS, name string) (newest mirrorCopy, degraded bool, err error) {
	file, err := fileSystem.Open(name)
	if err != nil {
		return mirrorCopy{}, false, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return mirrorCopy{}, false, err
	}
	first, second, err := readMirrorCopies(file, name, size)
	switch {
	case err != nil:
		return mirrorCopy{}, false, err
	case first.damage != nil && second.damage != nil:
		return mirrorCopy{}, false, fmt.Errorf("read %s: %w: %w; %w", name, ErrCorrupt, first.damage, second.damage)
	case first.damage != nil || second.sequence > first.sequence:
		return second, true, nil
	}
	return first, second.damage != nil || second.sequence < first.sequence, nil
}

func countCopySectors(data []byte) int {
	return (mirrorHeaderSize + len(data) + SectorSize - 1) / SectorSize
}

func encodeMirrorCopy(name string, value mirrorCopy) []byte {
	encoded := make([]byte, countCopySectors(value.data)*SectorSize)
	binary.LittleEndian.PutUint32(encoded[8:], mirrorVersion)
	binary.LittleEndian.PutUint32(encoded[12:], uint32(len(value.data)))
	binary.LittleEndian.PutUint64(encoded[16:], value.sequence)
	copy(encoded[mirrorHeaderSize:], value.data)
	binary.LittleEndian.PutUint64(encoded, computeMirrorChecksum(name, encoded))
	return encoded
}

// readMirrorCopies reads both copies in a file of size bytes. A damaged copy is no error.
func readMirrorCopies(file File, name string, size int64) (first, second mirrorCopy, err error) {
	layout, length := ParseMirrorSize(size)
	if first, err = readMirrorCopy(file, name, 0, length); err == nil {
		second, err = readMirrorCopy(file, name, length+int64(layout), length)
	}
	first.layout, second.layout = layout, layout
	return first, second, err
}

func readMirrorCopy(file File, name string, offset, length int64) (mirrorCopy, error) {
	encoded, err := readRange(file.ReadDeviceAt, offset, length)
	switch {
	case IsBadSector(err):
		return mirrorCopy{damage: err}, nil
	case err != nil:
		return mirrorCopy{}, err
	}
	return decodeMirrorCopy(name, encoded, offset)
}

func decodeMirrorCopy(name string, encoded []byte, offset int64) (mirrorCopy, error) {
	length := int64(len(encoded))
	if length < mirrorHeaderSize || binary.LittleEndian.Uint64(encoded) != computeMirrorChecksum(name, encoded) {
		return mirrorCopy{damage: fmt.Errorf("checksum mismatch in the copy at offset %d", offset)}, nil
	}
	version, dataLength := binary.LittleEndian.Uint32(encoded[8:]), int64(binary.LittleEndian.Uint32(encoded[12:]))
	if version != mirrorVersion || dataLength > length-mirrorHeaderSize {
		return mirrorCopy{}, fmt.Errorf("read %s: unsupported version %d or length %d at offset %d", name, version, dataLength, offset)
	}
	return mirrorCopy{sequence: binary.LittleEndian.Uint64(encoded[16:]), data: encoded[mirrorHeaderSize:][:dataLength]}, nil
}

// computeMirrorChecksum is seeded with the name, so a valid sector of another file does not match.
func computeMirrorChecksum(name string, encoded []byte) uint64 {
	return xxh3.HashSeed(encoded[8:], xxh3.HashString(path.Clean(name)))
}
