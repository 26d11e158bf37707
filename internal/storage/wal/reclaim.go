package wal

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// GetReclaimCut returns the cut for the next Reclaim. Reclamation is needed when the used segments
// exceed MaxSize, and then leaves at most half of it. On a full disk it leaves only the last segment.
func (l *Log) GetReclaimCut() (cut LSN, needed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cut = l.getCut()
	if l.usedSectorCount <= l.getSectorLimit() && !l.isDiskFull || len(l.segments) < 2 {
		return cut, l.isSideFileOutdated()
	}
	remaining := l.usedSectorCount
	for _, segment := range l.segments[:len(l.segments)-1] {
		if remaining <= l.getSectorLimit()/2 && !l.isDiskFull {
			break
		}
		cut = max(cut, segment.last+1)
		remaining -= segment.name.sectorCount
	}
	return cut, true
}

// isSideFileOutdated reports whether space is short, and the caller no longer needs over half of the side file. A full log
// fills no further segment, so nothing else would free that space. It requires l.mutex.
func (l *Log) isSideFileOutdated() bool {
	return l.sideLiveSectorCount > 2*l.peakLiveSectorCount+minSegmentSectorCount && (l.isDiskFull || l.sideLiveSectorCount > l.getSectorLimit())
}

// SetLiveSize takes the size of the records that the caller still needs. While they would fill the half of the log that a
// reclamation leaves, the log may grow to twice MaxSize, since it would otherwise write most records again to side files.
func (l *Log) SetLiveSize(size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.peakLiveSectorCount = max(int(size/vfs.SectorSize), l.peakLiveSectorCount*63/64)
}

// SetSpaceLimit takes a size at which the log is reclaimed even below MaxSize, for a disk with little free space.
func (l *Log) SetSpaceLimit(size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spaceSectorCount = int(size / vfs.SectorSize)
}

// getSectorLimit requires l.mutex.
func (l *Log) getSectorLimit() int {
	return min(max(l.peakLiveSectorCount*5/2, l.maxSectorCount), 2*l.maxSectorCount, cmp.Or(l.spaceSectorCount, math.MaxInt))
}

// getCut requires l.mutex.
func (l *Log) getCut() LSN {
	if l.side == nil {
		return 1
	}
	return l.side.name.cut
}

// Reclaim durably replaces the side file and all records below cut with live, and releases the segments
// below cut. The records of live keep their LSNs and order. Every record below cut must be prepared.
//
// After an error that matches ErrNoSpace, the log has either its old or its new records. Any other I/O error
// is permanent.
func (l *Log) Reclaim(cut LSN, live []Record) error {
	l.reclaimMutex.Lock()
	defer l.reclaimMutex.Unlock()
	side, err := l.planSideFile(cut, live)
	if err != nil {
		return err
	}
	err = l.writeTemporaryFile(side.name, l.createFile, side.writeFrames)

	l.allocationMutex.Lock()
	defer l.allocationMutex.Unlock()
	if vfs.IsFull(err) {
		err = l.writeSideFileToReserve(side, err)
	}
	if err == nil {
		err = l.publishFile(side.name)
	}
	if err != nil {
		// The failed attempts of a caller that retries must not fill the disk.
		_ = l.finishRetirement()
		return l.classifyError(fmt.Errorf("write side file of %d bytes: %w", convertToBytes(side.name.sectorCount), err))
	}
	if err := errors.Join(l.detachFiles(&side.logFile), l.retireFiles()); err != nil {
		return l.classifyError(fmt.Errorf("release log segments below LSN %d: %w", cut, err))
	}
	if err := l.replenishSpares(); !errors.Is(err, ErrNoSpace) {
		return err
	}
	return nil
}

// writeSideFileToReserve overwrites a free file or a spare, which needs no new disk space. If none is
// large enough, it gives up the free files for the next attempt and returns cause. It requires
// l.allocationMutex, so that a Sync that misses the spare waits for the reclaimed segments.
func (l *Log) writeSideFileToReserve(side *sideFile, cause error) error {
	if findFile(l.free, side.name.sectorCount) < 0 {
		l.mutex.Lock()
		if spare, isFound := takeFile(&l.spares, side.name.sectorCount); isFound {
			l.free = append(l.free, spare)
		}
		l.mutex.Unlock()
	}
	isFound, err := l.reuseFreeFile(&side.name, side.name.sectorCount)
	if err == nil && !isFound {
		l.obsolete, l.free, err = append(l.obsolete, l.free...), nil, cause
	}
	if err != nil {
		return err
	}
	// The old name must be durably gone before the file holds sectors with the new number.
	if err := l.fs.SyncDirectory(directory); err != nil {
		l.obsolete = append(l.obsolete, side.name.makeTemporary(l.id))
		return err
	}
	return l.writeTemporaryFile(side.name, l.fs.Open, side.writeFrames)
}

// detachFiles installs side, and makes the files that it replaces free or obsolete. It requires l.allocationMutex.
func (l *Log) detachFiles(side *logFile) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	minSectorCount := l.getSegmentSectorCount() / 2
	var released []*logFile
	if l.side != nil {
		released = append(released, l.side)
	}
	l.side, l.sideLiveSectorCount = side, min(side.name.sectorCount, l.peakLiveSectorCount)
	for len(l.segments) > 0 && l.segments[0].last < side.name.cut {
		segment := l.segments[0]
		released, l.segments = append(released, segment), l.segments[1:]
		l.usedSectorCount -= segment.name.sectorCount
		if l.active != nil && l.active.logFile == segment {
			err = l.deactivateSegment()
		}
	}
	if l.getSectorLimit() < l.maxSectorCount { // The free files date from a higher limit.
		l.obsolete, l.free = append(l.obsolete, l.free...), nil
	}
	recycled, deleted := l.selectRecycledFiles(released, minSectorCount)
	l.free, l.obsolete = append(l.free, recycled...), append(l.obsolete, deleted...)
	return err
}

// selectRecycledFiles keeps the newest segments of at least minSectorCount, while used and free files
// together stay within 5/4 of MaxSize: the log passes MaxSize before each reclamation, and grows during it.
// On a full disk it keeps only what refills the reserve. It requires l.mutex.
func (l *Log) selectRecycledFiles(released []*logFile, minSectorCount int) (recycled, deleted []fileName) {
	retainedSectorCount := l.usedSectorCount
	for _, name := range l.free {
		retainedSectorCount += name.sectorCount
	}
	for _, file := range slices.Backward(released) {
		sectorCount := file.name.sectorCount
		isUseful := file.name.kind == kindSegment && sectorCount >= minSectorCount &&
			retainedSectorCount+sectorCount <= l.getSectorLimit()*5/4
		if l.isDiskFull {
			// As a spare, a large side file would keep the space that the reclamation is to free.
			isOversized := file.name.kind == kindSide && sectorCount > spareCount*max(l.maxSectorCount/32, minSegmentSectorCount)
			isUseful = !isOversized && sectorCount >= minSegmentSectorCount && len(l.spares)+len(l.free)+len(recycled) < spareCount
		}
		if isUseful && !file.damaged {
			recycled = append(recycled, file.name)
			retainedSectorCount += sectorCount
		} else {
			deleted = append(deleted, file.name)
		}
	}
	return recycled, deleted
}
