package wal

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/vfs"
)

const defaultMaxSize = 256 << 20

// Options configures a Log.
type Options struct {
	// MaxSize is the total size of the used segments above which GetReclaimCut requests reclamation.
	// Zero means 256 MiB.
	MaxSize  int64
	Expected Expectation
	// NewID becomes the ID of a log that has none. It differs between logs.
	NewID uint64
	// AcceptLoss makes Open continue with the records that remain after a LossError.
	AcceptLoss bool
}

// Open visits the side file's records and then every record from the cut on, in LSN order. The visitor
// may keep the slices, which pins the memory of their frame. When Open returns, every visited record
// is prepared and a torn tail is erased. It takes one directory sync and at most two file syncs.
func Open(fs vfs.FS, options Options, visit func(Record) error) (*Log, Replay, error) {
	l := &Log{fs: fs, maxSectorCount: int(cmp.Or(options.MaxSize, defaultMaxSize) / vfs.SectorSize)}
	replay, err := l.recoverState(visit)
	if err != nil {
		_ = l.Close()
		return nil, Replay{}, fmt.Errorf("open log: %w", err)
	}
	return l, replay, nil
}

func (l *Log) recoverState(visit func(Record) error) (Replay, error) {
	if err := l.fs.MakeDirectory(directory); err != nil {
		return Replay{}, err
	}
	names, err := listFiles(l.fs)
	if err != nil {
		return Replay{}, err
	}
	replayed, err := replayFiles(l.fs, names, visit)
	if err != nil {
		return Replay{}, err
	}
	l.appended, l.written, l.prepared = replayed.LastLSN, replayed.LastLSN, replayed.LastLSN
	if len(names) > 0 {
		l.lastFileNumber = names[len(names)-1].number
	}
	l.free = selectFiles(names, kindFree)
	if err := l.adoptSegments(replayed); err != nil {
		return Replay{}, err
	}
	if err := removeFiles(l.fs, selectFiles(names, kindTemporary)); err != nil {
		return Replay{}, err
	}
	// The previous process may have crashed between a rename and its directory sync.
	if err := l.fs.SyncDirectory(directory); err != nil {
		return Replay{}, err
	}
	if replayed.side != nil {
		l.side = &replayed.side.logFile
		sideNames := selectFiles(names, kindSide)
		err = removeFiles(l.fs, sideNames[:len(sideNames)-1])
	}
	return replayed.Replay, err
}

// adoptSegments continues in the last segment with a retained frame. Each later segment is a spare,
// unless it holds, or may hold, sectors of a dropped frame.
func (l *Log) adoptSegments(replayed *replayer) error {
	unused := replayed.getTailSegments()
	if len(unused) > 0 && unused[0].hasFrames() {
		last := unused[0]
		unused = unused[1:]
		for _, file := range replayed.segments[:len(replayed.segments)-len(unused)] {
			l.addSegment(&file.logFile)
		}
		if err := l.activateSegment(&last.logFile); err != nil {
			return err
		}
		if err := l.repairTail(last, replayed); err != nil {
			return err
		}
	}
	for _, file := range unused {
		if len(file.valid)+len(file.unreadable) == 0 {
			l.spares = append(l.spares, file.name)
		} else if err := l.fs.Remove(file.name.getPath()); err != nil {
			return err
		}
	}
	return nil
}

// repairTail erases the dropped frames of the last segment, and completes the two steps of the commit
// of its retained frames. The first sync is unconditional: after a process crash, the sectors that
// the replay read may be in the page cache only.
func (l *Log) repairTail(last *scannedFile, replayed *replayer) error {
	file := l.active.file
	for _, index := range slices.Concat(last.valid, last.unreadable) {
		if last.gap.containsSector(index) {
			if err := writeZeros(file, index, index+1); err != nil {
				return err
			}
		}
	}
	if err := file.Sync(); err != nil {
		return err
	}
	isSyncNeeded := false
	for _, f := range replayed.tail {
		if f.file != last {
			continue
		}
		table := f.content[:f.tableLength]
		for i, body := range slices.Collect(slices.Chunk(table, sectorBodyLength)) {
			if f.copyValid[i] {
				continue
			}
			header := sectorHeader{last.name.number, f.copyStart + i, replayed.prepared, f.frame}
			if err := l.writer.writeSectors(file, header, body, nil); err != nil {
				return err
			}
			isSyncNeeded = true
		}
	}
	if !isSyncNeeded {
		return nil
	}
	return file.Sync()
}
