package model

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"
)

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value msgp.Marshaler) []byte {
	buffer, err := value.MarshalMsg(buffer)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err)) // Generated encoders of plain structs cannot fail.
	}
	return buffer
}

// Decode decodes all of data into value, which may then refer to data. It allocates O(len(data)) bytes.
func Decode(data []byte, value msgp.Unmarshaler) error {
	// Skip proves that every declared array length is backed by input before the decoder allocates it.
	rest, err := msgp.Skip(data)
	if err == nil && len(rest) > 0 {
		err = fmt.Errorf("%d trailing bytes", len(rest))
	}
	if err == nil {
		_, err = value.UnmarshalMsg(data)
	}
	if err != nil {
		return fmt.Errorf("decode %T: %w", value, err)
	}
	return nil
}

// PeekEntryPartition returns Entry.Partition of an encoded LogHeader that has an entry. It validates nothing else.
func PeekEntryPartition(header []byte) (partition PartitionID, isEntry bool) {
	for range 2 { // Entry and Partition are first fields.
		count, rest, err := msgp.ReadArrayHeaderBytes(header)
		if header = rest; err != nil || count == 0 || msgp.IsNil(rest) {
			return 0, false
		}
	}
	value, _, err := msgp.ReadUint32Bytes(header)
	return PartitionID(value), err == nil
}
