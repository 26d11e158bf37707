package transport

import (
	"cmp"
	"net"
	"sync"
)

// recordBatchSize is the size from which records are written. They stay in the CPU cache, and a reply of 512 KiB takes two system calls.
const recordBatchSize = 264 << 10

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
	if *b.records = append(*b.records, record...); len(*b.records) < recordBatchSize {
		return len(record), nil
	}
	return len(record), b.writeRecords()
}

func (b *recordBuffer) writeRecords() (err error) {
	if len(*b.records) > 0 {
		_, err = b.Conn.Write(*b.records)
	}
	*b.records = (*b.records)[:0]
	return err
}

func (b *recordBuffer) openBatch() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.records = recordBatchPool.Get().(*[]byte)
}

func (b *recordBuffer) flushBatch() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	err := b.writeRecords()
	recordBatchPool.Put(b.records)
	b.records = nil
	return err
}

// batchingConn is a TLS connection above a recordBuffer. One goroutine at a time may call Write.
type batchingConn struct {
	net.Conn
	buffer *recordBuffer
	// omitsBlockChecksums tells that the peer ignores the checksum of a frame of blocks.
	omitsBlockChecksums bool
}

func (c batchingConn) Write(data []byte) (int, error) {
	if err := c.writeParts(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// writeParts writes the concatenation of parts.
func (c batchingConn) writeParts(parts ...[]byte) (err error) {
	c.buffer.openBatch()
	for index := 0; index < len(parts) && err == nil; index++ {
		_, err = c.Conn.Write(parts[index])
	}
	return cmp.Or(err, c.buffer.flushBatch())
}
