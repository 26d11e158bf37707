package wal

import (
	"sync"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// fileScan holds the results of scanFile once done is closed.
type fileScan struct {
	file   *scannedFile
	frames []*scannedFrame
	err    error
	done   chan struct{}
}

// scanQueue scans a list of files in order. With read-ahead, the device and the checksums work while the visitor does.
type scanQueue struct {
	fs             vfs.FS
	inventory      *inventory
	reader         sectorReader
	readAheadCount int
	// started precedes unstarted.
	started   []*fileScan
	unstarted []fileName
	running   sync.WaitGroup
}

func newScanQueue(fs vfs.FS, found *inventory, names []fileName, readAheadCount int) *scanQueue {
	if found.id == 0 {
		readAheadCount = 0 // The first sector with an ID decides which later ones are valid.
	}
	return &scanQueue{fs: fs, inventory: found, reader: sectorReader{id: found.id}, readAheadCount: readAheadCount, unstarted: names}
}

// takeNextFile is scanFile for the next name.
func (q *scanQueue) takeNextFile() (*scannedFile, []*scannedFrame, error) {
	for len(q.unstarted) > 0 && len(q.started) <= q.readAheadCount {
		name := q.unstarted[0]
		q.unstarted = q.unstarted[1:]
		if q.readAheadCount == 0 {
			return q.reader.scanFile(q.fs, name, q.inventory.getStoredName(name))
		}
		scan := &fileScan{done: make(chan struct{})}
		q.started = append(q.started, scan)
		q.running.Go(func() {
			defer close(scan.done)
			reader := sectorReader{id: q.reader.id}
			scan.file, scan.frames, scan.err = reader.scanFile(q.fs, name, q.inventory.getStoredName(name))
		})
	}
	next := q.started[0]
	q.started[0], q.started = nil, q.started[1:]
	<-next.done
	return next.file, next.frames, next.err
}
