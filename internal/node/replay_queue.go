package node

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const (
	replayChunkSize = 32 << 10
	// queuedPrefixSize covers a queued record's LSN, decree, header length and payload length.
	queuedPrefixSize = 8 + 8 + 4 + 4
)

// replayChunk holds consecutive records of an entryQueue.
type replayChunk struct {
	data        []byte
	recordCount int
	lastDecree  model.Decree
}

// chunkPool holds the empty buffers of replayChunkSize.
type chunkPool [][]byte

func (p *chunkPool) takeBuffer(minSize int) (buffer []byte) {
	if count := len(*p); count > 0 && minSize <= replayChunkSize {
		buffer, *p = (*p)[count-1], (*p)[:count-1]
		return buffer
	}
	return make([]byte, 0, max(minSize, replayChunkSize))
}

func (p *chunkPool) releaseBuffer(buffer []byte) {
	if cap(buffer) == replayChunkSize {
		*p = append(*p, buffer[:0])
	}
}

// entryQueue holds the undecoded entries that extend the log of one replica, in ascending order of their decrees. A later
// checkpoint covers most entries of a full log, and those then cost neither a decoding nor new memory.
type entryQueue struct {
	chunks []replayChunk
	// discardedThrough is the decree up to which the records in chunks no longer count.
	discardedThrough model.Decree
	// lastDecree is that of the last queued record, or of the end of the replica's log.
	lastDecree model.Decree
}

// addRecord copies record, whose decree exceeds lastDecree.
func (q *entryQueue) addRecord(record *wal.Record, decree model.Decree, pool *chunkPool) {
	size := queuedPrefixSize + len(record.Header) + len(record.Payload)
	if count := len(q.chunks); count == 0 || cap(q.chunks[count-1].data)-len(q.chunks[count-1].data) < size {
		q.chunks = append(q.chunks, replayChunk{data: pool.takeBuffer(size)})
	}
	chunk, order := &q.chunks[len(q.chunks)-1], binary.LittleEndian
	data := order.AppendUint64(order.AppendUint64(chunk.data, uint64(record.LSN)), uint64(decree))
	data = order.AppendUint32(order.AppendUint32(data, uint32(len(record.Header))), uint32(len(record.Payload)))
	chunk.data, chunk.lastDecree, q.lastDecree = append(append(data, record.Header...), record.Payload...), decree, decree
	chunk.recordCount++
}

// discardThrough removes the records up to decree. takeRecords must follow before the next addRecord.
func (q *entryQueue) discardThrough(decree model.Decree, pool *chunkPool) {
	count := 0
	for ; count < len(q.chunks) && q.chunks[count].lastDecree <= decree; count++ {
		pool.releaseBuffer(q.chunks[count].data)
	}
	q.chunks, q.discardedThrough = slices.Delete(q.chunks, 0, count), decree
}

// takeRecords empties the queue. It returns an upper bound of the count, and the records, whose memory the caller may keep.
func (q *entryQueue) takeRecords(pool *chunkPool) (maxCount int, records iter.Seq[wal.Record]) {
	chunks, discardedThrough := q.chunks, q.discardedThrough
	q.chunks, q.discardedThrough = nil, 0
	for index := range chunks {
		chunk := &chunks[index]
		if maxCount += chunk.recordCount; len(chunk.data) < cap(chunk.data)/2 { // The entries would pin the unused part.
			buffer := chunk.data
			chunk.data = bytes.Clone(buffer)
			pool.releaseBuffer(buffer)
		}
	}
	return maxCount, func(yield func(wal.Record) bool) {
		order := binary.LittleEndian
		for _, chunk := range chunks {
			for data := chunk.data; len(data) > 0; {
				headerEnd := queuedPrefixSize + int(order.Uint32(data[16:]))
				end := headerEnd + int(order.Uint32(data[20:]))
				record := wal.Record{LSN: wal.LSN(order.Uint64(data)), Header: data[queuedPrefixSize:headerEnd:headerEnd], Payload: data[headerEnd:end:end]}
				if model.Decree(order.Uint64(data[8:])) > discardedThrough && !yield(record) {
					return
				}
				data = data[end:]
			}
		}
	}
}
