package table

// rebuildPage is readBlock for a page of which no stored copy is intact. The blocks below it determine it, and its own digest proves
// them all at once.
func (v *verifier) rebuildPage(block int64, buffer []byte) (err error) {
	level := v.layout.getLevel(block)
	lower := v.layout.levels[level-1]
	first := lower.First + (block-v.layout.levels[level].First)*v.layout.getFanOut()
	end, content := min(first+v.layout.getFanOut(), lower.GetEnd()), make([]byte, v.layout.BlockSize)
	for copyIndex := range len(v.layout.GetOffsets(end - 1)) {
		clear(buffer)
		for child := first; child < end; child++ {
			offsets := v.layout.GetOffsets(child)
			if _, _, err := v.readRaw(content, offsets[min(copyIndex, len(offsets)-1)]); err != nil {
				return err
			}
			digest := computeDigest(v.partition, v.descriptor.ID, child, content)
			copy(buffer[(child-first)*digestSize:], digest[:])
		}
		if err = v.checkBlock(block, buffer); AsCorruption(err) == nil {
			break
		}
	}
	return err
}

// forgetMetadata drops the cached pages and the summary of the file, which would hide the loss of a mirrored block from its reads.
func (h *handle) forgetMetadata() {
	for block := h.layout.levels[0].GetEnd(); block < h.layout.BlockCount; block++ {
		h.store.pages.Remove(pageKey{h.descriptor.Digest, block})
	}
	h.store.cache.removeSummary(h.descriptor.Digest)
}
