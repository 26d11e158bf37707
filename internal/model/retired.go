package model

import "github.com/tinylib/msgp/msgp"

//msgp:ignore RetiredList RetiredNumber

// RetiredList holds the position of an array or struct that released programs have stored, and that this one ignores.
// It decodes any value, and encodes an empty array.
type RetiredList struct{}

// MarshalMsg implements msgp.Marshaler.
func (RetiredList) MarshalMsg(data []byte) ([]byte, error) {
	return msgp.AppendArrayHeader(data, 0), nil
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (*RetiredList) UnmarshalMsg(data []byte) ([]byte, error) { return msgp.Skip(data) }

// Msgsize implements msgp.Sizer.
func (RetiredList) Msgsize() int { return 1 }

// RetiredNumber is RetiredList for an integer. It encodes 0.
type RetiredNumber struct{ RetiredList }

// MarshalMsg implements msgp.Marshaler.
func (RetiredNumber) MarshalMsg(data []byte) ([]byte, error) { return msgp.AppendInt(data, 0), nil }
