package wire

import "github.com/tinylib/msgp/msgp"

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
