package wal

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
)

// GetReclaimCut returns the cut for the next Reclaim. Reclamation is needed when the used segments
// exceed MaxSize, and then leaves at most half of it. On a full disk it leaves only the last segment.
func (l *Log) GetReclaimCut() (cut LSN, needed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cut = l.getCut()
	if l.usedSectorCount <= l.maxSectorCount && !l.isDiskFull || len(l.segments) < 2 {
		return cut, false
	}
	remaining := l.usedSectorCount
	for _, segment := range l.segments[:len(l.segments)-1] {
		if remaining <= l.maxSectorCount/2 && !l.isDiskFull {
			break
		}
		cut = max(cut, segment.last+1)
		remaining -= segment.name.sectorCount
	}
	return cut, true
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
// If the side file does not fit on the disk, the error matches ErrNoSpace and the log's records are
// unchanged. Any other I/O error is permanent.
func (l *Log) Reclaim(cut LSN, live []Record) error {
	l.reclaimMutex.Lock()
	defer l.reclaimMutex.Unlock()
	side, err := l.planSideFile(cut, live)
	if err != nil {
		return err
	}
	err = l.writeFile(side.name, l.fs.Create, side.writeFrames)

	l.allocationMutex.Lock()
	defer l.allocationMutex.Unlock()
	if errors.Is(err, syscall.ENOSPC) {
		err = l.writeSideFileToReserve(side, err)
	}
	if err != nil {
		return l.classifyAllocationError(fmt.Errorf("write side file of %d bytes: %w", convertToBytes(side.name.sectorCount), err))
	}
	if err := l.releaseFiles(&side.logFile); err != nil {
		return l.recordFailure(fmt.Errorf("release log segments below LSN %d: %w", cut, err))
	}
	if err := l.replenishSpares(); !errors.Is(err, ErrNoSpace) {
		return err
	}
	return nil
}

// writeSideFileToReserve overwrites a free file or a spare, which needs no new disk space. If none is
// large enough, it deletes the free files for the next attempt and returns cause. It requires
// l.allocationMutex, so that a Sync that misses the spare waits for the reclaimed segments.
func (l *Log) writeSideFileToReserve(side *sideFile, cause error) error {
	l.mutex.Lock()
	reserve, isFound := takeFile(&l.free, side.name.sectorCount)
	if !isFound {
		reserve, isFound = takeFile(&l.spares, side.name.sectorCount)
	}
	var free []fileName
	if !isFound {
		free, l.free = l.free, nil
	}
	l.mutex.Unlock()
	if !isFound {
		if err := removeFiles(l.fs, free); err != nil {
			return err
		}
		return cause
	}
	side.name.sectorCount = reserve.sectorCount
	// The old name must be durably gone before the file holds sectors with the new number.
	if err := renameDurably(l.fs, reserve, side.name.replaceKind(kindTemporary)); err != nil {
		return err
	}
	return l.writeFile(side.name, l.fs.Open, side.writeFrames)
}

// releaseFiles installs the new side file, and recycles or deletes the files that it replaces.
func (l *Log) releaseFiles(side *logFile) error {
	recycled, deleted, err := l.detachFiles(side)
	if err != nil {
		return err
	}
	if err := removeFiles(l.fs, deleted); err != nil {
		return err
	}
	for _, name := range recycled {
		free := name.replaceKind(kindFree)
		if err := l.fs.Rename(name.getPath(), free.getPath()); err != nil {
			return err
		}
		l.mutex.Lock()
		l.free = append(l.free, free)
		l.mutex.Unlock()
	}
	return l.fs.SyncDirectory(directory)
}

// detachFiles removes the old side file and the segments below the cut from the log's state.
func (l *Log) detachFiles(side *logFile) (recycled, deleted []fileName, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	minSectorCount := l.getSegmentSectorCount() / 2
	var released []*logFile
	if l.side != nil {
		released = append(released, l.side)
	}
	l.side = side
	for len(l.segments) > 0 && l.segments[0].last < side.name.cut {
		segment := l.segments[0]
		released, l.segments = append(released, segment), l.segments[1:]
		l.usedSectorCount -= segment.name.sectorCount
		if l.active != nil && l.active.logFile == segment {
			err = l.deactivateSegment()
		}
	}
	recycled, deleted = l.selectRecycledFiles(released, minSectorCount)
	return recycled, deleted, err
}

// selectRecycledFiles keeps the newest segments of at least minSectorCount, while used and free files
// together stay within MaxSize. On a full disk it keeps only what refills the reserve. It requires l.mutex.
func (l *Log) selectRecycledFiles(released []*logFile, minSectorCount int) (recycled, deleted []fileName) {
	retainedSectorCount := l.usedSectorCount
	for _, name := range l.free {
		retainedSectorCount += name.sectorCount
	}
	for _, file := range slices.Backward(released) {
		sectorCount := file.name.sectorCount
		isUseful := file.name.kind == kindSegment && sectorCount >= minSectorCount &&
			retainedSectorCount+sectorCount <= l.maxSectorCount
		if l.isDiskFull {
			isUseful = sectorCount >= minSegmentSectorCount && len(l.spares)+len(l.free)+len(recycled) < spareCount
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
