package archiver

import (
	"errors"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

const (
	blockReadSize = 128 << 10
	// pacedReadRate is the bytes per second at which an upload that no operator waits for reads its table.
	pacedReadRate = 32 << 20
)

var errReaderClosed = errors.New("the upload has ended")

// blockReader reads the verified blocks of a local table. An HTTP client may call it after its request has failed.
type blockReader struct {
	store     *table.Store
	partition model.PartitionID
	file      *model.TableFile
	// sleep is nil unless the upload is paced.
	sleep func(time.Duration)

	mutex sync.Mutex
	// buffer holds the blocks from offset on.
	buffer []byte
	offset int64
	err    error
}

func (r *blockReader) ReadAt(target []byte, offset int64) (count int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.err == nil && count < len(target) {
		if start := offset + int64(count) - r.offset; start >= 0 && start < int64(len(r.buffer)) {
			count += copy(target[count:], r.buffer[start:])
		} else {
			r.err = r.fillBuffer((offset + int64(count)) / r.file.BlockSize)
		}
	}
	return count, r.err
}

func (r *blockReader) fillBuffer(first int64) error {
	layout, err := table.NewLayout(r.file)
	if err != nil {
		return err
	}
	size := min(blockReadSize/layout.BlockSize, layout.BlockCount-first) * layout.BlockSize
	if r.sleep != nil {
		r.sleep(time.Duration(size) * time.Second / pacedReadRate)
	}
	if int64(cap(r.buffer)) < size {
		r.buffer = make([]byte, size)
	}
	r.buffer, r.offset = r.buffer[:size], first*layout.BlockSize
	return r.store.ReadVerifiedBlocks(r.partition, r.file, first, r.buffer)
}

// close returns the error of the local table, if any.
func (r *blockReader) close() (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err, r.err = r.err, errReaderClosed
	return err
}
