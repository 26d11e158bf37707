// Package zstandard compresses messages of the metadata service as single Zstandard frames without a checksum.
package zstandard

import "github.com/klauspost/compress/zstd"

// MaxSize bounds the result of Decompress.
const MaxSize = 64 << 20

// Both have channels, which the bubbles of testing/synctest can share only if they were made outside of all.
var (
	compressor      = newCompressor()
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxSize)) // The option is valid.
)

func newCompressor() *zstd.Encoder {
	created, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), // The options are valid.
		zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(3), zstd.WithWindowSize(1<<20))
	created.EncodeAll(nil, nil) // The first call makes the channel.
	return created
}

// AppendCompressed appends the frame of data to buffer. It is safe for concurrent use, as is Decompress.
func AppendCompressed(buffer, data []byte) []byte { return compressor.EncodeAll(data, buffer) }

// Decompress returns the content of frame.
func Decompress(frame []byte) ([]byte, error) { return decompressor.DecodeAll(frame, nil) }
