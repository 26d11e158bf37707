package state

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// DecodeStamp returns Command.Stamp of data, a result of Command.Encode, or 0 if data is invalid. It decodes no record.
func DecodeStamp(data []byte) uint64 {
	var decoder stampDecoder
	if decodeCommand(data, &decoder) != nil {
		return 0
	}
	return decoder.stamp
}

type stampDecoder struct{ stamp uint64 }

// UnmarshalMsg implements msgp.Unmarshaler. It discards the bytes after Command.Stamp.
func (d *stampDecoder) UnmarshalMsg(data []byte) ([]byte, error) {
	_, data, err := msgp.ReadArrayHeaderBytes(data)
	if err == nil {
		d.stamp, _, err = msgp.ReadUint64Bytes(data)
	}
	return nil, err
}

// DecodeLeaderships returns State.Leaderships and State.Applied from a prefix of an encoded State, or zero values if
// prefix is invalid or too short.
func DecodeLeaderships(prefix []byte) (leaderships []model.Revision, applied model.Revision) {
	if len(prefix) == 0 || prefix[0] < 1 || prefix[0] > FormatVersion {
		return nil, model.Revision{}
	}
	var decoder leadershipsDecoder
	if _, err := decoder.UnmarshalMsg(prefix[1:]); err != nil { // DecodeVersioned requires the whole State.
		return nil, model.Revision{}
	}
	return decoder.leaderships, decoder.applied
}

type leadershipsDecoder struct {
	applied     model.Revision
	leaderships []model.Revision
}

// UnmarshalMsg implements msgp.Unmarshaler. It discards the bytes after State.Leaderships.
func (d *leadershipsDecoder) UnmarshalMsg(data []byte) ([]byte, error) {
	_, data, err := msgp.ReadArrayHeaderBytes(data)
	if err != nil {
		return nil, err
	}
	if data, err = d.applied.UnmarshalMsg(data); err != nil {
		return nil, err
	}
	count, data, err := msgp.ReadArrayHeaderBytes(data)
	for ; err == nil && count > 0; count-- {
		var first model.Revision
		data, err = first.UnmarshalMsg(data)
		d.leaderships = append(d.leaderships, first)
	}
	return nil, err
}
