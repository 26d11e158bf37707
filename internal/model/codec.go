package model

import (
	"fmt"
	"slices"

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

// PeekEntry returns the partition and the decree of an encoded LogHeader that has an entry. It validates nothing else.
func PeekEntry(header []byte) (partition PartitionID, decree Decree, isEntry bool) {
	// The fields begin as in [[Partition, [Ballot, Decree.
	_, rest, headerErr := msgp.ReadArrayHeaderBytes(header)
	if headerErr != nil || msgp.IsNil(rest) {
		return 0, 0, false
	}
	fieldCount, rest, entryHeaderErr := msgp.ReadArrayHeaderBytes(rest)
	partitionValue, rest, partitionErr := msgp.ReadUint32Bytes(rest)
	entryFieldCount, rest, entryErr := msgp.ReadArrayHeaderBytes(rest)
	_, rest, ballotErr := msgp.ReadUint64Bytes(rest)
	decreeValue, _, decreeErr := msgp.ReadUint64Bytes(rest)
	isEntry = min(fieldCount, entryFieldCount) >= 2 && entryHeaderErr == nil && partitionErr == nil && entryErr == nil && ballotErr == nil && decreeErr == nil
	return PartitionID(partitionValue), Decree(decreeValue), isEntry
}

// DecodeEntryHeader decodes a LogHeader in which only Entry is set, and returns false for any other data. It needs no first pass
// as in Decode: an EntryHeader has no array whose length the input could declare.
func DecodeEntryHeader(data []byte, entry *EntryHeader) bool {
	fieldCount, rest, err := msgp.ReadArrayHeaderBytes(data)
	if err == nil {
		rest, err = entry.UnmarshalMsg(rest)
	}
	const encodedNil = 0xc0
	return err == nil && len(rest)+1 == int(fieldCount) && !slices.ContainsFunc(rest, func(field byte) bool { return field != 0 && field != encodedNil })
}
