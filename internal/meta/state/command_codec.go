package state

import (
	"fmt"

	"github.com/klauspost/compress/s2"
	"github.com/tinylib/msgp/msgp"
)

const (
	// compressedFormatVersion is the first byte of a command whose other bytes are the result of EncodeVersioned as one
	// S2 block.
	compressedFormatVersion = 3
	// A command of less than minCompressedSize bytes takes one sector of the Raft log either way.
	minCompressedSize = 4000
	maxCompressedSize = 64 << 20
)

// Encode returns the Raft entry of the command.
func (c *Command) Encode() []byte {
	data := EncodeVersioned(c)
	if len(data) < minCompressedSize || len(data) > maxCompressedSize {
		return data
	}
	return append([]byte{compressedFormatVersion}, s2.Encode(nil, data)...)
}

// Decode decodes a result of Encode.
func (c *Command) Decode(data []byte) error { return decodeCommand(data, c) }

func decodeCommand(data []byte, value msgp.Unmarshaler) error {
	if len(data) == 0 || data[0] != compressedFormatVersion {
		return DecodeVersioned(data, value)
	}
	if size, _ := s2.DecodedLen(data[1:]); size > maxCompressedSize { // s2.Decode repeats the error.
		return fmt.Errorf("compressed command has %d bytes, limit is %d", size, maxCompressedSize)
	}
	data, err := s2.Decode(nil, data[1:])
	if err != nil {
		return fmt.Errorf("decompress a command: %w", err)
	}
	return DecodeVersioned(data, value)
}
