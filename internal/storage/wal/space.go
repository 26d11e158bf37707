package wal

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// ErrNoSpace marks the errors that a lack of disk space, descriptors, memory or permission causes. They are
// not permanent.
var ErrNoSpace = errors.New("the log cannot be written")

const (
	// spareCount is the number of empty segments that Preallocate maintains. When it fails to replace
	// one, the new active segment and the other spare are the reserve for control records.
	spareCount = 2
	// minSegmentSectorCount is 64 KiB.
	minSegmentSectorCount = 16
	// maxSegmentCount is the number of the smallest segments that fill MaxSize.
	maxSegmentCount = 512
	// backgroundWriteSize bounds the bytes of a spare or a side file that a commit waits for on the device.
	backgroundWriteSize = 512 << 10
)

// backgroundFile writes in units of at most backgroundWriteSize, each of which it waits for.
type backgroundFile struct{ vfs.File }

func (f backgroundFile) WriteAt(data []byte, offset int64) (written int, err error) {
	for chunk := range slices.Chunk(data, backgroundWriteSize) {
		count, err := f.File.WriteAt(chunk, offset+int64(written))
		if written += count; err == nil {
			err = f.WriteBack()
		}
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// HasSpace is false from a preallocation that fails with ENOSPC until one that succeeds. Meanwhile
// the caller appends only control records.
func (l *Log) HasSpace() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.isDiskFull && !l.refusesWrites()
}

// NeedsPreallocation reports whether a spare segment is missing.
func (l *Log) NeedsPreallocation() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.spares) < spareCount && l.failure == nil && !l.refusesWrites()
}

// Preallocate creates the missing spare segments, which Sync otherwise creates while commits wait. If a commit
// starts to wait meanwhile, it creates no further one, and NeedsPreallocation stays true.
// On a full disk the error matches ErrNoSpace, and the caller retries after a delay. Any other error
// is permanent.
func (l *Log) Preallocate() error {
	l.allocationMutex.Lock()
	defer l.allocationMutex.Unlock()
	return l.replenishSpares()
}

// replenishSpares returns early while a commit awaits a spare, because that commit needs l.allocationMutex, which it requires.
func (l *Log) replenishSpares() error {
	for {
		l.mutex.Lock()
		failure, isComplete, isAwaited := l.failure, len(l.spares) >= spareCount, l.awaitedSectorCount > 0
		l.isDiskFull = l.isDiskFull && !isComplete
		l.mutex.Unlock()
		if failure != nil || isComplete || isAwaited {
			return failure
		}
		if err := l.addSpare(0); err != nil {
			return l.classifyError(fmt.Errorf("preallocate log segment: %w", err))
		}
	}
}

// classifyError makes a failure of the device permanent, and marks the file system's other errors as ErrNoSpace.
func (l *Log) classifyError(err error) error {
	if _, isErrno := errors.AsType[syscall.Errno](err); isErrno && !errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return l.recordFailure(err)
}

// getSegmentSectorCount returns the size of a new segment: 512 KiB to 8 MiB at the default MaxSize.
// It follows the size of the log, because Open reads the spares too, and the size of the batches,
// because the reserve must hold those that are in flight. It requires l.mutex.
func (l *Log) getSegmentSectorCount() int {
	count := max(l.usedSectorCount/8, 4*l.peakBatchSectorCount, l.maxSectorCount/maxSegmentCount)
	return max(min(count, l.maxSectorCount/32, l.getSectorLimit()/4), minSegmentSectorCount)
}

// addSpare recycles or creates a spare of at least requiredSectorCount. It requires l.allocationMutex.
func (l *Log) addSpare(requiredSectorCount int) error {
	l.mutex.Lock()
	name := fileName{kind: kindSegment, number: l.takeFileNumber(), sectorCount: max(requiredSectorCount, l.getSegmentSectorCount())}
	l.mutex.Unlock()
	isRecycled, err := l.reuseFreeFile(&name, requiredSectorCount)
	if err == nil && !isRecycled {
		err = l.createSpareFile(&name)
	}
	if err == nil {
		err = l.publishFile(name)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil {
		l.spares = append(l.spares, name)
	} else if vfs.IsFull(err) {
		l.isDiskFull = true
	}
	return err
}

// createSpareFile fills the temporary file of name with blanks. It ends the file early, and reduces name's size, once that
// satisfies a waiting commit: on a slow disk the rest would take seconds, in which no write of the node succeeds.
func (l *Log) createSpareFile(name *fileName) error {
	planned := *name
	err := l.writeTemporaryFile(planned, l.createFile, func(file vfs.File) (err error) {
		for name.sectorCount = 0; err == nil && name.sectorCount < planned.sectorCount && !l.satisfiesWaitingCommit(name.sectorCount); {
			start := name.sectorCount
			name.sectorCount = min(start+backgroundWriteSize/vfs.SectorSize, planned.sectorCount)
			err = writeBlanks(file, planned, start, name.sectorCount)
		}
		return err
	})
	if err == nil && *name != planned {
		if err = l.fs.Rename(planned.makeTemporary(l.id).getPath(), name.makeTemporary(l.id).getPath()); err != nil {
			l.obsolete = append(l.obsolete, planned.makeTemporary(l.id))
		}
	}
	return err
}

// satisfiesWaitingCommit reports whether a commit awaits a spare, and one of sectorCount would hold all pending records.
func (l *Log) satisfiesWaitingCommit(sectorCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.awaitedSectorCount > 0 && sectorCount >= max(l.awaitedSectorCount+l.incoming.countRequiredSectors(l.format), l.maxSectorCount/maxSegmentCount)
}

func (l *Log) setAwaitedSectorCount(sectorCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.awaitedSectorCount = sectorCount
}

// reuseFreeFile gives the temporary name of name to a free file of at least requiredSectorCount, and sets
// name's size to that file's. It requires l.allocationMutex.
func (l *Log) reuseFreeFile(name *fileName, requiredSectorCount int) (isFound bool, err error) {
	if err := l.finishRetirement(); err != nil {
		return false, err
	}
	for {
		free, isFound := takeFile(&l.free, requiredSectorCount)
		if !isFound {
			return false, nil
		}
		isIntact, err := l.checkFreeFile(free)
		l.mutex.Lock()
		mayLackStamps := free.number <= l.lastUnstampedNumber
		l.mutex.Unlock()
		if isIntact && (mayLackStamps || free.number <= l.lastInheritedNumber) {
			err = l.prepareForFrames(free, mayLackStamps)
		}
		if isIntact && err == nil {
			name.sectorCount = free.sectorCount
			err = l.fs.Rename(free.getPath(), name.makeTemporary(l.id).getPath())
		}
		if err != nil {
			l.free = append(l.free, free)
		}
		if err != nil || isIntact {
			return err == nil, err
		}
		l.obsolete = append(l.obsolete, free)
	}
}

// checkFreeFile reports false for a file that is missing, truncated or replaced.
func (l *Log) checkFreeFile(name fileName) (isIntact bool, err error) {
	file, err := l.fs.Open(name.getPath())
	if errors.Is(err, iofs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer file.Close()
	if size, err := file.Size(); err != nil || size != convertToBytes(name.sectorCount) {
		return false, err
	}
	reader := sectorReader{id: l.id}
	err = reader.readSectors(file.ReadAt, 0, 1, func(index int, sector []byte) error {
		_, kind, _ := reader.classifySector(sector, name, index)
		isIntact = kind == sectorValid || kind == sectorUnwritten || kind == sectorZeroed
		return nil
	})
	return isIntact, err
}

// takeFile removes and returns the first name with at least requiredSectorCount sectors.
func takeFile(names *[]fileName, requiredSectorCount int) (fileName, bool) {
	index := findFile(*names, requiredSectorCount)
	if index < 0 {
		return fileName{}, false
	}
	name := (*names)[index]
	*names = slices.Delete(*names, index, index+1)
	return name, true
}

func findFile(names []fileName, requiredSectorCount int) int {
	return slices.IndexFunc(names, func(name fileName) bool { return name.sectorCount >= requiredSectorCount })
}

func (l *Log) createFile(path string) (file vfs.File, err error) {
	err = l.runInDirectory(func() (err error) {
		file, err = l.fs.Create(path)
		return err
	})
	return file, err
}

// runInDirectory runs operation again if the log's directory has been deleted, after creating it.
func (l *Log) runInDirectory(operation func() error) error {
	if err := operation(); !errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	if err := l.fs.MakeDirectory(directory); err != nil {
		return err
	}
	return operation()
}

// writeTemporaryFile opens the temporary name of name, and fills and syncs the file.
func (l *Log) writeTemporaryFile(name fileName, open func(path string) (vfs.File, error), fill func(vfs.File) error) error {
	temporary := name.makeTemporary(l.id)
	file, err := open(temporary.getPath())
	if err == nil {
		file = vfs.UseDirectWrites(file)
		if err = fill(backgroundFile{file}); err == nil {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		// The removal releases the space early. If it fails, the next Open repeats it.
		_ = l.fs.Remove(temporary.getPath())
	}
	return err
}

// activateSpare replaces the active segment with a spare of at least requiredSectorCount.
func (l *Log) activateSpare(requiredSectorCount int) error {
	segment := l.unopened
	if segment == nil {
		segment = l.useSpare(requiredSectorCount)
	}
	if segment == nil {
		l.setAwaitedSectorCount(max(requiredSectorCount, l.unwritten.countRequiredSectors(l.format)+regionGap))
		l.allocationMutex.Lock()
		defer l.allocationMutex.Unlock()
		defer l.setAwaitedSectorCount(0)
		// A concurrent Preallocate may have added the spare while this call waited.
		if segment = l.useSpare(requiredSectorCount); segment == nil {
			if err := l.addSpare(requiredSectorCount); err != nil {
				return err
			}
			segment = l.useSpare(requiredSectorCount)
		}
	}
	l.unopened = segment
	err := l.activateSegment(segment)
	if errors.Is(err, iofs.ErrNotExist) {
		// The caller finds no active segment, and takes the next spare.
		err = l.dropSegment(segment)
	}
	if err == nil {
		l.unopened = nil
	}
	return err
}

// dropSegment removes an empty segment from the log.
func (l *Log) dropSegment(segment *logFile) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = slices.DeleteFunc(l.segments, func(other *logFile) bool { return other == segment })
	l.usedSectorCount -= segment.name.sectorCount
	// Smaller spares may have become used after the active segment.
	return l.deactivateSegment()
}

// useSpare moves the first spare of at least requiredSectorCount to the used segments and returns it,
// or nil. Segments are replayed in number order, so smaller spares before it become used as well.
func (l *Log) useSpare(requiredSectorCount int) (segment *logFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := findFile(l.spares, requiredSectorCount) + 1
	for _, name := range l.spares[:count] {
		segment = new(newLogFile(name))
		l.addSegment(segment)
	}
	l.spares = l.spares[count:]
	if segment != nil {
		// The next record is assigned now, so that a concurrent Reclaim keeps the segment.
		segment.last = l.written + 1
		l.peakBatchSectorCount -= l.peakBatchSectorCount / 8
	}
	return segment
}

func (l *Log) activateSegment(segment *logFile) error {
	// In this order, a replacement between the two calls causes a needless rewrite, and is never missed.
	info, err := l.fs.Stat(segment.name.getPath())
	if err != nil {
		return err
	}
	file, err := l.fs.Open(segment.name.getPath())
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	segment.inode = info.Inode
	err = l.deactivateSegment()
	l.active = &activeSegment{logFile: segment, file: vfs.UseDirectWrites(file), unallocated: segment.gap}
	return err
}
