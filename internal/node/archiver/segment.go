package archiver

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// maxSegmentAge bounds the batches that a reader of the partition needs.
const maxSegmentAge = 3 * time.Minute

// segmentBuffer holds the chunks that batches have stored, until a segment does.
type segmentBuffer struct {
	chunks          []archive.Chunk
	size, entrySize int64
	startedAt       time.Duration
}

func (b *segmentBuffer) appendChunks(now time.Duration, chunks ...archive.Chunk) {
	if len(b.chunks) == 0 {
		b.startedAt = now
	}
	for _, chunk := range chunks {
		b.chunks, b.size, b.entrySize = append(b.chunks, chunk), b.size+chunk.Size, b.entrySize+chunk.EntrySize
	}
}

// limitBuffers drops chunks while segments fail and batches do not. An audit later reads them from the batches.
func (a *Archiver) limitBuffers() {
	a.jobs.bufferedSize = 0
	for _, s := range a.streams {
		if a.jobs.bufferedSize+s.buffer.size > 2*a.getBufferLimit()+maxBatchSize {
			s.buffer = segmentBuffer{}
		}
		a.jobs.bufferedSize += s.buffer.size
	}
}

func (a *Archiver) getSegmentUrgency(s *stream) urgency {
	if len(s.buffer.chunks) == 0 {
		return notDue
	}
	total := a.jobs.bufferedSize
	isAboveAverage := s.buffer.size*int64(len(a.streams)) >= total
	return selectUrgency(s.buffer.entrySize >= archive.MaxSegmentSize || isAboveAverage && total > a.getBufferLimit(),
		a.env.Now() >= s.buffer.startedAt+maxSegmentAge || isAboveAverage && 2*total > a.getBufferLimit())
}

// startSegment stores the buffered chunks, if there are any.
func (a *Archiver) startSegment(s *stream, finish func(error)) {
	taken, writer, nextSequence := s.buffer, s.writer, a.batches.sequence
	s.buffer, a.jobs.bufferedSize = segmentBuffer{}, a.jobs.bufferedSize-taken.size
	a.runRequests(func() error { return a.archive.PutSegments(writer, nextSequence, taken.chunks) }, func() {}, func(err error) {
		if err != nil {
			taken.appendChunks(taken.startedAt, s.buffer.chunks...)
			s.buffer = taken
		}
		finish(err)
	})
}
