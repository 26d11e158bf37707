package wal

import (
	"cmp"
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Verify reads from the device the catalog, which counts as one sector, and the sectors of all prepared
// frames and their copies. Those of a missing file are damaged. The caller repairs damage with Rotate and
// Reclaim. A concurrent Reclaim waits for it.
func (l *Log) Verify() (sectorsChecked, sectorsDamaged int64, err error) {
	l.reclaimMutex.Lock()
	defer l.reclaimMutex.Unlock()
	if sectorsDamaged, err = l.verifyCatalog(); err != nil {
		return 0, 0, fmt.Errorf("verify %s: %w", catalogPath, err)
	}
	sectorsChecked = 1
	reader := newDeviceReader(l.id, deviceReadSectorCount)
	for _, file := range l.getUsedFiles() {
		checked, damaged, err := l.verifyFile(reader, file)
		sectorsChecked, sectorsDamaged = sectorsChecked+checked, sectorsDamaged+damaged
		file.damaged = file.damaged || damaged > 0
		if err != nil {
			return sectorsChecked, sectorsDamaged, fmt.Errorf("verify %s: %w", file.name.getPath(), err)
		}
	}
	return sectorsChecked, sectorsDamaged, nil
}

func (l *Log) verifyCatalog() (damaged int64, err error) {
	if !l.hasCatalog() {
		return 0, nil
	}
	l.allocationMutex.Lock()
	defer l.allocationMutex.Unlock()
	stored, isDegraded, err := readCatalog(l.fs)
	if errors.Is(err, iofs.ErrNotExist) || errors.Is(err, vfs.ErrCorrupt) || err == nil && (isDegraded || stored.id != l.id) {
		return 1, nil
	}
	return 0, err
}

func (l *Log) verifyFile(reader *sectorReader, target *logFile) (checked, damaged int64, err error) {
	l.mutex.Lock()
	unused := target.gap
	l.mutex.Unlock()
	file, err := l.fs.Open(target.name.getPath())
	if errors.Is(err, iofs.ErrNotExist) {
		count := int64(max(1, target.name.sectorCount-(unused.end-unused.start)))
		return count, count, nil
	}
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	checkSector := func(index int, sector []byte) error {
		_, kind, err := reader.classifySector(sector, target.name, index)
		checked++
		if kind != sectorValid {
			damaged++
		}
		return err
	}
	if err = reader.readSectors(file.ReadDeviceAt, 0, unused.start, checkSector); err == nil {
		err = reader.readSectors(file.ReadDeviceAt, unused.end, target.name.sectorCount, checkSector)
	}
	return checked, damaged, err
}

// CheckFiles returns an error that names a side file or segment that is missing, truncated, replaced or inaccessible.
// It reads no sector. It returns nil at once while a Reclaim or a Verify is running.
func (l *Log) CheckFiles() error {
	if !l.reclaimMutex.TryLock() {
		return nil
	}
	defer l.reclaimMutex.Unlock()
	for _, used := range l.getUsedFiles() {
		file, err := l.fs.Open(used.name.getPath())
		if err != nil {
			return err
		}
		size, err := file.Size()
		if err := cmp.Or(err, file.Close(), checkSize(used.name, size), l.checkInode(used)); err != nil {
			return err
		}
	}
	return nil
}

// HasLostFrames reports whether a file lacks prepared frames, as after an overwrite in place with an older version, which
// changes neither its inode nor its size. The caller repairs that with Rotate and Reclaim. A file that cannot be read
// shows nothing, and neither does a call during a Reclaim or a Verify.
//
// An older version lacks the newest frame that the file had at the overwrite. So it suffices to read the copies that are new
// since the last call, and the last data sector as of that call. An interrupted overwrite does not reach the copies, so it
// also reads the present last data sector. Only Verify finds a partial overwrite that has changed none of these.
//
// noteRead is called after each read, and shouldContinue after each file. If that returns false, the next call resumes
// with the remaining files.
func (l *Log) HasLostFrames(noteRead func(), shouldContinue func() bool) bool {
	if l.isOpenUnfinished() || !l.reclaimMutex.TryLock() {
		return false
	}
	defer l.reclaimMutex.Unlock()
	files := l.getUsedFiles()
	if len(l.uncheckedFiles) > 0 {
		files = slices.DeleteFunc(files, func(used *logFile) bool { return !slices.Contains(l.uncheckedFiles, used) })
		l.uncheckedFiles = nil
	}
	for index, used := range files {
		if l.lacksNewestSectors(used, noteRead) {
			return true
		}
		if !shouldContinue() {
			l.uncheckedFiles = files[index+1:]
			break
		}
	}
	return false
}

func (l *Log) lacksNewestSectors(used *logFile, noteRead func()) (isLacking bool) {
	l.mutex.Lock()
	dataEnd, start, sectorCount := used.gap.start, used.gap.end, used.name.sectorCount
	l.mutex.Unlock()
	if start == sectorCount {
		return false
	}
	file, err := l.fs.Open(used.name.getPath())
	if err != nil {
		return false
	}
	defer file.Close()
	end := sectorCount - used.checkedCopyCount
	reader := newDeviceReader(l.id, max(1, end-start))
	checkSectors := func(start, end int) error {
		defer noteRead()
		return reader.readSectors(file.ReadDeviceAt, start, end, func(index int, sector []byte) error {
			_, kind, err := reader.classifySector(sector, used.name, index)
			isLacking = isLacking || kind != sectorValid
			return err
		})
	}
	err = cmp.Or(checkSectors(start, end), checkSectors(dataEnd-1, dataEnd))
	if checkedEnd := used.checkedDataEnd; checkedEnd != 0 && checkedEnd != dataEnd {
		err = cmp.Or(err, checkSectors(checkedEnd-1, checkedEnd))
	}
	if used.damaged = used.damaged || isLacking; err == nil && !isLacking {
		used.checkedCopyCount, used.checkedDataEnd = sectorCount-start, dataEnd
	}
	return isLacking
}

func (l *Log) getUsedFiles() []*logFile {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	files := slices.Clone(l.segments)
	if l.side != nil {
		files = append(files, l.side)
	}
	return files
}

func checkSize(name fileName, size int64) error {
	if expected := convertToBytes(name.sectorCount); size < expected {
		return fmt.Errorf("%s has %d bytes, expected %d", name.getPath(), size, expected)
	}
	return nil
}
