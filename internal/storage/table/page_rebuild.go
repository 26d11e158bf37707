package table

// rebuildPage is readBlock for a page of which no stored copy is intact. The blocks below it determine it, and its own digest proves
// them all at once.
func (v *verifier) rebuildPage(block int64, buffer []byte) (err error) {
	tryContent := func(readChild func(child int64, content []byte) error) bool {
		if err = v.computePage(block, buffer, readChild); err == nil {
			err = v.checkBlock(block, buffer)
		}
		return AsCorruption(err) == nil
	}
	lastChild := v.layout.getChildren(block).GetEnd() - 1
	for copyIndex := range len(v.layout.GetOffsets(lastChild)) {
		if tryContent(func(child int64, content []byte) error { return v.readUnverified(child, copyIndex, content) }) {
			return err
		}
	}
	// A page below may be bad too. This reads all the payload that block covers, so a failure is not repeated.
	if v.layout.IsPage(lastChild) && !v.entry.hasFailedRebuild.Load() && !tryContent(v.computeFromPayload) {
		v.entry.hasFailedRebuild.Store(true)
	}
	return err
}

// computePage fills buffer with the digests of what readChild gives for each block directly below the page block.
func (v *verifier) computePage(block int64, buffer []byte, readChild func(child int64, content []byte) error) error {
	children, content := v.layout.getChildren(block), make([]byte, v.layout.BlockSize)
	clear(buffer)
	for index := range children.Count {
		if err := readChild(children.First+index, content); err != nil {
			return err
		}
		digest := computeDigest(v.partition, v.descriptor.ID, children.First+index, content)
		copy(buffer[index*digestSize:], digest[:])
	}
	return nil
}

// computeFromPayload fills buffer with block, and reads no page.
func (v *verifier) computeFromPayload(block int64, buffer []byte) error {
	if v.layout.IsPage(block) {
		return v.computePage(block, buffer, v.computeFromPayload)
	}
	return v.readUnverified(block, 0, buffer)
}

// readUnverified reads the mirror of block for copyIndex 1, if it has one.
func (v *verifier) readUnverified(block int64, copyIndex int, buffer []byte) error {
	offsets := v.layout.GetOffsets(block)
	_, _, err := v.readRaw(buffer, offsets[min(copyIndex, len(offsets)-1)])
	return err
}

// getChildren returns the blocks whose digests the page block holds.
func (l Layout) getChildren(block int64) Span {
	level := l.getLevel(block)
	first := l.levels[level-1].First + (block-l.levels[level].First)*l.getFanOut()
	return Span{First: first, Count: min(l.getFanOut(), l.levels[level-1].GetEnd()-first)}
}

// forgetMetadata drops the cached pages and the summary of the file, which would hide the loss of a mirrored block from its reads.
func (h *handle) forgetMetadata() {
	for block := h.layout.levels[0].GetEnd(); block < h.layout.BlockCount; block++ {
		h.store.pages.Remove(pageKey{h.descriptor.Digest, block})
	}
	h.store.cache.removeSummary(h.descriptor.Digest)
}
