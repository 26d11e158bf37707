package state

import "github.com/tinylib/msgp/msgp"

// rebuildFieldIndex is the index of Rebuild in the stored array of a Command.
const rebuildFieldIndex = 7

// IsRebuildCommand reports whether data, a result of Command.Encode, has a Rebuild. It decodes no record.
func IsRebuildCommand(data []byte) bool {
	var decoder rebuildFieldDecoder
	return decodeCommand(data, &decoder) == nil && decoder.hasRebuild
}

type rebuildFieldDecoder struct{ hasRebuild bool }

// UnmarshalMsg implements msgp.Unmarshaler. It discards the bytes after the first one of Command.Rebuild.
func (d *rebuildFieldDecoder) UnmarshalMsg(data []byte) ([]byte, error) {
	fieldCount, data, err := msgp.ReadArrayHeaderBytes(data)
	for index := 0; err == nil && index < rebuildFieldIndex; index++ {
		data, err = msgp.Skip(data)
	}
	d.hasRebuild = fieldCount > rebuildFieldIndex && !msgp.IsNil(data)
	return nil, err
}
