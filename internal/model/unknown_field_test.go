package model

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"
)

// appendField returns the encoding of a Member that has one more field.
func appendField(field []byte) []byte {
	return append(msgp.AppendUint32(msgp.AppendUint32(msgp.AppendArrayHeader(nil, 3), 4), 5), field...)
}

func TestIncident57UnknownFieldIsRefusedUnlessZero(t *testing.T) {
	for _, field := range [][]byte{
		msgp.AppendNil(nil), msgp.AppendBool(nil, false), msgp.AppendFloat64(nil, 0), msgp.AppendString(nil, ""),
		Append(nil, &Record{}), Append(nil, &Entry{}), Append(nil, &Definition{}),
	} {
		var member Member
		require.NoError(t, Decode(appendField(field), &member), "field %x", field)
		require.Equal(t, Member{Node: 4, Generation: 5}, member)
	}
	for _, field := range [][]byte{
		msgp.AppendInt(nil, 1), msgp.AppendBool(nil, true), msgp.AppendFloat64(nil, 0.5), msgp.AppendString(nil, "x"),
		Append(nil, &Record{Sealed: true}), Append(nil, &Entry{Digest: Digest{15: 1}}), msgp.AppendMapHeader(nil, 0),
	} {
		require.ErrorIs(t, Decode(appendField(field), &Member{}), ErrUnknownField, "field %x", field)
	}
}
