package wal

import (
	"math/bits"
	"slices"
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

// bufferPool recycles the memory of visited files. Fresh memory would cost a page fault for each sector of the log.
type bufferPool struct {
	mutex sync.Mutex
	free  [][]byte
}

// takeBuffer returns an empty buffer with a capacity of at least size.
func (p *bufferPool) takeBuffer(size int) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.free) > 0 {
		buffer := p.free[len(p.free)-1]
		if p.free = slices.Delete(p.free, len(p.free)-1, len(p.free)); cap(buffer) >= size {
			return buffer[:0]
		}
	}
	return make([]byte, 0, 1<<bits.Len(uint(size))) // The segments of a growing log each exceed the last.
}

// releaseBuffer follows the last use of the content of file's frames.
func (p *bufferPool) releaseBuffer(file *scannedFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free, file.buffer = append(p.free, file.buffer), nil
}

// scanQueue scans a list of files in order. With read-ahead, the device and the checksums work while the visitor does.
type scanQueue struct {
	fs             vfs.FS
	inventory      *inventory
	reader         sectorReader
	buffers        bufferPool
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
			return q.reader.scanFile(q.fs, name, q.inventory.getStoredName(name), &q.buffers)
		}
		scan := &fileScan{done: make(chan struct{})}
		q.started = append(q.started, scan)
		q.running.Go(func() {
			defer close(scan.done)
			reader := sectorReader{id: q.reader.id}
			scan.file, scan.frames, scan.err = reader.scanFile(q.fs, name, q.inventory.getStoredName(name), &q.buffers)
		})
	}
	next := q.started[0]
	q.started[0], q.started = nil, q.started[1:]
	<-next.done
	return next.file, next.frames, next.err
}
