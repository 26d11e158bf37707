package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/platform/bufferpool"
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
	// allocate, if not nil, supplies the buffer of a payload whose size suits the buffer pool.
	allocate func(length int) []byte
	// account, if not nil, counts the chunks of the current frame, which have accountedBytes.
	account        *memoryAccount
	accountedBytes int
}

// readFrame returns the verified payload of the next frame, in a new buffer of exactly its size.
func (r *frameReader) readFrame() ([]byte, error) {
	if err := r.fillHeader(); err != nil {
		return nil, err
	}
	length, checksum := binary.LittleEndian.Uint32(r.unread), binary.LittleEndian.Uint32(r.unread[4:])
	limit := uint32(wire.MaxMessageSize)
	if r.account != nil {
		limit = maxClientFrameSize
	}
	if length > limit {
		return nil, fmt.Errorf("frame declares %d bytes, limit is %d", length, limit)
	}
	r.unread = r.unread[frameHeaderSize:]
	payload, err := r.readPayload(int(length))
	if err != nil {
		return nil, err
	}
	if actual := crc32.Checksum(payload, castagnoli); actual != checksum {
		return nil, fmt.Errorf("frame of %d bytes has checksum %08x, expected %08x", length, actual, checksum)
	}
	return payload, nil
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

// readPayload collects length bytes in chunks as they arrive, and only then allocates the result.
func (r *frameReader) readPayload(length int) ([]byte, error) {
	if r.allocate != nil && length >= bufferpool.MinSize && length <= bufferpool.MaxSize {
		return r.readAllocatedPayload(length)
	}
	parts := make([][]byte, 0, 4)
	for len(r.unread) < length {
		parts = append(parts, r.unread)
		length -= len(r.unread)
		chunk := chunkPool.Get().(*[chunkSize]byte)
		r.chunks = append(r.chunks, chunk)
		r.accountedBytes += chunkSize
		r.account.addBytes(chunkSize)
		count, err := io.ReadAtLeast(r.source, chunk[:], min(length, chunkSize))
		r.unread = chunk[:count]
		if err != nil {
			return nil, fmt.Errorf("frame lacks %d bytes: %w", length-count, err)
		}
	}
	// The empty part selects the path of bytes.Join that returns no spare capacity.
	payload := bytes.Join(append(parts, r.unread[:length], nil), nil)
	r.unread = r.unread[length:]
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
