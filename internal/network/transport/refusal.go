package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// ErrBudget marks a connection that the descriptor budget of either side does not allow.
var ErrBudget = errors.New("the file descriptor budget is exhausted")

// PrefixSize is the number of bytes that IsExternalClient needs.
const PrefixSize = helloHeaderSize

// refusalMagic replaces helloMagic in the answer of a listener that admits no further client.
const refusalMagic = "FULL"

// IsExternalClient reports whether the hello that begins with prefix has no sender name.
func IsExternalClient(prefix [PrefixSize]byte) bool { return prefix[7] == 0 }

// WriteRefusal answers a hello with the listener's limit for external clients.
func WriteRefusal(writer io.Writer, limit int) error {
	var header [helloHeaderSize]byte
	binary.LittleEndian.PutUint32(header[copy(header[:], refusalMagic):], uint32(limit))
	_, err := writer.Write(header[:])
	return err
}

// checkMagic returns an error unless header begins a hello.
func checkMagic(header []byte) error {
	switch magic := header[:len(helloMagic)]; string(magic) {
	case helloMagic:
		return nil
	case refusalMagic:
		return fmt.Errorf("%w: the process is at its limit of %d client connections", ErrBudget, binary.LittleEndian.Uint32(header[len(magic):]))
	default:
		return fmt.Errorf("peer does not use the Salvor protocol: first bytes are %q", magic)
	}
}
