package transport

import (
	"cmp"
	"net"
	"slices"
	"sync"
)

// recordBatchSize is the plaintext of one system call. Its records stay in the CPU cache.
const recordBatchSize = 128 << 10

var recordBatchPool = sync.Pool{New: func() any { return new([]byte) }}

// recordBuffer lies below TLS, which would make one system call, and so at least one packet, for each record of 16 KiB.
type recordBuffer struct {
	net.Conn
	// mutex is needed because a TLS read may write.
	mutex sync.Mutex
	// records is nil unless a batch is open.
	records *[]byte
}

func (b *recordBuffer) Write(record []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.records == nil {
		return b.Conn.Write(record)
	}
	*b.records = append(*b.records, record...)
	return len(record), nil
}

func (b *recordBuffer) openBatch() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.records = recordBatchPool.Get().(*[]byte)
}

func (b *recordBuffer) flushBatch() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, err := b.Conn.Write(*b.records)
	*b.records = (*b.records)[:0]
	recordBatchPool.Put(b.records)
	b.records = nil
	return err
}

// batchingConn is a TLS connection above a recordBuffer. One goroutine at a time may call Write.
type batchingConn struct {
	net.Conn
	buffer *recordBuffer
}

func (c batchingConn) Write(data []byte) (count int, err error) {
	for batch := range slices.Chunk(data, recordBatchSize) {
		c.buffer.openBatch()
		_, err := c.Conn.Write(batch)
		if err := cmp.Or(err, c.buffer.flushBatch()); err != nil {
			return count, err
		}
		count += len(batch)
	}
	return count, nil
}
