package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const defaultMaxSize = 256 << 20

// OpenOptions configures a Log.
type OpenOptions struct {
	// MaxSize is the total size of the used segments above which GetReclaimCut requests reclamation.
	// Zero means 256 MiB.
	MaxSize int64
	// NewID is the source of the ID of a log that has none. It differs between logs.
	NewID uint64
	// MaySuspend makes Open succeed if the disk has no space for its writes. The log is then suspended until FinishOpen succeeds.
	MaySuspend bool
}

// Open continues the scanned log, which accepts s.Loss for good. It may set s.ID. When it returns, every visited record is
// prepared and a torn tail is erased.
func (s *Scan) Open(options OpenOptions) (*Log, error) {
	l := &Log{fs: s.fs, maxSectorCount: int(cmp.Or(options.MaxSize, defaultMaxSize) / vfs.SectorSize)}
	l.id = cmp.Or(s.ID, 1+xxh3.Hash(binary.LittleEndian.AppendUint64(nil, options.NewID))%maxID)
	l.recoverState(&s.replayer)
	err := l.FinishOpen()
	if isDeferred := vfs.IsFull(err) && options.MaySuspend && s.ID != 0; err != nil && !isDeferred {
		_ = l.Close()
		return nil, fmt.Errorf("open log: %w", err)
	}
	return l, nil
}

// recoverState changes no file, and leaves that to l.pendingRepair.
func (l *Log) recoverState(replayed *replayer) {
	// The tail is not prepared until it has been repaired.
	l.prepared, l.accepted, l.catalogLayout = replayed.prepared, replayed.accepted, replayed.layout
	if replayed.isEndUnknown {
		l.prepared = replayed.LastLSN
	}
	if replayed.Loss != nil {
		l.accepted = replayed.LastLSN
	}
	l.lastFileNumber, l.free, l.obsolete = replayed.lastFileNumber, replayed.free, replayed.obsolete
	l.lastInheritedNumber = replayed.lastFileNumber
	for _, name := range replayed.names {
		if name.number > l.lastFileNumber {
			l.takenNumbers = append(l.takenNumbers, name.number)
		}
	}
	if replayed.side != nil {
		l.side, l.sideLiveSectorCount = &replayed.side.logFile, replayed.side.name.sectorCount
	}
	last := l.adoptSegments(replayed.segments)
	l.appended, l.written = replayed.LastLSN, replayed.LastLSN
	l.pendingRepair = func() error { return l.repairFiles(replayed, last) }
}

// repairFiles can be repeated after an error. last is the result of adoptSegments.
func (l *Log) repairFiles(replayed *replayer, last *scannedFile) error {
	if err := l.fs.MakeDirectory(directory); err != nil {
		return err
	}
	if err := l.repairDirectory(replayed); err != nil {
		return err
	}
	replayed.ID, l.writer.id = l.id, l.id
	l.catalogInfo, _ = l.fs.Stat(catalogPath) // As in storeCatalog.
	l.catalogData, _, _ = vfs.ReadMirrored(l.fs, catalogPath)
	if last != nil {
		if err := l.activateSegment(&last.logFile); err != nil {
			return err
		}
		if err := l.repairTail(last, replayed); err != nil {
			return fmt.Errorf("repair the end of %s: %w", last.name.getPath(), err)
		}
	}
	for _, file := range replayed.segments {
		if len(file.zeroed) > 0 && l.isSpare(file.name) {
			if err := l.prepareForFrames(file.name, false); err != nil {
				return err
			}
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.prepared = replayed.LastLSN
	return nil
}

func (l *Log) isSpare(name fileName) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(l.spares, name)
}

// adoptSegments returns the last segment with a retained frame, or nil. Each later segment is a spare,
// unless it holds, or may hold, sectors of a dropped frame.
func (l *Log) adoptSegments(segments []*scannedFile) (last *scannedFile) {
	unused := getTailSegments(segments)
	if len(unused) > 0 && unused[0].hasFrames() {
		last, unused = unused[0], unused[1:]
		for _, file := range segments[:len(segments)-len(unused)] {
			l.addSegment(&file.logFile)
		}
	}
	for _, file := range unused {
		if len(file.valid)+len(file.torn)+len(file.unreadable) == 0 {
			l.spares = append(l.spares, file.name)
		} else {
			l.obsolete = append(l.obsolete, file.name)
		}
	}
	return last
}

// repairDirectory makes the catalog and the files agree, durably.
func (l *Log) repairDirectory(replayed *replayer) error {
	if replayed.isStored && !replayed.UnidentifiedLoss && len(replayed.faults)+len(replayed.unrenamed)+len(l.obsolete) == 0 {
		// The previous process may have crashed between a rename and its directory sync.
		return l.fs.SyncDirectory(directory)
	}
	// The catalog that was read may be in the page cache only, so it is stored before any file changes.
	err := l.storeCatalog()
	if vfs.IsFull(err) && replayed.ID == 0 && len(replayed.files) > 0 && len(replayed.faults) == 0 && !replayed.isUnreadable {
		err = l.deferUpgrade()
	}
	if err != nil {
		return err
	}
	for _, name := range replayed.files {
		if stored := replayed.getStoredName(name); stored != name {
			if err := l.fs.Rename(stored.getPath(), name.getPath()); err != nil {
				return err
			}
		}
	}
	for _, file := range append(replayed.segments, replayed.side) {
		if file != nil && checkSize(file.name, file.size) != nil {
			if err := restoreSize(l.fs, file.name); err != nil {
				return err
			}
		}
	}
	err = removeFiles(l.fs, l.obsolete)
	l.obsolete = nil
	return cmp.Or(err, l.fs.SyncDirectory(directory))
}

// deferUpgrade leaves a log of format version 1 without an ID and a catalog, until an Open finds space for one.
func (l *Log) deferUpgrade() error {
	l.id = 0
	// The failed write may have left a catalog, which would hide the files of this run.
	if err := l.fs.Remove(catalogPath); !errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	return nil
}

// restoreSize pads a truncated file with zeros.
func restoreSize(fs vfs.FS, name fileName) error {
	file, err := fs.Open(name.getPath())
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(convertToBytes(name.sectorCount)), file.Sync(), file.Close())
}

// repairTail erases the dropped frames of the last segment, and completes the commit of
// its retained frames. The replay may have read the page cache, which keeps the writes that a failed sync
// has lost. Only the last step of a run can have failed, so only the tail is compared with the device.
func (l *Log) repairTail(last *scannedFile, replayed *replayer) error {
	tail := slices.DeleteFunc(replayed.tail, func(f *scannedFrame) bool { return f.file != last })
	start, end := last.gap.start, last.gap.end
	if len(tail) > 0 {
		start, end = tail[0].dataStart, tail[0].getCopyEnd()
	}
	file, reader := l.active.file, newDeviceReader(l.id, end-start)
	onDevice, dropped := map[int]frame{}, slices.Concat(last.valid, last.torn, last.unreadable)
	err := reader.readSectors(file.ReadDeviceAt, start, end, func(index int, sector []byte) error {
		header, kind, err := reader.classifySector(sector, last.name, index)
		if kind == sectorValid {
			onDevice[index] = header.frame
		}
		if kind == sectorValid || kind == sectorUnreadable || kind == sectorZeroed {
			dropped = append(dropped, index)
		}
		return err
	})
	if err != nil {
		return err
	}
	slices.Sort(dropped)
	dropped = slices.DeleteFunc(slices.Compact(dropped), func(index int) bool { return !last.gap.containsSector(index) })
	err = writeBlanksAt(file, last.name, dropped)
	// restoreSectors writes those sectors of a frame or a copy that the device lacks, and whose content is known.
	restoreSectors := func(f *scannedFrame, start int, content []byte, isKnown []bool) (isWritten bool) {
		for i, body := range slices.Collect(slices.Chunk(content, f.format.getBodyLength())) {
			if err == nil && isKnown[i] && onDevice[start+i] != f.frame {
				err = l.writer.writeSectors(file, sectorHeader{last.name.number, start + i, replayed.prepared, f.frame}, body, nil)
				isWritten = true
			}
		}
		return isWritten
	}
	for _, f := range tail {
		restoreSectors(f, f.dataStart, f.content, f.dataValid)
	}
	if err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	isSyncNeeded := false
	for _, f := range tail {
		isKnown := slices.Repeat([]bool{true}, len(f.copyValid))
		isSyncNeeded = restoreSectors(f, f.copyStart, f.content[:f.tableLength], isKnown) || isSyncNeeded
	}
	if err != nil || !isSyncNeeded {
		return err
	}
	return file.Sync()
}
