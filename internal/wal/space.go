package wal

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/vfs"
)

// ErrNoSpace marks the errors that a full disk causes. They are not permanent.
var ErrNoSpace = errors.New("no disk space for the log")

const (
	// spareCount is the number of empty segments that Preallocate maintains. When it fails to replace
	// one, the new active segment and the other spare are the reserve for control records.
	spareCount = 2
	// minSegmentSectorCount is 64 KiB.
	minSegmentSectorCount = 16
)

var zeros [16 * vfs.SectorSize]byte

func writeZeros(file vfs.File, start, end int) error {
	for offset, endOffset := convertToBytes(start), convertToBytes(end); offset < endOffset; offset += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros[:min(endOffset-offset, int64(len(zeros)))], offset); err != nil {
			return err
		}
	}
	return nil
}

// HasSpace is false from a preallocation that fails with ENOSPC until one that succeeds. Meanwhile
// the caller appends only control records.
func (l *Log) HasSpace() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.isDiskFull
}

// NeedsPreallocation reports whether a spare segment is missing.
func (l *Log) NeedsPreallocation() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.spares) < spareCount && l.failure == nil
}

// Preallocate creates the missing spare segments, which Sync otherwise creates while commits wait.
// On a full disk the error matches ErrNoSpace, and the caller retries after a delay. Any other error
// is permanent.
func (l *Log) Preallocate() error {
	l.allocationMutex.Lock()
	defer l.allocationMutex.Unlock()
	return l.replenishSpares()
}

// replenishSpares requires l.allocationMutex.
func (l *Log) replenishSpares() error {
	for {
		l.mutex.Lock()
		failure, isComplete := l.failure, len(l.spares) >= spareCount
		l.isDiskFull = l.isDiskFull && !isComplete
		l.mutex.Unlock()
		if failure != nil || isComplete {
			return failure
		}
		if err := l.addSpare(0); err != nil {
			return l.classifyAllocationError(fmt.Errorf("preallocate log segment: %w", err))
		}
	}
}

// classifyAllocationError marks ENOSPC as ErrNoSpace, and makes any other error permanent.
func (l *Log) classifyAllocationError(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return l.recordFailure(err)
}

// getSegmentSectorCount returns the size of a new segment: 512 KiB to 8 MiB at the default MaxSize.
// It follows the size of the log, because Open reads the spares too, and the size of the batches,
// because the reserve must hold those that are in flight. It requires l.mutex.
func (l *Log) getSegmentSectorCount() int {
	count := max(l.usedSectorCount/8, 4*l.peakBatchSectorCount, l.maxSectorCount/512)
	return max(min(count, l.maxSectorCount/32), minSegmentSectorCount)
}

// addSpare recycles or creates a spare of at least requiredSectorCount. It requires l.allocationMutex.
func (l *Log) addSpare(requiredSectorCount int) error {
	l.mutex.Lock()
	l.lastFileNumber++
	name := fileName{
		kind:        kindSegment,
		number:      l.lastFileNumber,
		sectorCount: max(requiredSectorCount, l.getSegmentSectorCount()),
	}
	free, isRecycled := takeFile(&l.free, requiredSectorCount)
	l.mutex.Unlock()

	var err error
	if isRecycled {
		name.sectorCount = free.sectorCount
		err = renameDurably(l.fs, free, name)
	} else {
		err = l.writeFile(name, l.fs.Create, func(file vfs.File) error { return writeZeros(file, 0, name.sectorCount) })
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil {
		l.spares = append(l.spares, name)
	} else if errors.Is(err, syscall.ENOSPC) {
		l.isDiskFull = true
	}
	return err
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

// writeFile opens the temporary name, fills and syncs the file, and durably renames it to name.
func (l *Log) writeFile(name fileName, open func(path string) (vfs.File, error), fill func(vfs.File) error) error {
	temporary := name.replaceKind(kindTemporary)
	file, err := open(temporary.getPath())
	if err != nil {
		return err
	}
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		// The removal releases the space early. If it fails, the next Open repeats it.
		_ = l.fs.Remove(temporary.getPath())
		return err
	}
	return renameDurably(l.fs, temporary, name)
}

// activateSpare replaces the active segment with a spare of at least requiredSectorCount.
func (l *Log) activateSpare(requiredSectorCount int) error {
	segment := l.useSpare(requiredSectorCount)
	if segment == nil {
		l.allocationMutex.Lock()
		defer l.allocationMutex.Unlock()
		// A concurrent Preallocate may have added the spare while this call waited.
		if segment = l.useSpare(requiredSectorCount); segment == nil {
			if err := l.addSpare(requiredSectorCount); err != nil {
				return err
			}
			segment = l.useSpare(requiredSectorCount)
		}
	}
	return l.activateSegment(segment)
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
	file, err := l.fs.Open(segment.name.getPath())
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err = l.deactivateSegment()
	l.active = &activeSegment{logFile: segment, file: file, unallocated: segment.gap}
	return err
}
