package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func newMessage(id uint64, size int) *wire.RequestBatch {
	value := make([]byte, size)
	for index := range value {
		value[index] = byte(uint64(index/3) + id)
	}
	return &wire.RequestBatch{Requests: []wire.Request{{ID: id, Value: value}}}
}

func encodeFrame(t require.TestingT, message wire.Message) []byte {
	frame, err := appendFrame(nil, message)
	require.NoError(t, err)
	return frame
}

// segmentReader returns at most the next of sizes bytes per Read.
type segmentReader struct {
	source    io.Reader
	sizes     []int
	readCount int
}

func (r *segmentReader) Read(buffer []byte) (int, error) {
	r.readCount++
	return r.source.Read(buffer[:min(len(buffer), r.sizes[r.readCount%len(r.sizes)])])
}

func TestFramesSurviveAnySegmentation(t *testing.T) {
	sizes := rapid.OneOf(rapid.IntRange(1, 40), rapid.IntRange(idleBufferSize-40, idleBufferSize+40),
		rapid.IntRange(chunkSize-40, chunkSize+40), rapid.IntRange(1, 4*chunkSize))
	propertytest.Check(t, func(t *rapid.T) {
		var stream []byte
		var expected, actual [][]byte
		for id, size := range rapid.SliceOfN(sizes, 1, 12).Draw(t, "sizes") {
			frame := encodeFrame(t, newMessage(uint64(id), size))
			stream, expected = append(stream, frame...), append(expected, frame[frameHeaderSize:])
		}
		reader := frameReader{
			source: &segmentReader{source: bytes.NewReader(stream), sizes: rapid.SliceOfN(sizes, 1, 5).Draw(t, "segments")},
		}
		for range expected {
			payload, err := reader.readFrame()
			require.NoError(t, err)
			require.Equal(t, len(payload), cap(payload))
			actual = append(actual, payload)
		}
		require.Equal(t, expected, actual)
		_, err := reader.readFrame()
		require.ErrorIs(t, err, io.EOF)
		require.Empty(t, reader.chunks, "a reader that waits for a header holds no chunk")
	})
}

func TestEveryFlippedBitIsDetected(t *testing.T) {
	frame := encodeFrame(t, newMessage(1, 20))
	var greeting bytes.Buffer
	require.NoError(t, writeHello(&greeting, hello{model.GetSoftware(), ChannelLive, "cluster", "n0", "n1", true}))
	flipBit := func(data []byte, bit int) io.Reader {
		data = bytes.Clone(data)
		data[bit/8] ^= 1 << (bit % 8)
		return bytes.NewReader(data)
	}
	for bit := range 8 * len(frame) {
		_, err := (&frameReader{source: flipBit(frame, bit)}).readFrame()
		require.Error(t, err, "frame bit %d", bit)
	}
	for bit := range 8 * greeting.Len() {
		_, err := readHello(flipBit(greeting.Bytes(), bit))
		require.Error(t, err, "hello bit %d", bit)
	}
}

func TestDeclaredLengthIsNotAllocated(t *testing.T) {
	readDeclared := func(length uint32) error {
		stream := append(binary.LittleEndian.AppendUint32(nil, length), make([]byte, 100)...)
		_, err := (&frameReader{source: bytes.NewReader(stream)}).readFrame()
		return err
	}
	require.ErrorContains(t, readDeclared(wire.MaxMessageSize+1), "limit is")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.ErrorContains(t, readDeclared(wire.MaxMessageSize), "frame lacks")
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20))
}

func FuzzReadFrame(f *testing.F) {
	f.Add(append(encodeFrame(f, newMessage(1, 10)), encodeFrame(f, &wire.Redirect{Leader: "m1"})...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := frameReader{source: bytes.NewReader(stream)}
		for payload, err := reader.readFrame(); err == nil; payload, err = reader.readFrame() {
			end := frameHeaderSize + len(payload)
			require.True(t, bytes.Equal(stream[frameHeaderSize:end], payload))
			stream = stream[end:]
		}
	})
}

func FuzzReadHello(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeHello(&seed, hello{model.GetSoftware(), ChannelLive, "cluster", "n0", "n1", true}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := bytes.NewReader(stream)
		if message, err := readHello(reader); err == nil {
			var encoded bytes.Buffer
			require.NoError(t, writeHello(&encoded, message))
			require.Equal(t, stream[:len(stream)-reader.Len()], encoded.Bytes())
		}
	})
}
