package wal

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Another program may delete or replace a file of the open log. A descriptor keeps working after that, so a sync proves
// a record durable only if the segment's name still leads to the synced file afterwards.

// restoreSegmentName copies segment from its descriptor to its name, if that name has another file or none. It belongs to
// the caller of Sync, and segment has a record that is not prepared, so no Reclaim releases it.
func (l *Log) restoreSegmentName(segment *activeSegment) error {
	path := segment.name.getPath()
	info, err := l.fs.Stat(path)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	l.mutex.Lock()
	isReplaced, copyName := info.Inode != segment.inode, segment.name
	if isReplaced {
		copyName.number = l.takeFileNumber() // Open takes the temporary file of a listed number to be complete.
	}
	l.mutex.Unlock()
	if !isReplaced {
		return nil
	}
	err = l.writeTemporaryFile(copyName, l.createFile, func(target vfs.File) error {
		return copySectors(target, segment.file, segment.name.sectorCount)
	})
	if err != nil {
		return err
	}
	temporary := copyName.makeTemporary(l.id).getPath()
	if err = l.switchToCopy(segment, temporary); err != nil {
		_ = l.fs.Remove(temporary) // The next Open repeats a removal that fails.
	}
	return err
}

// copySectors writes zeros for the sectors that source cannot supply.
func copySectors(target, source vfs.File, sectorCount int) error {
	buffer := vfs.NewAlignedBuffer(backgroundWriteSize)[:0]
	return newDeviceReader(0, sectorCount).readSectors(source.ReadDeviceAt, 0, sectorCount, func(index int, sector []byte) (err error) {
		if sector == nil {
			sector = make([]byte, vfs.SectorSize)
		}
		if buffer = append(buffer, sector...); len(buffer) == backgroundWriteSize || index == sectorCount-1 {
			_, err = target.WriteAt(buffer, convertToBytes(index+1)-int64(len(buffer)))
			buffer = buffer[:0]
		}
		return err
	})
}

// switchToCopy durably gives the file temporary the name of segment, and only then makes it the segment's file.
func (l *Log) switchToCopy(segment *activeSegment, temporary string) error {
	info, err := l.fs.Stat(temporary)
	if err != nil {
		return err
	}
	file, err := l.fs.Open(temporary)
	if err != nil {
		return err
	}
	if err = l.fs.Rename(temporary, segment.name.getPath()); err == nil {
		err = l.fs.SyncDirectory(directory)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.mutex.Lock()
	former := segment.file
	segment.file, segment.inode = vfs.UseDirectWrites(file), info.Inode
	l.mutex.Unlock()
	return former.Close()
}

// checkInode fails if another file has taken the name of used. That copy may be older, or not durable, so it is never
// reused. It requires l.reclaimMutex.
func (l *Log) checkInode(used *logFile) error {
	info, err := l.fs.Stat(used.name.getPath())
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if used.inode == 0 {
		used.inode = info.Inode
	}
	if used.inode != info.Inode {
		used.damaged = true
		return fmt.Errorf("%s was replaced by another file", used.name.getPath())
	}
	return nil
}

// RestoreCatalogAndSpares drops the spares that were deleted or truncated, which Preallocate then replaces, and stores a
// catalog again that another program has changed. It returns nil at once while another call changes the catalog.
// An error that matches ErrNoSpace is not permanent.
func (l *Log) RestoreCatalogAndSpares() error {
	if !l.allocationMutex.TryLock() {
		return nil
	}
	defer l.allocationMutex.Unlock()
	if l.pendingRepair != nil {
		return nil
	}
	l.mutex.Lock()
	spares := slices.Clone(l.spares)
	l.mutex.Unlock()
	for _, name := range spares {
		if info, err := l.fs.Stat(name.getPath()); errors.Is(err, iofs.ErrNotExist) || err == nil && checkSize(name, info.Size) != nil {
			l.dropSpare(name)
		}
	}
	info, err := l.fs.Stat(catalogPath)
	if l.hasCatalog() && (errors.Is(err, iofs.ErrNotExist) || err == nil && (info != l.catalogInfo || l.isCatalogOverwritten())) {
		if err := l.retireFiles(); err != nil {
			return l.classifyError(fmt.Errorf("store %s: %w", catalogPath, err))
		}
	}
	return nil
}

// isCatalogOverwritten requires l.allocationMutex.
func (l *Log) isCatalogOverwritten() bool {
	data, _, err := vfs.ReadMirrored(l.fs, catalogPath)
	return errors.Is(err, vfs.ErrCorrupt) || err == nil && !slices.Equal(data, l.catalogData)
}

// dropSpare requires l.allocationMutex. It does nothing if Sync has used the spare meanwhile.
func (l *Log) dropSpare(name fileName) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.Index(l.spares, name); index >= 0 {
		l.spares, l.obsolete, l.catalogInfo = slices.Delete(l.spares, index, index+1), append(l.obsolete, name), vfs.FileInfo{}
	}
}
