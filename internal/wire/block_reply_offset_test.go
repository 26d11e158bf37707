package wire

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzFindBlockDataOffset(f *testing.F) {
	f.Add(uint64(1), int64(0), []byte{})
	f.Add(uint64(1<<40), int64(70_000), bytes.Repeat([]byte{0x98, 0xc6}, 1<<16))
	f.Fuzz(func(t *testing.T, id uint64, first int64, data []byte) {
		_ = data[FindBlockDataOffset(data):]
		blocks := append([]byte("blocks"), data...)
		reply := &BlockReply{ID: id, First: first, Extents: []Extent{{First: first, Data: blocks, Unverified: id%2 == 0}}, Held: first}
		encoded := AppendMessage(nil, reply)
		partial, offset := reply.AppendWithoutBlocks(bytes.Clone(data))
		require.Equal(t, slices.Concat(data, encoded), slices.Insert(partial, offset, blocks...))
		require.True(t, bytes.HasPrefix(encoded[FindBlockDataOffset(encoded[:min(128, len(encoded))]):], blocks))
	})
}
