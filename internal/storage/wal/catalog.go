package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	catalogPath    = directory + "/catalog"
	catalogVersion = 1
	// maxCatalogLength is the length of one copy of a catalog with over 1,000 files, which no log has.
	maxCatalogLength = 4 * vfs.SectorSize
	// maxID is the largest ID, which has 24 bits in a sector's header.
	maxID = 1<<24 - 1
)

// catalog lists the files that the log must have. A file is listed before it receives a record or replaces
// one, and is unlisted before it is removed, so a listed file that is missing was removed by someone else.
type catalog struct {
	id             uint64
	lastFileNumber uint64
	prepared       LSN
	// accepted is the end of the log at the last Open that accepted a loss.
	accepted LSN
	// files is the side file and the segments, spares included.
	files []fileName
	// frameSectorCounts holds, by file number, the sector count of a segment's prepared frames.
	frameSectorCounts map[uint64]int
	// retired is the files that the log no longer needs, and that may still exist, as getRetiredName names them.
	retired []fileName
}

// getRetiredName returns a name that the retirement of a file does not change.
func (n fileName) getRetiredName() fileName {
	return fileName{kind: kindSegment, number: n.number, sectorCount: n.sectorCount}
}

func (c *catalog) encode() (data []byte) {
	values := []uint64{catalogVersion, c.id, c.lastFileNumber, uint64(c.prepared), uint64(c.accepted), uint64(len(c.files))}
	for _, name := range slices.Concat(c.files, c.retired) {
		count := c.frameSectorCounts[name.number]
		if name.kind == kindSide {
			count = name.recordCount
		}
		values = append(values, name.number, uint64(name.sectorCount), uint64(name.cut), uint64(count))
	}
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

func decodeCatalog(data []byte) (*catalog, error) {
	const headerCount, fieldCount = 6, 4
	var values []uint64
	for len(data) > 0 {
		value, length := binary.Uvarint(data)
		if length <= 0 || value >= maxOrdinal {
			return nil, fmt.Errorf("%s: value %d is invalid", catalogPath, len(values))
		}
		values, data = append(values, value), data[length:]
	}
	if len(values) > 0 && values[0] != catalogVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", catalogPath, values[0], catalogVersion)
	}
	if len(values) < headerCount || (len(values)-headerCount)%fieldCount != 0 || values[1] == 0 || values[1] > maxID {
		return nil, fmt.Errorf("%s has an invalid length or ID", catalogPath)
	}
	c := &catalog{id: values[1], lastFileNumber: values[2], prepared: LSN(values[3]), accepted: LSN(values[4])}
	c.frameSectorCounts = map[uint64]int{}
	for fields := range slices.Chunk(values[headerCount:], fieldCount) {
		name := fileName{kind: kindSegment, number: fields[0], sectorCount: int(fields[1])}
		if fields[2] > 0 {
			name.kind, name.cut, name.recordCount = kindSide, LSN(fields[2]), int(fields[3])
		} else {
			c.frameSectorCounts[name.number] = int(fields[3])
		}
		if uint64(len(c.files)) < values[5] {
			c.files = append(c.files, name)
		} else {
			c.retired = append(c.retired, name)
		}
	}
	return c, nil
}

// hasCatalog is false after deferUpgrade.
func (l *Log) hasCatalog() bool { return l.id != 0 }

// publishFile lists a file that is complete under its temporary name, and durably gives it its name. Open
// finishes what a crash interrupts. It requires l.allocationMutex.
func (l *Log) publishFile(name fileName) error {
	temporary := name.makeTemporary(l.id)
	err := l.storeCatalog(name)
	if err == nil {
		err = l.fs.Rename(temporary.getPath(), name.getPath())
	}
	if err != nil {
		// The stored catalog may list the file.
		l.obsolete = append(l.obsolete, temporary)
		return err
	}
	// The file is listed under either name, so only a failure of the device matters.
	if err := l.fs.SyncDirectory(directory); errors.Is(err, syscall.EIO) || !l.hasCatalog() {
		return err
	}
	return nil
}

// storeCatalog durably lists the log's files and added, where a side file replaces the current one. It
// requires l.allocationMutex.
func (l *Log) storeCatalog(added ...fileName) error {
	// The names of the added files must be durable first, and so must the removal of unlisted files.
	if err := l.runInDirectory(func() error { return l.fs.SyncDirectory(directory) }); err != nil || !l.hasCatalog() {
		return err
	}
	l.mutex.Lock()
	stored := catalog{id: l.id, lastFileNumber: l.lastFileNumber, prepared: l.prepared, accepted: l.accepted}
	retired := slices.Concat(l.free, l.obsolete)
	if l.side != nil && len(selectFiles(added, kindSide)) > 0 {
		retired = append(retired, l.side.name)
	} else if l.side != nil {
		stored.files = append(stored.files, l.side.name)
	}
	stored.frameSectorCounts = make(map[uint64]int, len(l.segments))
	for _, segment := range l.segments {
		stored.frameSectorCounts[segment.name.number] = segment.gap.start
		stored.files = append(stored.files, segment.name)
	}
	stored.files = slices.Concat(stored.files, l.spares, added)
	l.mutex.Unlock()
	for _, name := range retired {
		stored.retired = append(stored.retired, name.getRetiredName())
	}
	l.catalogData = stored.encode()
	err := vfs.OverwriteMirrored(l.fs, catalogPath, l.catalogData, l.catalogLayout)
	if l.catalogInfo = (vfs.FileInfo{}); err == nil {
		l.catalogInfo, _ = l.fs.Stat(catalogPath) // After a failure, RestoreCatalogAndSpares stores the catalog again.
	}
	return err
}

// SeparateCatalogCopies gives the catalog the layout vfs.MirrorSeparated, which later runs keep. After an error the
// next change of the catalog does so.
func (l *Log) SeparateCatalogCopies() error {
	l.allocationMutex.Lock()
	defer l.allocationMutex.Unlock()
	if l.catalogLayout == vfs.MirrorSeparated {
		return nil
	}
	l.catalogLayout = vfs.MirrorSeparated
	return l.storeCatalog()
}

// retireFiles stores the catalog, and then removes the obsolete files and renames the free ones. It
// requires l.allocationMutex.
func (l *Log) retireFiles() error {
	if err := l.storeCatalog(); err != nil {
		return err
	}
	if err := removeFiles(l.fs, l.obsolete); err != nil {
		return err
	}
	l.obsolete = nil
	for i, name := range l.free {
		if free := name.replaceKind(kindFree); name != free {
			if err := l.fs.Rename(name.getPath(), free.getPath()); err != nil && !errors.Is(err, iofs.ErrNotExist) {
				return err
			}
			l.free[i] = free
		}
	}
	return nil
}

// finishRetirement repeats a retireFiles that has failed or is due. It requires l.allocationMutex.
func (l *Log) finishRetirement() error {
	if len(l.obsolete) == 0 && len(selectFiles(l.free, kindFree)) == len(l.free) {
		return nil
	}
	return l.retireFiles()
}
