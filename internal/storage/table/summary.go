package table

import (
	"encoding/binary"
	"slices"
)

// summary is what every lookup in a file needs: about 20 kB for 128 MiB. With it, a lookup reads one index block and one
// data block. It has the size of the digests in 4 bytes, the digests of the blocks that hold the index, and the top level of the index.
type summary []byte

func (s summary) getIndexDigests() []byte { return s[4 : 4+binary.LittleEndian.Uint32(s)] }
func (s summary) getTopLevel() []byte     { return s[4+binary.LittleEndian.Uint32(s):] }

// getSummary reads the summary unless it is cached.
func (h *handle) getSummary() (summary, error) {
	key := cacheKey{file: h.descriptor.Digest}
	if cached, isCached := h.store.cache.get(classSummary, key); isCached {
		return cached, nil
	}
	reader := h.newPayloadReader()
	_, location, err := reader.readFooter()
	if err != nil {
		return nil, err
	}
	topLevel, err := reader.readSSTableBlock(location)
	if err != nil {
		return nil, err
	}
	var digests []byte
	for block := h.layout.mirrorStart; block*h.layout.BlockSize < int64(location.Offset); block++ {
		digest, err := reader.getDigest(block)
		if err != nil {
			return nil, err
		}
		digests = append(digests, digest[:]...)
	}
	result := slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(digests))), digests, topLevel)
	h.store.cache.add(classSummary, key, result)
	return result, nil
}
