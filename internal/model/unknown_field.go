package model

import (
	"errors"
	"reflect"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// ErrUnknownField marks data that a program of a later ClusterVersion wrote.
var ErrUnknownField = errors.New("a field that this program does not know is set; it needs a newer program")

// SkipZeroField returns the data after its first value, which must be the encoding of a Go zero value. The generated
// decoders call it for each field beyond those that they know.
func SkipZeroField(data []byte) (rest []byte, err error) {
	rest = data
	for remainingCount := uint64(1); remainingCount > 0; remainingCount-- {
		isZero := true
		switch msgp.NextType(rest) {
		case msgp.ArrayType:
			var length uint32
			length, rest, err = msgp.ReadArrayHeaderBytes(rest)
			remainingCount += uint64(length)
		case msgp.BinType: // A Digest has a fixed length.
			var content []byte
			content, rest, err = msgp.ReadBytesZC(rest)
			isZero = !slices.ContainsFunc(content, func(element byte) bool { return element != 0 })
		default:
			var value any
			value, rest, err = msgp.ReadIntfBytes(rest)
			isZero = value == nil || reflect.ValueOf(value).IsZero()
		}
		if err != nil {
			return nil, err
		} else if !isZero {
			return nil, ErrUnknownField
		}
	}
	return rest, nil
}
