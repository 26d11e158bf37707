package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	frameHeaderSize = 8
	// idleBufferSize is the read buffer that a connection keeps between messages.
	idleBufferSize = 2 << 10
	// chunkSize is the size of the buffers that a connection borrows while a frame is incomplete.
	chunkSize = 64 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	chunkPool  = sync.Pool{New: func() any { return new([chunkSize]byte) }}
)

// appendFrame appends the frame of message to buffer. After an error, the result has buffer's length.
func appendFrame(buffer []byte, message wire.Message) ([]byte, error) {
	start := len(buffer)
	buffer = wire.AppendMessage(append(buffer, make([]byte, frameHeaderSize)...), message)
	payload := buffer[start+frameHeaderSize:]
	if len(payload) > wire.MaxMessageSize {
		return buffer[:start], fmt.Errorf("%T has %d bytes, limit is %d", message, len(payload), wire.MaxMessageSize)
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(buffer[start+4:], crc32.Checksum(payload, castagnoli))
	return buffer, nil
}

// frameReader splits a byte stream into frames.
type frameReader struct {
	source io.Reader
	// unread is the received input that no frame has consumed. It lies in idleBuffer or in the last chunk.
	unread     []byte
	chunks     []*[chunkSize]byte
	idleBuffer []byte
	// hasHeader is set while a frame lacks the last missingSize bytes of its payload, of which parts holds the others.
	hasHeader   bool
	checksum    uint32
	missingSize int
	parts       [][]byte
	// allocate, if not nil, supplies the buffer of a payload whose size suits the buffer pool.
	allocate func(length int) []byte
	// isAuthenticated skips the checksum of a payload that allocate has supplied.
	isAuthenticated bool
	// account, if not nil, counts the chunks of the current frame, which have accountedBytes.
	account        *memoryAccount
	accountedBytes int
}

// readFrame returns the verified payload of the next frame, in a new buffer of exactly its size. Unless allocate is set, the
// next call continues after a temporary error of the source.
func (r *frameReader) readFrame() ([]byte, error) {
	if !r.hasHeader {
		if err := r.readHeader(); err != nil {
			return nil, err
		}
	}
	payload, err := r.readPayload()
	if err != nil {
		return nil, err
	}
	if r.hasHeader = false; r.isAuthenticated && r.usesAllocation(len(payload)) {
		return payload, nil
	}
	if actual := crc32.Checksum(payload, castagnoli); actual != r.checksum {
		return nil, fmt.Errorf("frame of %d bytes has checksum %08x, expected %08x", len(payload), actual, r.checksum)
	}
	return payload, nil
}

func (r *frameReader) readHeader() error {
	r.releaseAccount()
	if err := r.fillHeader(); err != nil {
		return err
	}
	length, checksum := binary.LittleEndian.Uint32(r.unread), binary.LittleEndian.Uint32(r.unread[4:])
	limit := uint32(wire.MaxMessageSize)
	if r.account != nil {
		limit = maxClientFrameSize
	}
	if length > limit {
		return fmt.Errorf("frame declares %d bytes, limit is %d", length, limit)
	}
	r.unread, r.hasHeader, r.checksum, r.missingSize = r.unread[frameHeaderSize:], true, checksum, int(length)
	return nil
}

// fillHeader reads until unread holds a frame header. It holds no chunk while it waits.
func (r *frameReader) fillHeader() error {
	if len(r.unread) >= frameHeaderSize {
		return nil
	}
	if r.idleBuffer == nil {
		r.idleBuffer = make([]byte, idleBufferSize)
	}
	kept := copy(r.idleBuffer, r.unread)
	r.unread = nil
	r.releaseChunks(len(r.chunks))
	count, err := io.ReadAtLeast(r.source, r.idleBuffer[kept:], frameHeaderSize-kept)
	r.unread = r.idleBuffer[:kept+count]
	return err
}

// readPayload collects the payload in chunks as it arrives, and only then allocates the result.
func (r *frameReader) readPayload() ([]byte, error) {
	if r.usesAllocation(r.missingSize) {
		return r.readAllocatedPayload(r.missingSize)
	}
	for len(r.unread) < r.missingSize {
		if len(r.unread) == cap(r.unread) {
			chunk := chunkPool.Get().(*[chunkSize]byte)
			r.parts, r.chunks, r.missingSize, r.unread = append(r.parts, r.unread), append(r.chunks, chunk), r.missingSize-len(r.unread), chunk[:0]
			r.accountedBytes += chunkSize
			r.account.addBytes(chunkSize)
		}
		count, err := r.source.Read(r.unread[len(r.unread):cap(r.unread)])
		if r.unread = r.unread[:len(r.unread)+count]; err != nil && len(r.unread) < r.missingSize {
			return nil, fmt.Errorf("frame lacks %d bytes: %w", r.missingSize-len(r.unread), err)
		}
	}
	// The empty part selects the path of bytes.Join that returns no spare capacity.
	r.parts = append(r.parts, r.unread[:r.missingSize], nil)
	payload := bytes.Join(r.parts, nil)
	r.parts, r.unread = slices.Delete(r.parts, 0, len(r.parts)), r.unread[r.missingSize:]
	r.releaseChunks(max(len(r.chunks)-1, 0))
	return payload, nil
}

func (r *frameReader) releaseAccount() {
	r.account.addBytes(-r.accountedBytes)
	r.accountedBytes = 0
}

// releaseChunks returns the first count chunks to the pool.
func (r *frameReader) releaseChunks(count int) {
	for _, chunk := range r.chunks[:count] {
		chunkPool.Put(chunk)
	}
	r.chunks = slices.Delete(r.chunks, 0, count)
}
