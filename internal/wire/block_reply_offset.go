package wire

import (
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// FindBlockDataOffset returns the offset of the first extent's Data in the encoded BlockReply that starts with prefix. For
// any other prefix, and for one that ends too early, the result is an arbitrary offset in it.
func FindBlockDataOffset(prefix []byte) int {
	const fieldCountBeforeExtents = 5
	// Each of these calls returns a suffix of its input, also with an error.
	_, rest, _ := msgp.ReadArrayHeaderBytes(prefix[min(1, len(prefix)):])
	for range fieldCountBeforeExtents {
		rest, _ = msgp.Skip(rest)
	}
	_, rest, _ = msgp.ReadArrayHeaderBytes(rest)
	_, rest, _ = msgp.ReadArrayHeaderBytes(rest)
	_, rest, _ = msgp.ReadInt64Bytes(rest)
	_, rest, _ = msgp.ReadBytesHeader(rest)
	return len(prefix) - len(rest)
}

// AppendWithoutBlocks is AppendMessage for a reply with one extent, except that it leaves out the extent's Data, which belongs at
// blocksOffset of the result.
func (r *BlockReply) AppendWithoutBlocks(buffer []byte) (encoded []byte, blocksOffset int) {
	const emptyHeaderSize = 2
	empty, extent := *r, r.Extents[0]
	empty.Extents = []Extent{{First: extent.First, Unverified: extent.Unverified}}
	encoded = AppendMessage(buffer, &empty)
	end := len(buffer) + FindBlockDataOffset(encoded[len(buffer):])
	header := msgp.AppendBytesHeader(nil, uint32(len(extent.Data)))
	return slices.Replace(encoded, end-emptyHeaderSize, end, header...), end - emptyHeaderSize + len(header)
}
