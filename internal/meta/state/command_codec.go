package state

import (
	"fmt"

	"github.com/klauspost/compress/s2"
	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/platform/zstandard"
)

const (
	// compressedFormatVersion is the first byte of a command whose other bytes are the result of EncodeVersioned as one
	// S2 block.
	compressedFormatVersion = 3
	// zstandardFormatVersion is the same for one Zstandard frame. It needs model.ZstandardCommandVersion.
	zstandardFormatVersion = 4
	// A command of less than minCompressedSize bytes takes one sector of the Raft log either way.
	minCompressedSize = 4000
	maxCompressedSize = zstandard.MaxSize
)

// Encode returns the Raft entry of the command, in a format that every cluster version permits.
func (c *Command) Encode() []byte {
	return c.encodeWith(func(data []byte) []byte { return append([]byte{compressedFormatVersion}, s2.Encode(nil, data)...) })
}

// EncodeWithZstandard is Encode for model.ZstandardCommandVersion. The leader sends each entry to up to 24 holders.
func (c *Command) EncodeWithZstandard() []byte {
	return c.encodeWith(func(data []byte) []byte { return zstandard.AppendCompressed([]byte{zstandardFormatVersion}, data) })
}

func (c *Command) encodeWith(compress func([]byte) []byte) []byte {
	data := EncodeVersioned(c)
	if len(data) < minCompressedSize || len(data) > maxCompressedSize {
		return data
	}
	return compress(data)
}

// Decode decodes a result of Encode or EncodeWithZstandard.
func (c *Command) Decode(data []byte) error { return decodeCommand(data, c) }

func decodeCommand(data []byte, value msgp.Unmarshaler) (err error) {
	switch {
	case len(data) == 0:
	case data[0] == zstandardFormatVersion:
		data, err = zstandard.Decompress(data[1:])
	case data[0] == compressedFormatVersion:
		if size, _ := s2.DecodedLen(data[1:]); size > maxCompressedSize { // s2.Decode repeats the error.
			return fmt.Errorf("compressed command has %d bytes, limit is %d", size, maxCompressedSize)
		}
		data, err = s2.Decode(nil, data[1:])
	}
	if err != nil {
		return fmt.Errorf("decompress a command: %w", err)
	}
	return DecodeVersioned(data, value)
}
